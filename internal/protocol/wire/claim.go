package wire

import (
	"tideline.example/driftwood/roster"
)

// A ClaimID is a hash of a claim's terms, which the recipient can work out from the letter alone.
type ClaimID [16]byte

// An OldClaim asks a recipient's owners to keep a blob that one letter names (rule 19).
type OldClaim struct {
	From      roster.Key
	To        string
	ToKey     KeyID
	Recipient roster.Key // whose signature acknowledges the claim
	Subject
	Sig Signature
}

// A Subject is the blob that a claim is for, and the letter that names it.
type Subject struct {
	Blob    Blob
	Segment SegmentID
	Seq     int
}

func (s *Subject) Code(c *Coder) {
	s.Blob.Code(c)
	c.Require(s.Blob.Size > 0)
	c.Fixed(s.Segment[:])
	c.Seq(&s.Seq)
}

func (v *OldClaim) Code(c *Coder) { c.Fixed(v.From[:]); v.codeForOwner(c) }

func (v *OldClaim) codeForOwner(c *Coder) {
	c.Name(&v.To)
	c.Fixed(v.ToKey[:])
	c.Fixed(v.Recipient[:])
	v.Subject.Code(c)
	c.Fixed(v.Sig[:])
}

// OldOfferClaim takes a claim from its sender, through one relay, to the owners. Each answers with a
// OldClaimStatus once it holds the claim or if it refuses, and with a ClaimAck if it knows one.
type OldOfferClaim struct {
	Claim OldClaim // without From, which is the device's key
	Nonce uint64   // if not 0, an owner also says, and proves, what it still lacks
	Card  []byte   // the sender's, added by the entry relay
}

func (f *OldOfferClaim) Code(c *Coder) { f.Claim.codeForOwner(c); c.Uint(&f.Nonce); c.Bytes(&f.Card) }

// OldClaimStatus is an owner's answer to a sender. For a claim that is held, the vouch is a receipt.
// ClaimAcked follows the ack itself, and says that it came before the recipient's key ended.
type OldClaimStatus struct {
	Claim  ClaimID
	State  ClaimState
	Reason Reason
	Vouch  Vouch
}

func (f *OldClaimStatus) Code(c *Coder) {
	c.Fixed(f.Claim[:])
	Int(c, &f.State, ClaimAcked)
	f.Reason.code(c)
	f.Vouch.Code(c)
	c.Require(len(f.Vouch.Proof) <= len(Signature{}))
}

// ClaimAck is the recipient's signed word that it needs a claim no longer (rule 20). It goes to the
// owners, and on to the sender.
type ClaimAck struct {
	Claim  ClaimID
	Missed bool // the letter fell in a gap, so the blob was not received
	// Letter acknowledges the claim's letter. Otherwise a liar could have the blob deleted and the letter
	// kept, and a recipient that was then restored would wait for that blob for ever.
	Letter Token
	Sig    Signature
}

func (f *ClaimAck) Code(c *Coder) {
	c.Fixed(f.Claim[:])
	c.Flags(&f.Missed)
	c.Fixed(f.Letter[:])
	c.Fixed(f.Sig[:])
}

// Of is the ack of the claim's letter.
func (f *ClaimAck) Of(claim *OldClaim) Ack {
	return Ack{Segment: claim.Segment, Acked: claim.Seq, Token: f.Letter}
}

// OldClaimNotice reminds a recipient of a claim whose letter it has acknowledged.
type OldClaimNotice struct{ Subject }
