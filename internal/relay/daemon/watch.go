package daemon

import (
	"cmp"
	"context"
	"strings"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/roster"
)

// With less room than this a relay refuses mail, unless its limits say otherwise.
const defaultReserve = 256 << 20

func (d *daemon) reserve() int64 { return cmp.Or(d.Limits.DiskReserve, defaultReserve) }

// watchFolder has the folder to itself while an instance serves. It runs beside the loop, since a disk may hang.
func (d *daemon) watchFolder(ctx context.Context, in *instance) {
	for live.Sleep(ctx, time.Second) {
		if err := d.folder.Check(); err != nil {
			in.host.Fail(err)
			return
		}
		d.findUnmerged()
		mayLackMail, matesHaveIt := true, false
		var held *roster.Bundle
		in.host.Do(func() {
			held = in.relay.Bundle()
			in.relay.AwaitMerge(d.unmerged.Load())
			mayLackMail = !in.relay.Status().LostStore.IsZero()
			matesHaveIt = in.relay.MatesAreSound()
		})
		d.folder.KeepAsStart(held)
		d.folder.Tidy(mayLackMail)
		if !mayLackMail || matesHaveIt { // or what was set aside may be the last copy of saved mail
			d.folder.MakeRoom(2 * d.reserve())
		}
	}
}

// findUnmerged keeps its last finding while the folder cannot be listed.
func (d *daemon) findUnmerged() {
	stores, err := d.folder.Unmerged()
	if err != nil {
		return
	}
	before := d.unmerged.Swap(len(stores) > 0)
	if len(stores) > 0 && !before {
		d.Log.Error("the folder has another store, which may hold saved mail: once it is all there, stop the relay and run driftwood-relay merge",
			"dir", d.Dir, "store", strings.Join(stores, ", "))
	}
}
