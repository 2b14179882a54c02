package wire

// A StartID names one start of a relay or a device. It is drawn at random.
type StartID [8]byte

// A Stamp is a relay's signed statement of which start it is in (rule 22).
// Package stamp makes and compares them.
type Stamp struct {
	Number   uint64 // above that of every stamp its signer has made or been shown
	Start    StartID
	Previous StartID // the start before, in the same store; zero for a store's first
	Rival    StartID // a start under the same key that the store lacks; zero if it knows of none
	Copied   bool    // the signer has proof that the rival's store is in use too
	Bound    uint64  // a device's inbox stays at or below this position until it makes another stamp
	Sig      Signature
}

func (s *Stamp) Code(c *Coder) { s.CodeUnsigned(c); c.Fixed(s.Sig[:]) }

// CodeUnsigned lists what the signature covers.
func (s *Stamp) CodeUnsigned(c *Coder) {
	c.Uint(&s.Number)
	c.Fixed(s.Start[:])
	c.Fixed(s.Previous[:])
	c.Uint(&s.Bound)
	hasRival := s.Rival != StartID{}
	c.Flags(&hasRival, &s.Copied)
	if hasRival {
		c.Fixed(s.Rival[:])
	}
}

// OwnStamp shows its sender's stamp, on connecting and whenever it makes another.
type OwnStamp struct{ Stamp }

// KeptStamp shows its receiver a stamp under the receiver's own key, which its store may lack.
type KeptStamp struct{ Stamp }
