package devicedir_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAnOldPageBesideADamagedIndexBringsBackNoDeletedMessage(t *testing.T) {
	t.Parallel()
	const pageSize, indexRoot = 4096, 3
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, amina := n.Folder("bilal"), n.Device("amina")
	bilal, store := dt.Open(t, dir, device.Options{}), filepath.Join(dir, "mail.db")
	for i := range 8 {
		text := fmt.Appendf(nil, "%900d", i)
		dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", text, "")).Pos, device.Delivered))
		dt.Must(bilal.Wait(ctx, dt.Must(bilal.Send(ctx, "amina", text, "")).Pos, device.Delivered))
	}
	sent := dt.Must(bilal.Outbox(0, 100))[2].Pos
	dt.Check(bilal.Close())
	earlier := dt.Must(os.ReadFile(store))
	bilal = dt.Open(t, dir, device.Options{Offline: true})
	dt.Check(errors.Join(bilal.Delete(ctx, 2), bilal.DeleteSent(ctx, sent), bilal.Close()))

	for at := 0; at < min(len(earlier), len(dt.Must(os.ReadFile(store)))); at += pageSize {
		clone, mixed := t.TempDir(), dt.Must(os.ReadFile(store))
		copyOver(dir, clone)
		copy(mixed[at:], earlier[at:][:pageSize])
		clear(mixed[indexRoot*pageSize:][:pageSize])
		dt.Check(os.WriteFile(filepath.Join(clone, "mail.db"), mixed, 0o600))
		d, err := open(hasty(clone, device.Secret{}))
		if errors.Is(err, sqlitekv.ErrRestart) {
			d, err = open(hasty(clone, device.Secret{}))
		}
		dt.Check(err)
		_, received := d.Incoming(2)
		_, written := d.Outgoing(sent)
		dt.Check(d.Close())
		if received == nil || written == nil {
			t.Errorf("with the page at byte %d put back, the two messages give %v and %v", at, received, written)
		}
	}
}
