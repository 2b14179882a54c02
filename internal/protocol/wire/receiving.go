package wire

// These frames pass between a recipient and its own owners, on a link that proves who speaks.

// MaxEnds is the most records that come with a letter.
const MaxEnds = 8

// Deliver takes a letter to its recipient.
type Deliver struct {
	Letter Letter
	Behind bool     // the letter before it in the owner's order is not its After
	Card   []byte   // the sender's, with the first letter of a box on this link, and with any that was wanted
	Ends   [][]byte // with the card, if its key has lost the name: the records that say so
	Acked  bool     // a former phone has acknowledged the message, too late for that to count
	// GivenUp says, in Leftovers, that one of the name's phones has had its sender's word that no more of the message will come.
	GivenUp bool
}

func (f *Deliver) Code(c *Coder) {
	f.Letter.Code(c)
	hasCard, hasEnds := len(f.Card) > 0, len(f.Ends) > 0
	c.Flags(&f.Behind, &hasCard, &hasEnds, &f.Acked, &f.GivenUp)
	if hasCard {
		c.Bytes(&f.Card)
	}
	if hasEnds {
		List(c, &f.Ends, MaxEnds, func(record *[]byte, c *Coder) { c.Bytes(record) })
		c.Require(len(f.Ends) > 0)
	}
}

// Acknowledge takes an answer of any kind from the recipient to an owner, and on to the other owners.
type Acknowledge struct {
	Answer Answer
	Date   Date // of the letter that was answered, by which an owner finds its row; 0 if there is none
	Tags   Tags // the owner that the recipient tells needs none
	// Stalled, from an owner, says that its disk is slow, so that the others must tell the sender.
	Stalled bool
}

func (f *Acknowledge) Code(c *Coder) {
	dated := c.omits == omitsLetter
	f.Answer.Code(c)
	if !dated {
		f.Date.Code(c)
	} else if c.reading {
		f.Date = c.about.date
	}
	f.Tags.code(c, &f.Stalled)
}

// Postpone tells an owner that the recipient has these letters, and cannot take them yet. The owner takes them out of
// its window, pushes neither them nor what follows them until they are answered or wanted, and goes on sending notices.
type Postpone struct {
	From string
	Refs []Ref
}

func (f *Postpone) Code(c *Coder) { c.Name(&f.From); codeRefs(c, &f.Refs) }

// A Greeting is what a device says of its store in a Hello to a home relay. The owner answers with Shown before any mail.
type Greeting struct {
	Start    StartID // drawn at this start
	Previous StartID // of the start before in the same store, whose link this one ends; zero for a store's first
	Serial   Serial  // the highest that the store has used or leapt past
	Leaps    []Leap  // those that this owner has not cleared
	// Recall takes back the key's refusals up to this serial. Another store may have given those, and this one may have
	// the keys that it lacked. It is coded at the end of the Hello, where older relays skip it.
	Recall Serial
}

func (g *Greeting) Code(c *Coder) {
	c.Fixed(g.Start[:])
	c.Fixed(g.Previous[:])
	g.Serial.Code(c)
	List(c, &g.Leaps, MaxLeaps, (*Leap).Code)
}

// Shown shows a recipient answers under its own key: in answer to its Greeting or to a Want, or when one comes that another copy made.
type Shown struct {
	Answers []Answer
	Cleared []Leap // those of the Greeting from inside which the owner has no answer
	// Replaces, in answer to a Greeting, says that the owner has a record of another key under the name, or an answer by one.
	Replaces bool
}

func (f *Shown) Code(c *Coder) {
	List(c, &f.Answers, MaxRefs, (*Answer).Code)
	List(c, &f.Cleared, MaxLeaps, (*Leap).Code)
	c.Flags(&f.Replaces)
}

// Knock asks whether a link is alive, when another start under the same key has one too. The device sends it straight back.
type Knock struct{ Nonce uint64 }

func (f *Knock) Code(c *Coder) { c.Uint(&f.Nonce) }

// Twin tells a device that another start under its key has a link to this owner, and that both links answer.
type Twin struct{ Start StartID }

func (f *Twin) Code(c *Coder) { c.Fixed(f.Start[:]) }

// Senders is a device's question to an owner: whose mail may it have missed? The owner answers with the
// same frame, and lists the next few names after After, in order. The list is empty when none is left.
type Senders struct {
	// Stranded asks about mail that waits for the name's lost phones, and that nobody has sent again.
	// Otherwise a device that went back asks for its last answer to each name among the serials of Lost.
	Stranded bool
	Lost     Leap
	After    string
	Items    []Sender
	// Partial says that the owner may yet be given older answers, so its list is not the last word.
	Partial bool
}

// MoreStranded is what an owner sends unasked once its list of stranded mail may have grown. It answers no question, since
// none about such mail names serials.
func MoreStranded() *Senders { return &Senders{Stranded: true, Lost: Leap{First: 1, Last: 1}} }

// SaysMoreStranded reports whether the frame is that one.
func (f *Senders) SaysMoreStranded() bool { return f.Stranded && f.Lost != Leap{} }

// MaxSenders is the most items in one Senders.
const MaxSenders = 32

// A Sender is one item of Senders.
type Sender struct {
	From   string
	Key    KeyID   // that wrote the stranded mail
	Answer *Answer // nil for stranded mail
	// Converted says that the stranded mail is of an earlier release, so the owner can't tell whether it has been
	// sent again. Key is then the start of the sender's signing key, as that release noted it.
	Converted bool
}

func (f *Senders) Code(c *Coder) {
	c.Flags(&f.Stranded, &f.Partial)
	f.Lost.Code(c)
	c.Name(&f.After)
	List(c, &f.Items, MaxSenders, func(s *Sender, c *Coder) {
		c.Name(&s.From)
		c.Fixed(s.Key[:])
		answered := s.Answer != nil
		c.Flags(&answered, &s.Converted)
		optional(c, &s.Answer, answered)
	})
}
