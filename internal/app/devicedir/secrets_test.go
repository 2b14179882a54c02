package devicedir_test

import (
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAPhoneThatLosesItsStoreStillOpensItsSavedMail(t *testing.T) {
	t.Parallel()
	w, ctx := startWiretap(t, false), dt.Context(t)
	w.greet()
	w.awaitGrants()
	amina, bilal := w.phones["amina"], w.phones["bilal"]
	dt.Check(bilal.Close())
	sent := dt.Must(amina.Send(ctx, "bilal", []byte("Leave at six"), ""))
	dt.Must(amina.Wait(ctx, sent.Pos, device.Saved))
	dt.Check(amina.Close())

	pass := &card.Pass{Card: bilal.card, Bundle: dt.Must(bilal.folder.Outline()).Roster}
	dt.Check(os.Remove(filepath.Join(bilal.folder.Dir, "mail.db")))
	dt.Check(bilal.folder.Join(pass))
	if m := dt.Next(t, dt.Open(t, bilal.folder.Dir, device.Options{}), 0); m.ID != sent.ID {
		t.Errorf("it has %+v", m)
	}
}
