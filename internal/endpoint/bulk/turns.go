package bulk

import (
	"cmp"
	"container/heap"

	"tideline.example/driftwood/internal/protocol/lists"
)

// Any number of uploads may be wanted. They stand in line until they begin, and no more begin than a relay stages. So
// the work for one frame does not grow with the line.

type uploadTurns struct {
	running []*upload
	// A large body that must wait for room at the relays holds up no small attachment.
	bodies, files line[*upload]
	staged        []*upload // see stages.go
}

func (u *upload) left() int { return u.blob.Chunks() - u.next }

// compare puts bodies first, then the blob with the least left, and then the one that has waited longest.
func (u *upload) compare(other *upload) int {
	return cmp.Or(bodiesFirst(u.body, other.body), u.left()-other.left(), cmp.Compare(u.number, other.number))
}

func (x *Uploader) lineOf(u *upload) *line[*upload] {
	if u.body {
		return &x.bodies
	}
	return &x.files
}

func (x *Uploader) joinLine(u *upload) {
	x.joined++
	u.number, u.busy = x.joined, true
	heap.Push(x.lineOf(u), u)
}

// run makes an upload one of the running, unless it is.
func (x *Uploader) run(u *upload) {
	if x.lineOf(u).remove(u) || !u.busy {
		u.busy, x.running = true, append(x.running, u)
	}
}

func (x *Uploader) withdraw(u *upload) {
	if !x.lineOf(u).remove(u) {
		x.running = lists.Without(x.running, u)
	}
	u.busy = false
}

// mostUrgent is the upload that should send next, or nil.
func (x *Uploader) mostUrgent() (first *upload) {
	for _, u := range x.running {
		if until := u.postponed(); until > x.env.Now() {
			u.audit.at, u.audit.chunks = until, u.acked
			x.pause(until, x.Resume)
		} else if !u.resting && !u.draining() && (u.left() > 0 || u.entry == nil) && (first == nil || u.compare(first) < 0) {
			first = u
		}
	}
	for _, l := range []line[*upload]{x.bodies, x.files} {
		switch {
		case len(l) == 0 || first != nil && first.compare(l[0]) < 0:
		case x.stagedLoad().takes(l[0].blob):
			return l[0]
		default:
			x.pause(x.env.Now()+stagesReview, x.Resume)
		}
	}
	return first
}
