package bulk

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Supply takes chunks of a blob that came by no link to a relay. It reports false if they are forged or leave a gap, or
// if the blob is not being fetched.
func (x *Downloader) Supply(b wire.Blob, f *wire.Chunks) bool {
	d := x.downloads[b]
	if d == nil || len(f.Data) == 0 || x.env.Store.Failing() != nil {
		return false
	}
	fresh, ok := d.Add(f)
	if fresh == 0 {
		return ok
	}
	x.line.fix(d)
	d.flights = slices.DeleteFunc(d.flights, func(granted flight) bool { return granted.end <= d.Have })
	if d.Whole() {
		x.Stop(b)
	}
	x.hooks.Moved(b)
	x.pump()
	return true
}

// Lacks is the first chunk that has yet to come of a blob, if that is being fetched.
func (x *Downloader) Lacks(b wire.Blob) (from int, fetching bool) {
	d := x.downloads[b]
	if d == nil {
		return 0, false
	}
	return d.Have, true
}
