package proof

import "tideline.example/driftwood/internal/protocol/wire"

const earlyPrefix = "driftwood/5 early tag\x00"

// EarlyTag is a device's tag on what it sends a relay before it has a link.
func (p *Pair) EarlyTag(text []byte) wire.Tag { return p.tag(earlyPrefix, text) }

// CheckEarlyTag is the relay's check of an EarlyTag.
func (p *Pair) CheckEarlyTag(text []byte, tag wire.Tag) bool { return same(p.EarlyTag(text), tag[:]) }
