package label

import (
	"crypto/sha256"
	"slices"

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
