package bulk

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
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

// Feeding reports whether an owner is bringing an attachment at a fair pace, so that a second way over the same link
// would only double the bytes. An owner that doles it out soon stops counting.
func (x *Downloader) Feeding(b wire.Blob) bool {
	d := x.downloads[b]
	return d != nil && !d.urgent && d.source != nil && d.source.path.Ready() && x.env.Now() < d.fed
}

func (x *Downloader) feedingGrace() time.Duration {
	return dryWait + 2*x.links.Budget().RetryTimeout() + x.links.Budget().PartTime()
}

// noteFed takes a third of the link's rate for fair.
func (x *Downloader) noteFed(d *download, chunks int) {
	now := x.env.Now()
	d.fed = min(max(d.fed, now)+3*pace.Transfer(chunks*wire.ChunkSize, x.links.Budget().DownRate()), now+x.feedingGrace())
}
