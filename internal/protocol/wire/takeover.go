package wire

// Owing tells an owner what its sender has yet to hand it, of the mail that it held when it took that roster. A relay
// sends one to each peer that holds the same roster, on each new link, and whenever the answer changes.
type Owing struct {
	Version        uint64
	Letters, Files bool
}

func (f *Owing) Code(c *Coder) { c.Uint(&f.Version); c.Flags(&f.Letters, &f.Files) }

// A Takeover says what an owner's "I have none" is worth. The zero value says that it has been handed all
// that others kept for its mailboxes, so none means none.
type Takeover struct {
	Incomplete bool // others may hold mail for it
	UnderWay   bool // and it still expects that; otherwise nobody knows whether any will come
}

// SignedHandOvers are removed relays' own statements that they have settled. Any relay may pass them on.
type SignedHandOvers struct{ Items []SignedHandOver }

// A SignedHandOver bears the signature of the relay that it names.
type SignedHandOver struct {
	HandOver
	Sig Signature
}

func (f *SignedHandOvers) Code(c *Coder) {
	List(c, &f.Items, MaxBatch, func(h *SignedHandOver, c *Coder) { c.Fixed(h.Relay[:]); c.Uint(&h.Version); c.Fixed(h.Sig[:]) })
}
