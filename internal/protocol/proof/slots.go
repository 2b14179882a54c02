package proof

import (
	"crypto/hmac"

	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	slotsPrefix = "driftwood/6 slots\x00"
	solePrefix  = "driftwood/6 sole receipt\x00"
)

// Slots is a relay's proof of its answer on which devices some addresses have.
func (p *Pair) Slots(addresses []string, f *wire.Slots) []byte {
	return new(p.tag(slotsPrefix, wire.Marshal(nil, &wire.SlotsRequest{Addresses: addresses}), f.Unproved()))[:]
}

// CheckSlots is the sender's check of Slots.
func (p *Pair) CheckSlots(addresses []string, f *wire.Slots, proof []byte) bool {
	return hmac.Equal(p.Slots(addresses, f), proof)
}

// SoleReceipt is a Receipt that also proves that neither end of the letter has a further device. It is one byte longer.
func (p *Pair) SoleReceipt(ref wire.Ref, version uint64, stamps Stamps) []byte {
	return append(p.receipt(solePrefix, ref, version, stamps), 0)
}

// IsSole reports whether a receipt that has passed CheckReceipt is a SoleReceipt.
func IsSole(receipt []byte) bool { return len(receipt) == receiptSize+1 }
