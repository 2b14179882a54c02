package wire

// Either end of a route may send these frames to its owners: the recipient on its own link, and the sender through an entry relay.

// Ask asks an owner for its answers to some ids, under any key that the recipient's name has had. An owner that
// has not caught up is silent.
type Ask struct {
	Question uint64 // drawn at random, and repeated in the Reply
	From, To string // the messages' sender and recipient
	IDs      []ID   // of messages or of claims

	// A recipient may also ask for the first MaxEarlier letters from that name that are dated below Before, or 0 for
	// none. The owner leaves out those whose ids are in IDs or in Done.
	Before Date
	Done   []ID // the recipient knows these, or has passed them over

	// A recipient that went back may also ask for its last ack of that name's mail among these serials.
	Lost Leap

	// A sender of release 4.0.0 may also ask for the cards of the name's former keys. It goes on without them.
	FormerCards bool

	// A sender may also show acks of those ids that it was given nearby. The owner takes them before it replies.
	Acks []Answer
}

func (f *Ask) Code(c *Coder) {
	c.Uint(&f.Question)
	c.Name(&f.From)
	c.Name(&f.To)
	codeIDs(c, &f.IDs)
	f.Before.Code(c)
	codeIDs(c, &f.Done)
	wentBack, shows := f.Lost != Leap{}, len(f.Acks) > 0
	c.Flags(&wentBack, &f.FormerCards, &shows)
	if wentBack {
		f.Lost.Code(c)
	}
	if shows {
		List(c, &f.Acks, MaxRefs, (*Answer).Code)
	}
}

// MaxEarlier is the most letters that a Reply lists.
const MaxEarlier = 8

// AnswersToAnID bounds a Reply, which has at most so many answers for each id of its question.
const AnswersToAnID = 4

// Reply answers an Ask.
type Reply struct {
	Question uint64
	Answers  []KeptAnswer
	Cards    [][]byte // of the former keys that signed any of the answers, so that the asker can check those
	Earlier  []Ref
	Partial  bool    // only from release 4.0.0: a former home of the mailbox may have more old acks to hand over
	Unsure   bool    // to a recipient: the owner is still being given answers, so it may soon know of more
	Takeover         // to a recipient: whether Earlier may leave letters out
	Vouches  []Vouch // for a sender, the owner's own proof of the question and of all the fields above
}

// IsForSender reports whether the reply may have come from any relay, since an entry relay passes on those with a proof.
// Only one without is the word of the relay that brings it.
func (f *Reply) IsForSender() bool { return len(f.Vouches) > 0 }

// A KeptAnswer is an answer with its owner's opinion.
type KeptAnswer struct {
	Answer Answer
	Counts bool // it came while its key had the name, or two relays of one cell have said so
}

func (k *KeptAnswer) Code(c *Coder) { k.Answer.Code(c); c.Flags(&k.Counts) }

func (f *Reply) Code(c *Coder) { f.CodeUnproved(c); List(c, &f.Vouches, 3, (*Vouch).Code) }

// CodeUnproved lists what an owner's proof covers.
func (f *Reply) CodeUnproved(c *Coder) {
	c.Uint(&f.Question)
	List(c, &f.Answers, MaxBatch, (*KeptAnswer).Code)
	List(c, &f.Cards, MaxRefs, func(card *[]byte, c *Coder) { c.Bytes(card) })
	List(c, &f.Earlier, MaxEarlier, (*Ref).Code)
	c.Flags(&f.Partial, &f.Unsure, &f.Incomplete, &f.UnderWay)
}

// Dispute tells an owner that a signature is false: a recipient says so of a letter, and a sender of an answer. It
// proves nothing. The owner checks its own copy, within a ration, and drops that if it is false.
type Dispute struct {
	From, To string
	ToKey    KeyID
	Ref      Ref // the letter's, or as it is in the answer
	OfAnswer bool
}

func (f *Dispute) Code(c *Coder) {
	c.Name(&f.From)
	c.Name(&f.To)
	c.Fixed(f.ToKey[:])
	f.Ref.Code(c)
	c.Flags(&f.OfAnswer)
}
