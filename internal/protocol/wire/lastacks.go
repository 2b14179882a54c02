package wire

// LastAcks is a restored device's question to an owner: how far had it acknowledged a name's mail? The
// owner answers with the same frame, and fills in the acks.
type LastAcks struct {
	From string
	Acks []Have // each with its opening
}

// MaxLastAcks is the most acks in an answer. A name has one for each key, and for each chain under way.
const MaxLastAcks = 8

func (f *LastAcks) Code(c *Coder) { c.Name(&f.From); List(c, &f.Acks, MaxLastAcks, (*Have).Code) }

// OldSenders is a device's question to an owner: whose mail may it have missed? The owner answers with the
// same frame, and lists the next few names after After, in order. The list is empty when none is left.
type OldSenders struct {
	// Stranded asks about mail that waits for the name's lost phones, and that nobody has sent again.
	// Otherwise a restored device asks how far it had acknowledged each name's mail.
	Stranded bool
	After    string
	Items    []OldSender
}

// An OldSender is one key of a name, with the last segment that was acknowledged of its mail.
type OldSender struct {
	From    string
	Key     [8]byte // the start of it
	Segment SegmentID
	Acked   int // zero, and without a segment, for stranded mail
}

// MaxSenders is the most items in an answer.
const MaxSenders = 32

func (f *OldSenders) Code(c *Coder) {
	c.Flags(&f.Stranded)
	c.Name(&f.After)
	List(c, &f.Items, MaxSenders, func(s *OldSender, c *Coder) {
		c.Name(&s.From)
		c.Fixed(s.Key[:])
		Int(c, &s.Acked, MaxSeq)
		if s.Acked > 0 {
			c.Fixed(s.Segment[:])
		}
	})
}
