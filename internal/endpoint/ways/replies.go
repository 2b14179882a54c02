package ways

import (
	"crypto/sha256"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A reply tells the sender of a deal with Only or Direct whether the device is now in that mode, since an ack says only that
// the deal has come. It travels as a deal does, and is shorter. The sender stores each name's latest.
type reply struct {
	to     [16]byte // the start of the sealed deal's hash
	heeded bool
}

func (r *reply) Code(c *wire.Coder) { c.Fixed(r.to[:]); c.Flags(&r.heeded) }

func digest(sealed *deal.Sealed) [16]byte {
	sum := sha256.Sum256(sealed[:])
	return [16]byte(sum[:])
}

func replyKey(from string) []byte { return append([]byte{rows.DealTable, 3}, from...) }

// replyTo follows a deal that is on disk.
func (s *Set) replyTo(d earlyDeal, dealt *signedDeal) {
	if dealt.Only || dealt.Direct {
		s.hooks.Reply(d.from, wire.Marshal(nil, &reply{digest(&d.sealed), s.stored.heeds(dealt)}))
	}
}

func (s *Set) takeReply(from string, value []byte) {
	var r reply
	if err := wire.Unmarshal(value, &r); err != nil {
		s.noteRefused(err)
		return
	}
	record.Put(s.env.Store, replyKey(from), &r)
}

// ReplyOf says what a name has replied to a deal that this device sent it.
func (s *Set) ReplyOf(name string, sealed *deal.Sealed) report.DealReply {
	var r reply
	switch {
	case !record.Get(s.env.Store, replyKey(name), &r):
		return report.NoReply
	case r.to != digest(sealed):
		return report.ReplyDue
	case r.heeded:
		return report.Heeded
	}
	return report.Unheeded
}
