package wire

type (
	// A SegmentID names a segment. It is a hash of the header, so it also proves one.
	SegmentID [16]byte
	// A Token proves an acknowledgement: hashed once for each letter, it gives the anchor.
	Token [16]byte
	// A KeyID tells apart the devices that have borne one name.
	KeyID [8]byte
	// A Tag is a MAC between one device and one relay. It has 96 bits, as in IPsec, and can
	// only be guessed online.
	Tag [12]byte
	// A Link is the hash of a whole letter, signature included.
	Link [16]byte
	// A Signature is Ed25519's.
	Signature [64]byte
)

// An OldLetter is one numbered, sealed part of a message.
type OldLetter struct {
	Seq         int
	Unconfirmed int  // how many letters just before this one an owner must have first (rule 8)
	Link        Link // of the letter before, so that this one's signature vouches for it; or zero
	Body        []byte
	Sig         Signature
}

func (l *OldLetter) Code(c *Coder) {
	c.Seq(&l.Seq)
	packed := 2 * l.Unconfirmed // with a bit that says whether a link follows
	if l.Link != (Link{}) {
		packed++
	}
	Int(c, &packed, 2*MaxUnconfirmed+1)
	if c.reading {
		l.Unconfirmed, l.Link = packed/2, Link{}
	}
	if packed%2 == 1 {
		c.Fixed(l.Link[:])
	}
	c.Bytes(&l.Body)
	c.Require(len(l.Body) <= maxSeal)
	c.Fixed(l.Sig[:])
}

// OldUpload takes a letter from its sender, through one relay, to the owners.
type OldUpload struct {
	To      string
	Segment SegmentID
	Opening *Opening // without its header signature, which is the letter
	All     bool     // pass on every receipt as it comes, not only the first two together
	Copy    bool     // it has also gone through another relay (rule 17), so a busy relay may drop it
	Letter  OldLetter
	Tags    [3]Tag // by seat: each spares its owner the checking of signatures
}

func (f *OldUpload) Code(c *Coder) {
	if c.segment(&f.Segment) {
		c.Name(&f.To)
	}
	if c.opening(&f.Opening, &f.All, &f.Copy) {
		f.Opening.Header.codeForOwner(c)
		c.Bytes(&f.Opening.Card)
		if c.reading {
			f.Opening.Header.To = f.To
		}
	}
	f.Letter.Code(c)
	for seat := range f.Tags {
		c.Fixed(f.Tags[seat][:])
	}
}

// An Ack is how far a segment is acknowledged, with the proof.
type Ack struct {
	Segment SegmentID
	Acked   int
	Token   Token
}

func (m *Ack) Code(c *Coder) {
	c.segment(&m.Segment)
	Int(c, &m.Acked, MaxSeq)
	if m.Acked > 0 {
		c.Fixed(m.Token[:])
	}
}

// A Holding is all that one party knows of a segment.
type Holding struct {
	Ack
	Held Numbers // only above Acked
}

func (h *Holding) Code(c *Coder) { h.Ack.Code(c); c.Numbers(&h.Held) }

// Covered is the letters that are held or acknowledged.
func (h *Holding) Covered() Numbers { return h.Held | UpTo(h.Acked) }

// OldOffer is a sender's second offer: numbers without bodies. Each owner answers with Delivered
// if it knows a higher ack, Want for what it lacks, and a receipt for the last letter of
// Unsaved that it holds.
type OldOffer struct {
	To string
	Holding
	Unsaved Numbers
	Opening *Opening // only in answer to a Want, whose owner may have lost the ack
	Nonce   uint64   // if not 0, an owner proves its Want: saved letters are among those offered
}

func (f *OldOffer) Code(c *Coder) {
	c.Name(&f.To)
	f.Holding.Code(c)
	c.Numbers(&f.Unsaved)
	if c.opening(&f.Opening) {
		f.Opening.Code(c)
	}
	c.Uint(&f.Nonce)
}

// OldReceipts carries owners' proofs that a letter is on their disks.
type OldReceipts struct {
	Segment SegmentID
	Seq     int
	Vouches []Vouch
}

func (f *OldReceipts) Code(c *Coder) {
	c.segment(&f.Segment)
	c.Seq(&f.Seq)
	List(c, &f.Vouches, 3, (*Vouch).Code)
}

// OldWant asks for letters, and their opening: an owner of a sender, or a recipient of a relay.
// Between owners it answers an Acknowledge for a segment that one lacks.
type OldWant struct {
	Segment SegmentID
	Letters Numbers
	Vouches []Vouch // the owner's own, in answer to an Offer with a nonce
}

func (f *OldWant) Code(c *Coder) {
	c.segment(&f.Segment)
	c.Numbers(&f.Letters)
	List(c, &f.Vouches, 3, (*Vouch).Code)
}

// Refusal tells a sender why an owner did not take a letter. It proves nothing, so the sender
// only shows it, and tries again.
type Refusal struct {
	Segment SegmentID
	Reason  Reason
}

func (f *Refusal) Code(c *Coder) { c.segment(&f.Segment); f.Reason.code(c) }

// OldDeliver takes a letter to its recipient. The seal is not proof enough: whoever has the
// recipient's key can make one. So every letter comes with its sender's signature.
type OldDeliver struct {
	Segment SegmentID
	Seq     int
	Body    []byte

	Unconfirmed int
	Link        Link
	Sig         Signature

	// A first letter brings the opening, without To, ToKey and Anchor. The letter is the header signature.
	Opening *Opening
	Behind  bool // the relay has earlier mail from the same name, on another chain of segments
}

// DeliveryOf returns the frame for a letter, without an opening.
func DeliveryOf(id SegmentID, l *OldLetter) *OldDeliver {
	return &OldDeliver{Segment: id, Seq: l.Seq, Body: l.Body, Unconfirmed: l.Unconfirmed, Link: l.Link, Sig: l.Sig}
}

// OldLetter is the letter as its sender signed it.
func (f *OldDeliver) Letter() OldLetter {
	return OldLetter{Seq: f.Seq, Unconfirmed: f.Unconfirmed, Link: f.Link, Body: f.Body, Sig: f.Sig}
}

func (f *OldDeliver) Code(c *Coder) {
	c.segment(&f.Segment)
	if c.opening(&f.Opening, &f.Behind) {
		f.Opening.Header.codeForRecipient(c)
		c.Bytes(&f.Opening.Card)
	}
	l := f.Letter()
	l.Code(c)
	if c.reading {
		f.Seq, f.Unconfirmed, f.Link, f.Body, f.Sig = l.Seq, l.Unconfirmed, l.Link, l.Body, l.Sig
	}
}

// Have is a relay's notice to a recipient. From a recipient it says that it is stuck at this
// ack, and the relay answers with a Have that has an opening if it knows a higher one.
type Have struct {
	Holding
	Opening *Opening
}

func (f *Have) Code(c *Coder) {
	f.Holding.Code(c)
	if c.opening(&f.Opening) {
		f.Opening.Code(c)
	}
}

// OldAcknowledge takes an acknowledgement from the recipient to an owner, and on to the other owners.
type OldAcknowledge struct {
	Ack
	Stamp *Stamp // the recipient's, made with the mail's commit, if it has not yet shown that to all its owners
	Tally *Tally // of the letters up to the ack, if the recipient knows them all
}

func (f *OldAcknowledge) Code(c *Coder) {
	f.Ack.Code(c)
	stamped, tallied := f.Stamp != nil, f.Tally != nil
	if c.More() && (c.reading || stamped || tallied) {
		c.Flags(&stamped, &tallied)
	}
	if c.reading && stamped {
		f.Stamp = new(Stamp)
	}
	if c.reading && tallied {
		f.Tally = new(Tally)
	}
	if stamped {
		f.Stamp.Code(c)
	}
	if tallied {
		f.Tally.Code(c)
	}
}

// Taken is the frame that takes the tally on to the sender, or nil.
func (f *OldAcknowledge) Taken() *Taken {
	if f.Tally == nil || f.Acked == 0 {
		return nil
	}
	return &Taken{f.Segment, f.Acked, *f.Tally}
}

// A Tally tells the letters that a recipient took from any others under the same numbers.
type Tally struct{ Sum, Proof [8]byte }

func (t *Tally) Code(c *Coder) { c.Fixed(t.Sum[:]); c.Fixed(t.Proof[:]) }

// Taken goes from an owner to the sender, just before a Delivered, which has no room left for it.
type Taken struct {
	Segment SegmentID
	Count   int
	Tally   Tally
}

func (f *Taken) Code(c *Coder) { c.segment(&f.Segment); c.Seq(&f.Count); f.Tally.Code(c) }

// OldDelivered takes an acknowledgement to the sender.
type OldDelivered struct {
	Ack

	// A restored sender may have forgotten the segment. An owner then adds its opening, and proves that
	// the ack came before the recipient's key ended.
	Opening *Opening
	Vouch   Vouch
}

func (f *OldDelivered) Code(c *Coder) {
	f.Ack.Code(c)
	if c.reading && c.More() {
		f.Opening = new(Opening)
	}
	if f.Opening != nil {
		f.Opening.Code(c)
		f.Vouch.Code(c)
	}
}

// Rest is the Want that a Vouch proves: all that follows the ack.
func (f *OldDelivered) Rest() *OldWant { return &OldWant{Segment: f.Segment, Letters: ^UpTo(f.Acked)} }

func (c *Coder) segment(id *SegmentID) (full bool) { c.Fixed(id[:]); return true }
