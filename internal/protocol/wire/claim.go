package wire

import (
	"time"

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

// LentBlobs is how many of one sender's blobs an owner takes at a time past a full quota.
const LentBlobs = 16

// A ClaimState is how far an owner has come with a claim.
type ClaimState uint8

const (
	ClaimRefused ClaimState = iota
	LacksBlob
	LacksLetter
	ClaimHeld
	ClaimAcked
)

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

// ClaimManifest offers held claims to another owner, which fetches the blobs that it lacks on the
// same link.
type ClaimManifest struct {
	Round uint64
	Items []HandedClaim
}

// A HandedClaim is one item of a ClaimManifest.
type HandedClaim struct {
	Claim OldClaim
	// The ack of the claim's letter and its header, for an owner that has said that it lacks them.
	Opening *Opening
	Ack     Ack
}

func (f *ClaimManifest) Code(c *Coder) {
	c.Uint(&f.Round)
	List(c, &f.Items, MaxBatch, func(item *HandedClaim, c *Coder) {
		item.Claim.Code(c)
		if c.opening(&item.Opening) {
			item.Opening.Code(c)
			item.Ack.Code(c)
		}
	})
}

// ClaimHoldings answers a ClaimManifest item for item, once what it describes is on disk.
type ClaimHoldings struct {
	Round   uint64
	Version uint64
	Items   []ClaimHolding
}

// A ClaimHolding is one item of ClaimHoldings.
type ClaimHolding struct {
	State ClaimState
	Ack   ClaimAck // if the state is ClaimAcked
}

func (f *ClaimHoldings) Code(c *Coder) {
	c.Uint(&f.Round)
	c.Uint(&f.Version)
	List(c, &f.Items, MaxBatch, func(item *ClaimHolding, c *Coder) {
		Int(c, &item.State, ClaimAcked)
		if item.State == ClaimAcked {
			item.Ack.Code(c)
		}
	})
}

// KeptClaimAcks gives a name's present owners the acks that a relay counts. It has no answer.
type KeptClaimAcks struct {
	Items   []KeptClaimAck
	Letters []KeptLetterAck
}

// A KeptLetterAck is the ack of a trimmed segment. Nothing here proves it, so it counts on two relays' word.
type KeptLetterAck struct {
	Ack   Ack
	From  roster.Key
	To    string
	ToKey KeyID
	At    time.Time // when an owner first trimmed it
}

func (v *KeptLetterAck) Code(c *Coder) {
	v.Ack.Code(c)
	c.Fixed(v.From[:])
	c.Name(&v.To)
	c.Fixed(v.ToKey[:])
	c.Time(&v.At)
}

// A KeptClaimAck is an ack, with the claim that proves it.
type KeptClaimAck struct {
	Claim OldClaim
	Ack   ClaimAck
	At    time.Time // when an owner first took it
}

func (v *KeptClaimAck) Code(c *Coder) { v.Claim.Code(c); v.Ack.Code(c); c.Time(&v.At) }

func (f *KeptClaimAcks) Code(c *Coder) {
	List(c, &f.Items, MaxBatch, (*KeptClaimAck).Code)
	List(c, &f.Letters, MaxBatch, (*KeptLetterAck).Code)
}
