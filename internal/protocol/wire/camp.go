package wire

// These frames pass between the members of a camp. Their mail then takes the frames that it would take through a relay.

// Introduction shows the other end of an anonymous link who speaks. The dialler first sends only its proof. The listener
// answers with all the fields, and the dialler then does too. So nobody shows a card before the other has proved the code.
type Introduction struct {
	Proof [32]byte // of the camp's code
	Card  []byte
	Sig   Signature // by the card's key, of the proof
}

func (f *Introduction) Code(c *Coder) {
	c.Fixed(f.Proof[:])
	c.Bytes(&f.Card)
	c.Fixed(f.Sig[:])
}

// Clock asks a member what its clock says, or answers that.
type Clock struct {
	Asks   bool
	Time   Date // the time is no earlier than this
	Behind bool // it may be much later, since the clock was found behind
}

func (f *Clock) Code(c *Coder) { c.Flags(&f.Asks, &f.Behind); f.Time.Code(c) }
