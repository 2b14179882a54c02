package wire

import (
	"slices"

	"tideline.example/driftwood/roster"
)

// A Claim asks a recipient's owners to keep a blob that one message names. Its id is a hash of the sender's key,
// the message's id and the blob, and its ack is an Answer to that id. Package letter signs and checks it.
type Claim struct {
	Form    Form // Converted for one of release 2.1.0 or earlier, whose signature covers what is in Proof
	Route   Route
	Date    Date // of the message's letter, by which an owner finds that
	Message ID
	Blob    Blob
	Proof   []byte // empty unless the claim is Converted
	Sig     Signature
}

func (v *Claim) Code(c *Coder) { v.CodeUnsigned(c); c.Fixed(v.Sig[:]) }

// CodeUnsigned lists what the signature covers.
func (v *Claim) CodeUnsigned(c *Coder) {
	Int(c, &v.Form, lastForm)
	v.Route.Code(c)
	v.Date.Code(c)
	c.Fixed(v.Message[:])
	v.Blob.Code(c)
	c.Require(v.Blob.Size > 0)
	c.Bytes(&v.Proof)
	c.Require(len(v.Proof) <= MaxSeal)
}

// OfferClaim takes a claim from its sender, through one relay, to the owners. Each answers with a
// ClaimStatus once it holds the claim or if it refuses. If it has the acks of both the claim and its message, it
// answers with a Delivered for each.
type OfferClaim struct {
	Claim Claim
	Nonce uint64  // if not 0, an owner also says, and proves, what it still lacks
	Ack   *Answer // of the message, once the sender has it: an owner holds a claim only beside that or the letter
	Card  []byte  // the sender's, added by the entry relay
	Body  bool    // the blob is the message's text, which has quotas of its own
	// HasCover says that the sender can show the message's letter, which has the blob's key. An owner that has only that
	// letter's ack then gives no receipt, and says at once that it lacks the letter. Cover is the letter, or nil.
	HasCover bool
	Cover    *Letter
}

func (f *OfferClaim) Code(c *Coder) {
	f.Claim.Code(c)
	c.Uint(&f.Nonce)
	codeOptional(c, &f.Ack)
	c.Bytes(&f.Card)
	covered := f.Cover != nil
	if c.More() && (c.reading || f.Body || f.HasCover || covered) {
		c.Flags(&f.Body, &f.HasCover, &covered)
		optional(c, &f.Cover, covered)
	}
}

// LentBlobs is how many of one sender's blobs an owner takes at a time past a full quota.
const LentBlobs = 16

// A ClaimState is how far an owner has come with a claim.
type ClaimState uint8

const (
	ClaimRefused ClaimState = iota
	LacksBlob
	LacksLetter
	ClaimHeld
	ClaimAcked // which only a relay is told, since a sender is shown the acks
)

// ClaimStatus is an owner's answer to a sender. For a claim that is held, the vouch is a receipt for the claim's ref.
type ClaimStatus struct {
	Claim  ID
	State  ClaimState
	Reason Reason
	Vouch  Vouch
}

func (f *ClaimStatus) Code(c *Coder) {
	c.Fixed(f.Claim[:])
	Int(c, &f.State, ClaimAcked)
	f.Reason.code(c)
	f.Vouch.Code(c)
	c.Require(len(f.Vouch.Proof) <= len(Signature{}))
}

// ClaimNotice reminds a recipient of a claim. It does not give the claim's id: the recipient works that out, or a
// liar could have it acknowledge any id.
type ClaimNotice struct {
	From    string
	Sender  roster.Key
	Message ID
	Blob    Blob
	Ack     *Answer // of the message, which a restored recipient may not know; nil if the owner has none
	// HasCover says that the owner has kept the message's letter. Cover is that letter in the answer to a WantCover, and otherwise nil.
	HasCover bool
	Cover    *Deliver
}

func (f *ClaimNotice) Code(c *Coder) {
	c.Name(&f.From)
	c.Fixed(f.Sender[:])
	c.Fixed(f.Message[:])
	f.Blob.Code(c)
	codeOptional(c, &f.Ack)
	covered := f.Cover != nil
	if c.More() && (c.reading || f.HasCover || covered) {
		c.Flags(&f.HasCover, &covered)
		optional(c, &f.Cover, covered)
	}
}

// Reopened is the RunSum of an answer to a claim whose message was taken from its cover. The store that first took it may
// only be switched off, so the owners set the file aside.
var Reopened = ID{3}

// WantCover is from a restored recipient that lacks a message whose files the owners still keep.
type WantCover struct {
	From    string
	Message ID
}

func (f *WantCover) Code(c *Coder) { c.Name(&f.From); c.Fixed(f.Message[:]) }

// ClaimManifest offers held claims to another owner, which fetches the blobs that it lacks on the same link.
type ClaimManifest struct {
	Round uint64
	Items []HandedClaim
	Cards [][]byte // of the keys that signed the claims and the acks
}

// A HandedClaim is one item of a ClaimManifest.
type HandedClaim struct {
	Claim Claim
	Ack   *KeptAnswer // of its message, if the letter no longer waits
	Body  bool        // as in OfferClaim. It is coded at the end of the manifest, where older relays skip it.
	Cover *Letter     // the message's letter, if that is acknowledged. It is coded there too.
}

func (f *ClaimManifest) Code(c *Coder) {
	c.Uint(&f.Round)
	List(c, &f.Items, MaxBatch, func(item *HandedClaim, c *Coder) {
		item.Claim.Code(c)
		codeOptional(c, &item.Ack)
	})
	codeCards(c, &f.Cards)
	if c.More() && (c.reading || slices.ContainsFunc(f.Items, func(item HandedClaim) bool { return item.Body || item.Cover != nil })) {
		for i := range f.Items {
			c.Flags(&f.Items[i].Body)
		}
	}
	if c.More() && (c.reading || slices.ContainsFunc(f.Items, func(item HandedClaim) bool { return item.Cover != nil })) {
		for i := range f.Items {
			codeOptional(c, &f.Items[i].Cover)
		}
	}
}

// ClaimHoldings answers a ClaimManifest item for item, once what it describes is on disk.
type ClaimHoldings struct {
	Round     uint64
	Version   uint64
	LostStore bool // as in Holdings
	Items     []ClaimHolding
}

// A ClaimHolding is one item of ClaimHoldings.
type ClaimHolding struct {
	State ClaimState
	Acks  []KeptAnswer // if the state is ClaimAcked, those of the message and of the claim; if LacksLetter, any refusals
}

func (f *ClaimHoldings) Code(c *Coder) {
	c.Uint(&f.Round)
	c.Uint(&f.Version)
	c.Flags(&f.LostStore)
	List(c, &f.Items, MaxBatch, func(item *ClaimHolding, c *Coder) {
		Int(c, &item.State, ClaimAcked)
		List(c, &item.Acks, AnswersToAnID, (*KeptAnswer).Code)
	})
}
