package wire

// Owing tells an owner what its sender has yet to hand it, of the mail that it held when it took that roster. A relay
// sends one to each peer that holds the same roster, on each new link, and whenever the answer changes.
type Owing struct {
	Version        uint64
	Letters, Files bool
	LostStore      bool // so it may have been given mail that it no longer has
}

func (f *Owing) Code(c *Coder) { c.Uint(&f.Version); c.Flags(&f.Letters, &f.Files, &f.LostStore) }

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

// StrandedNotes gives an owner what its sender has noted of lost phones' mail, before it deleted that. A relay sends them to each
// owner of those names that holds the same roster, on each new link.
type StrandedNotes struct{ Items []StrandedNote }

// A StrandedNote says that a name's lost phone never took some saved mail.
type StrandedNote struct {
	To, From  string
	Key       KeyID // as in Sender
	Converted bool
	Last      Ref // the last letter of that mail; zero for a file
}

func (n *StrandedNote) Code(c *Coder) {
	c.Name(&n.To)
	c.Name(&n.From)
	c.Fixed(n.Key[:])
	c.Flags(&n.Converted)
	n.Last.Code(c)
}

func (f *StrandedNotes) Code(c *Coder) { List(c, &f.Items, MaxBatch, (*StrandedNote).Code) }
