package wire

// Release 4.0.0 sends these frames, and waits for answers. This one keeps no old acks, and only says so; see package relay/legacy.

// A LegacyAck is what is left of an ack of release 2.1.0 or earlier.
type LegacyAck struct {
	To      string // empty for a claim whose ack a relay of 2.0.0 kept, since that did not note the name
	Subject ID     // of a segment, a run or a claim, or of a place whose turn this gives; see package legacy
	ToKey   KeyID
	From    string // set only for the last segments of a pair, which show a restored phone what it has lost
	Count   uint64 // of the letters that were acknowledged; 1 for a claim
}

func (a *LegacyAck) Code(c *Coder) {
	c.Name(&a.To)
	c.Fixed(a.Subject[:])
	c.Fixed(a.ToKey[:])
	c.Name(&a.From)
	c.Uint(&a.Count)
}

// LegacyAcks is a page of those that a relay counts. It answers WantLegacyAcks, and goes to a recipient just
// before the Reply to an Ask about their subjects. With no items it offers another owner the first page.
type LegacyAcks struct {
	Edition uint64 // changes whenever the list does; zero before a Reply
	Items   []LegacyAck
	Next    []byte // where the list goes on, or nil at its end
	Partial bool   // as in a Reply, for a phone's list
}

func (f *LegacyAcks) Code(c *Coder) {
	c.Uint(&f.Edition)
	List(c, &f.Items, MaxBatch, (*LegacyAck).Code)
	c.Bytes(&f.Next)
	c.Flags(&f.Partial)
}

// WantLegacyAcks asks for a page. An owner gets the acks of its cell's names. A restored phone gets its own last
// ack of each sender's mail. From an owner, one with no Next says that it needs no more of that edition.
type WantLegacyAcks struct {
	Edition uint64 // repeated in the answer
	Next    []byte
}

func (f *WantLegacyAcks) Code(c *Coder) { c.Uint(&f.Edition); c.Bytes(&f.Next) }
