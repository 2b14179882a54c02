package proof

import "tideline.example/driftwood/internal/protocol/wire"

const passingLabel = "driftwood/5 passing\x00"

// PassingTag is for a pair of two devices. It keeps the relays between them from saying anything in the name of either.
func (p *Pair) PassingTag(f *wire.Passing, reply wire.PassageNonce) wire.Tag {
	return p.tag(passingLabel, f.Tagged(reply))
}

// CheckPassing is the other device's check of that.
func (p *Pair) CheckPassing(f *wire.Passing, reply wire.PassageNonce) bool {
	return same(p.PassingTag(f, reply), f.Tag[:])
}
