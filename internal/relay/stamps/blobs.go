package stamps

import (
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/relay/node"
)

// A relay gives receipts for blobs too, so one that lacks any counts as having lost its store. It
// knows which they are, and so that loss ends when it has them again, whatever its cellmates' state.

var blobLossRow = []byte{node.LossTable, 'b'}

// Claims are what a relay has promised besides letters.
type Claims interface {
	HasPromised() bool // it keeps any now
	EverHeld() uint64  // how many it has come to hold since it started
}

// Include must be called before the loop runs on.
func (w *Watch) Include(claims Claims) { w.claims = claims }

// LacksBlobs reports whether a loss of blobs has yet to end.
func (w *Watch) LacksBlobs() bool { return !w.blobLoss.since.IsZero() }

// LoseBlobs notes a new loss of blobs. FollowBlobs must come soon after.
func (w *Watch) LoseBlobs() {
	if !w.LacksBlobs() {
		w.node.Log.Error("files of saved attachments are missing or cannot be read: check their disk. They are fetched from other relays meanwhile")
	}
	w.blobLoss = w.newLoss()
	record.Put(w.node.Store, blobLossRow, &w.blobLoss)
}

// FollowBlobs follows any change in which blobs the relay lacks.
func (w *Watch) FollowBlobs(lacking bool) {
	if w.LacksBlobs() && !lacking {
		w.blobLoss = loss{}
		w.node.Store.Delete(blobLossRow)
		w.node.Log.Info("no saved attachment is missing any more")
	}
	w.config.Changed()
}
