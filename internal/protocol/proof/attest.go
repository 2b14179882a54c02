package proof

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const attestPrefix = "driftwood/6 attested receipt\x00"

// Attest is an owner's proof to another relay that it has given a device this receipt. Only the device can check the receipt itself.
func (p *Pair) Attest(device roster.Key, ref wire.Ref, v wire.Vouch) wire.Tag {
	return p.tag(attestPrefix, device[:], refBytes(ref), []byte{byte(v.Seat)}, number(v.Version), v.Proof)
}

// CheckAttest is that relay's check of an Attest.
func (p *Pair) CheckAttest(device roster.Key, ref wire.Ref, v wire.Vouch, tag wire.Tag) bool {
	return same(p.Attest(device, ref, v), tag[:])
}
