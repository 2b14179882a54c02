package pouch

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Copy is a pouch as it is sealed to one relay, or that relay's sealed reply.
type Copy struct {
	Relay  roster.Key
	Sealed []byte
	// Mailless marks the reply of a relay that could not speak for the mailbox, so that waiting mail is not in it.
	Mailless bool
}

// A Set is the copies of one pouch, or the replies to one. The zero ID stands for none.
type Set struct {
	ID     ID
	Copies []Copy
}

// maxSet is more than the longest encoding of a Set.
const maxSet = len(roster.Cell{}.Relays) * (maxSealed + 128)

func (s *Set) Code(c *wire.Coder) {
	c.Fixed(s.ID[:])
	wire.List(c, &s.Copies, len(roster.Cell{}.Relays), func(one *Copy, c *wire.Coder) {
		c.Fixed(one.Relay[:])
		c.Bytes(&one.Sealed)
		c.Require(len(one.Sealed) > 0 && len(one.Sealed) <= maxSealed)
	})
	for i, one := range s.Copies {
		for _, other := range s.Copies[:i] {
			c.Require(one.Relay != other.Relay)
		}
	}
}

// codeMailless follows all that release 3.0.0 knew of a set's container.
func (s *Set) codeMailless(c *wire.Coder) {
	for i := 0; i < len(s.Copies) && c.More(); i++ {
		c.Flags(&s.Copies[i].Mailless)
	}
}

// Size counts the sealed bytes.
func (s *Set) Size() (bytes int64) {
	for _, one := range s.Copies {
		bytes += int64(len(one.Sealed))
	}
	return bytes
}

// A Kind is what a packet says. Nothing outside a seal is proof of anything.
type Kind uint8

const (
	// Carry hands a pouch on: all its copies to a courier, or one to its relay.
	Carry Kind = iota
	// Kept tells a member that the courier has the pouch on its disk.
	Kept
	// NoRoom says that a courier or a relay cannot take the pouch now. It comes with a reply if the relay will soon have a better one.
	NoRoom
	// Replies brings the replies to a pouch. From a relay, none means that the pouch does not open.
	Replies
	// Taken tells a courier that it need not keep those replies.
	Taken
	// Collect is a member's first packet. The courier answers with Replies, even if it has none, and again when more come.
	Collect
)

// A Packet is what a Pipe carries.
type Packet struct {
	Kind Kind
	Set
	Unposted ID // in a courier's Replies: the pouch that it has yet to give to the relays
}

func (p *Packet) Code(c *wire.Coder) {
	wire.Int(c, &p.Kind, 255)
	p.Set.Code(c)
	c.Fixed(p.Unposted[:])
	p.codeMailless(c)
}
