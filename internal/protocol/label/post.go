package label

import (
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A PostID is what users call a post to a team. It is a hash of the post, which each member works out
// for itself. So two members that have one id have one text, and a reply can't be shown under another.
type PostID [16]byte

// NamePost works out a post's id. The id in its letters is random and is erased with the post, so no
// guess at a deleted text can be tested against a reply.
func NamePost(from string, inLetters proof.MessageID, fields Fields, body []byte) PostID {
	// These differ from one member's letter to another's.
	common := fields.Without(AfterBreak, LargeBody, Nameplate, Copy)
	sum := sha256.New()
	sum.Write(wire.Marshal(slices.Concat([]byte("driftwood/2 post\x00"+from+"\x00"), inLetters[:]), &common))
	sum.Write(body)
	return PostID(sum.Sum(nil))
}

// Short is the id's first half, by which the sender finds the post's messages.
func (id PostID) Short() proof.MessageID { return proof.MessageID(id[:]) }

// A long post with files can come again without its text, from which its id is worked out. So the id also follows the
// secret in its LargeBody field, which is no part of the hash. It counts only where the text is missing.

type namedBody struct {
	body blob.Secret
	post PostID
}

func (v *namedBody) Code(c *wire.Coder) { v.body.Code(c); c.Fixed(v.post[:]) }

// CarryingPostID returns the fields with that id, if the post needs it.
func (f Fields) CarryingPostID(id PostID) Fields {
	body, isLong := f.LargeBody()
	if id == (PostID{}) || !isLong || !f.Has(Attachments) {
		return f
	}
	return append(f.Without(LargeBody), Field{Kind: LargeBody, Value: wire.Marshal(nil, &namedBody{body, id})})
}

// CarriedPostID is the sender's word alone.
func (f Fields) CarriedPostID() (id PostID, found bool) {
	var v namedBody
	found = f.read(LargeBody, &v)
	return v.post, found
}
