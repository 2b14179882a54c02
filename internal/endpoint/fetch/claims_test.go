package fetch

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

func TestAFileThatWasDeclinedLongAgoIsNeverSaidToHaveCome(t *testing.T) {
	const files = 200
	rig, sender := envtest.New(t, 1), roster.Key{1}
	f, then := New(rig.Env, nil, shelf.Open(rig.Env), nil, Hooks{}), rig.Keeper.Now().AddDate(-1, 0, 0)
	for size := range int64(files) {
		rows.Trace{}.Put(rig.Store, rows.BlobKey(sender, wire.Blob{Size: 1 + size}), then, then, nil)
		rows.Trace{}.Put(rig.Store, rows.GivenUpKey(wire.Blob{Size: 1 + size}), then, then, nil)
	}
	for later := range int64(files) { // whose traces sweep the old ones, a few at a time
		f.Named(sender, wire.Blob{ID: [32]byte{1}, Size: 1 + later})
		for size := range int64(files) {
			if b := (wire.Blob{Size: 1 + size}); f.WasNamed(sender, b) && f.Outcome(b) == wire.FileCame {
				t.Fatalf("after %d later files, file %d has come", later, size)
			}
		}
	}
}
