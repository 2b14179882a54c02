package proof

import (
	"crypto/hmac"
	"crypto/subtle"

	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	readersPrefix = "driftwood/5 readers\x00"
	receiptSize   = stampsSize + len(wire.Tag{})
)

// The XOR of one owner's receipts proves each of them, as that of a roll's tags does. An entry relay makes the sum from
// ordinary receipts, so it covers exactly the letters that the owner has synced.

// StampsIn reads the stamps of a receipt, which all those of a sum must share. It reports false for what is no receipt.
func StampsIn(receipt []byte) (Stamps, bool) {
	if len(receipt) != receiptSize {
		return Stamps{}, false
	}
	return readStamps(receipt), true
}

// AddReceipt adds a receipt to a sum, which starts as a copy of the first.
func AddReceipt(sum, receipt []byte) {
	subtle.XORBytes(sum[stampsSize:], sum[stampsSize:], receipt[stampsSize:])
}

// CheckReceipts is the sender's check of a sum. No ref may come twice.
func (p *Pair) CheckReceipts(refs []wire.Ref, version uint64, sum []byte) (stamps Stamps, ok bool) {
	stamps, ok = StampsIn(sum)
	if !ok || len(refs) == 0 {
		return stamps, false
	}
	want := p.Receipt(refs[0], version, stamps)
	for _, ref := range refs[1:] {
		AddReceipt(want, p.Receipt(ref, version, stamps))
	}
	return stamps, hmac.Equal(want, sum)
}

// Readers is an owner's proof of its answer. Keys has the id of each key for which that says yes, in order.
func (p *Pair) Readers(request *wire.ReadersRequest, bits []byte, keys []wire.KeyID) []byte {
	parts := [][]byte{wire.Marshal(nil, request), number(uint64(len(bits))), bits}
	for i := range keys {
		parts = append(parts, keys[i][:])
	}
	return new(p.tag(readersPrefix, parts...))[:]
}

// CheckReaders is the sender's check of Readers.
func (p *Pair) CheckReaders(request *wire.ReadersRequest, f *wire.Readers, keys []wire.KeyID) bool {
	return hmac.Equal(p.Readers(request, f.Bits, keys), f.Vouch.Proof)
}
