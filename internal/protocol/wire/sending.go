package wire

import "time"

// These frames pass between a sender and its recipient's owners, through an entry relay. That relay may lie, so
// whatever the sender acts on bears an owner's proof or the recipient's signature.

// Upload takes a letter from its sender to the owners. Each answers with Receipts, Delivered or Rejected.
type Upload struct {
	Letter Letter
	Tags   Tags
	All    bool    // pass on every receipt as it comes, not only the first two together
	Copy   bool    // it has also gone through another relay, so a busy relay may drop it
	Before *Answer // to the letter's After, for an owner that may have neither
	Card   []byte  // the sender's, which only an entry relay adds
	Former *Answer // a former phone's ack of the message, which it gave nearby. The owner keeps it, and does not count it.
	// AsksSole asks for a proof.SoleReceipt, if neither end has a further device. That spares the sender a SlotsRequest.
	AsksSole bool
	// Backlog says that the letter has waited long beside others. No standby copies it, and it and its answers may wait for others.
	Backlog bool
	// CopiedVia has the seats of the entry relay's cell through which copies will soon follow.
	CopiedVia [3]bool
	// Vouched, which only an entry relay sets, says that the sender has two receipts. An owner that has the letter does not answer.
	Vouched bool
}

// BacklogGap is the longest that such a letter waits at its entry relay, and BacklogAnswers the same for its receipts.
const BacklogGap, BacklogAnswers = 50 * time.Millisecond, 30 * time.Millisecond

func (f *Upload) Code(c *Coder) {
	f.Letter.Code(c)
	hasBefore, hasCard, hasFormer := f.Before != nil, len(f.Card) > 0, f.Former != nil
	f.Tags.code(c, &f.All, &f.Copy, &hasBefore, &hasCard, &hasFormer, &f.AsksSole, &f.Backlog,
		&f.CopiedVia[0], &f.CopiedVia[1], &f.CopiedVia[2], &f.Vouched)
	optional(c, &f.Before, hasBefore)
	if hasCard {
		c.Bytes(&f.Card)
	}
	optional(c, &f.Former, hasFormer)
}

// Receipts carries owners' proofs that a letter is on their disks.
type Receipts struct {
	Ref     Ref
	Vouches []Vouch
	// Attests pass only between relays. An owner gives one for each seat of the upload's CopiedVia. The entry relay
	// passes two receipts to such a cellmate in a Forward, and their attests then go by the owners' seats.
	Attests Tags
}

func (f *Receipts) Code(c *Coder) {
	c.subjectRef(&f.Ref)
	List(c, &f.Vouches, 3, (*Vouch).Code)
	if (c.reading && c.More()) || f.Attests != (Tags{}) {
		f.Attests.code(c)
	}
}

// Syncing is an owner's word that it has a letter, and that its disk is slow. The sender may go on, but the letter is not saved.
// Between relays it has no Return around it, since release 4.0.0 would take that for the owner's one answer.
type Syncing struct {
	Ticket uint64 // as in a Return; zero on a device's link
	Ref    Ref
	Seat   int
	Tag    Tag
}

func (f *Syncing) Code(c *Coder) {
	c.Uint(&f.Ticket)
	f.Ref.Code(c)
	Int(c, &f.Seat, 2)
	c.Fixed(f.Tag[:])
}

// Rejected tells a sender why an owner did not take a letter. It proves nothing, so the sender
// only shows it, and tries again.
type Rejected struct {
	Ref    Ref
	Reason Reason
}

func (f *Rejected) Code(c *Coder) { c.subjectRef(&f.Ref); f.Reason.code(c) }

// Delivered takes an answer of any kind to the sender, who checks its signature.
type Delivered struct{ Answer Answer }

func (f *Delivered) Code(c *Coder) { f.Answer.Code(c) }

// MaxRefs is the most refs or ids in one list of a device's frame.
const MaxRefs = 64

func codeRefs(c *Coder, refs *[]Ref) { List(c, refs, MaxRefs, (*Ref).Code) }

func codeIDs(c *Coder, ids *[]ID) {
	List(c, ids, MaxRefs, func(id *ID, c *Coder) { c.Fixed(id[:]) })
}

// Offer lists letters without their bodies, by date.
//
// From a sender, each owner answers with Delivered for each that is answered, with one Want for those that it lacks
// and, if Unsaved, with a receipt for the last that it holds. From an owner it is a notice to the recipient, who answers
// with an Acknowledge or a Want.
type Offer struct {
	Route   Route
	Refs    []Ref
	Unsaved bool
	Nonce   uint64 // if not 0, an owner proves its Want, since saved letters are among those offered
}

func (f *Offer) Code(c *Coder) {
	f.Route.Code(c)
	codeRefs(c, &f.Refs)
	c.Flags(&f.Unsaved)
	c.Uint(&f.Nonce)
}

// Want asks for letters. An owner asks their sender, who uploads them. A recipient asks an owner, which
// sends a Deliver for each that it holds, and shows the answer to each that is answered.
type Want struct {
	From, To string // the letters' sender and recipient
	Refs     []Ref
	Vouches  []Vouch // the owner's own, in answer to an Offer with a nonce
}

func (f *Want) Code(c *Coder) {
	c.Name(&f.From)
	c.Name(&f.To)
	codeRefs(c, &f.Refs)
	List(c, &f.Vouches, 3, (*Vouch).Code)
}
