package bulk

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A download keeps its source until that is silent, slow or dry. Then it turns to another relay, or is parked.

// makeWay parks downloads for which the relays have no more chunks yet, while others wait for a place. So
// every blob is soon asked for. That matters to an owner whose quota is full: it lends room for a blob only
// once the recipient has asked.
func (x *Downloader) makeWay() {
	for len(x.running) > mostAtOnce {
		at := slices.IndexFunc(x.running[:mostAtOnce], (*download).dry)
		if at < 0 {
			return
		}
		d := x.running[at]
		x.park(d)
		x.env.After(&d.alarm, parkAfter*(dryWait+x.links.Budget().RetryTimeout()), func() {
			d.stale = true
			if d.stranded() {
				x.hooks.Lacking(d.Blob)
			}
		})
	}
}

func (x *Downloader) deadline(d *download) time.Duration {
	var extra time.Duration
	switch {
	case d.dry() && d.stall.probes == 0 && d.Have > 0: // its sender's pace is known
		extra = min(2*x.window.Gap(), dryWait)
	case d.dry():
		extra = dryWait
	}
	return d.stall.deadline(&x.window, d.flights, x.links.Budget().RetryTimeout(), extra)
}

func (x *Downloader) watch(d *download) {
	d.alarm.NoLater(x.env.Host, x.deadline(d), func() { x.expire(d) })
}

// expire asks another relay if the source has been silent for too long.
func (x *Downloader) expire(d *download) {
	switch {
	case len(d.flights) == 0:
	case x.env.Now() < x.deadline(d):
		x.watch(d)
	case d.postponed() > x.env.Now():
		d.flights = nil // the relays have turned the grant down
		x.pump()
	case d.stall.probes >= parkAfter && (d.dry() || x.env.Now()-d.stall.since > mostStallWait):
		x.park(d)
		d.stale = true
		x.pump()
	default:
		if !d.dry() {
			x.links.Probe(d.source.path)
		}
		d.stall.asked(x.probe(d), x.env.Now())
		x.watch(d)
	}
}

// probe asks the next relay besides the source how much it has, and returns its port, or nil.
func (x *Downloader) probe(d *download) *port {
	others := lists.Without(x.owners(), d.source.path)
	if len(others) == 0 {
		return nil
	}
	d.probed = after(others, d.probed)
	x.open(d, d.probed, 0)
	return d.portOn(d.probed)
}

func (x *Downloader) park(d *download) {
	d.Save()
	d.source, d.flights, d.parked = nil, nil, true
	x.withdraw(d)
	x.callUp()
	x.listen(d)
}

func (x *Downloader) unpark(d *download, source *port) {
	d.stale, d.parked = false, false
	d.alarm.Stop()
	x.withdraw(d)
	x.joinLine(d)
	x.turn(d, source)
}

// turn makes another relay the source. The old one is granted nothing more.
func (x *Downloader) turn(d *download, to *port) {
	if old := d.source; old != nil {
		old.path.Send(&wire.Fetch{Handle: old.handle, From: d.Have, Until: d.Have})
	}
	d.former, d.source, d.flights, d.audit.at, d.audit.chunks = d.source, to, nil, x.env.Now(), d.Have
}

// review leaves a source that is slow or dry for a relay that had more at the last review.
func (x *Downloader) review(d *download) {
	share := x.links.Budget().DownRate() / sharers(x.running, d)
	due, slow := d.audit.review(x.env.Now(), x.window.Timeout(x.links.Budget().RetryTimeout()), d.Have, share)
	if !due || !d.dry() && !slow {
		return
	}
	if other := d.portOn(d.probed); other != nil && other != d.source && other.answered && other.have > d.Have {
		d.audit.turns++
		x.turn(d, other)
		return
	}
	x.probe(d)
}
