package receive

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A store that went back can't tell new mail from what the lost store had taken. An owner that has yet
// to hear an ack offers that again, and so may a liar or a restored sender. So before the inbox takes
// anything more from a name, it asks all the owners for their last acks of that name's mail, and
// jumps to those.
//
// Meanwhile the name's frames wait in the order in which they came. Dropping them would let a
// thief's header overtake the saved mail that an owner has pushed before it.

// mostWaitingFrames is far more than three honest owners have in flight.
const mostWaitingFrames = 1024

// rewinds counts the times that the store went back, and makes the inquiries that follow.
type rewinds struct {
	env            *env.Env
	links          *links.Set
	restoredWithin func(time.Duration) bool
	resume         func(name string, acks []wire.Have) (remembered bool) // jumps to an owner's last acks

	count     uint64 // how often the store has gone back
	lately    bool   // it has found that in this run
	inquiries map[string]*inquiry
	frames    int                          // that wait, in all inquiries
	askedAt   map[roster.Key]time.Duration // by owner: the first question since its last answer
}

func (r *rewinds) Code(c *wire.Coder) { c.Uint(&r.count) }

// inquiring reports whether some name's mail waits for the owners' answers.
func (r *rewinds) inquiring() bool { return r.frames > 0 }

// An inquiry is the question about one name.
type inquiry struct {
	name     string
	waiting  []func()
	answered []roster.Key
	remember int // of those owners, how many have an ack of the name's mail
	alarm    host.Alarm
}

// A resumption is how far a name's mail has gone on since the store last went back.
type resumption struct {
	rewinds uint64 // the count that the rest is for
	asked   bool
	known   bool // whether mail is missing has been found out, or reported as unknown
}

func (r *resumption) Code(c *wire.Coder) { c.Uint(&r.rewinds); c.Flags(&r.asked, &r.known) }

func (r *rewinds) resumptionOf(name string) (resumed resumption) {
	if !record.Get(r.env.Store, record.Key(rows.ResumptionTable, name), &resumed) || resumed.rewinds != r.count {
		resumed = resumption{rewinds: r.count}
	}
	return resumed
}

func (r *rewinds) saveResumption(name string, resumed resumption) {
	record.Put(r.env.Store, record.Key(rows.ResumptionTable, name), &resumed)
}

// wentBack follows the news that another store has run under the device's key.
func (r *rewinds) wentBack() {
	r.count++
	r.lately = true
	record.Put(r.env.Store, []byte{rows.ResumptionTable}, r)
}

// afterInquiry calls take now, or once the owners have answered for the segment's sender.
func (r *rewinds) afterInquiry(seg *inSegment, take func()) (waits bool) {
	var q *inquiry
	if seg != nil {
		q = r.inquiryFor(seg.from)
	}
	if q == nil {
		take()
		return false
	}
	if r.frames < mostWaitingFrames {
		r.frames, q.waiting = r.frames+1, append(q.waiting, take)
	}
	return true
}

// inquiryFor starts an inquiry if need be. It returns nil if the name needs none.
func (r *rewinds) inquiryFor(name string) *inquiry {
	if r.count == 0 || r.resumptionOf(name).asked {
		return nil
	}
	q := r.inquiries[name]
	if q == nil {
		q = &inquiry{name: name}
		r.inquiries[name] = q
		r.inquire(q)
	}
	return q
}

// inquire asks the owners that have not answered, again and again.
func (r *rewinds) inquire(q *inquiry) {
	for _, owner := range r.env.Home().Relays {
		if _, asked := r.askedAt[owner.Key]; !asked && !slices.Contains(q.answered, owner.Key) {
			r.askedAt[owner.Key] = r.env.Now()
		}
	}
	for _, p := range r.links.Ranked() {
		if p.AtHome() && !slices.Contains(q.answered, p.Relay().Key) {
			p.Send(&wire.LastAcks{From: q.name})
		}
	}
	r.env.After(&q.alarm, max(timers.HoldPoll, r.links.Budget().RetryTimeout()), func() {
		if len(q.answered) == 0 {
			clear(r.askedAt) // the link may be to blame
		}
		if !r.links.Connected() {
			r.dropInquiry(q) // the owners push again on the next links
		} else if !r.reviewInquiry(q) {
			r.inquire(q)
		}
	})
}

func (r *rewinds) dropInquiry(q *inquiry) {
	q.alarm.Stop()
	delete(r.inquiries, q.name)
	r.frames -= len(q.waiting)
}

// takeAnswer takes an owner's answer.
func (r *rewinds) takeAnswer(p *links.Path, f *wire.LastAcks) {
	q, owner := r.inquiries[f.From], p.Relay().Key
	delete(r.askedAt, owner) // even a late answer earns it the next wait
	if q == nil || !p.AtHome() || slices.Contains(q.answered, owner) {
		return
	}
	p.Excuse(f)
	if r.resume(q.name, f.Acks) {
		q.remember++
	}
	q.answered = append(q.answered, owner)
	r.reviewInquiry(q)
}

// reviewInquiry ends an inquiry once each owner has answered, or has been silent for long. Soon after
// a restore an ack may still be at one owner alone. Later two will do, since one of them is honest. Silence
// ends it only if mail waits.
func (r *rewinds) reviewInquiry(q *inquiry) (ended bool) {
	owners := r.env.Home().Relays
	awaited := slices.ContainsFunc(owners[:], func(owner roster.Relay) bool {
		askedAt, silent := r.askedAt[owner.Key]
		return !slices.Contains(q.answered, owner.Key) && (len(q.waiting) == 0 || !silent || r.env.Now()-askedAt < timers.SecondWitness)
	})
	if awaited && (len(q.answered) < 2 || r.restoredWithin(timers.AcksSpread)) {
		return false
	}
	r.dropInquiry(q)
	resumed := r.resumptionOf(q.name)
	resumed.asked, resumed.known = true, resumed.known || q.remember >= 2
	r.saveResumption(q.name, resumed)
	for _, take := range q.waiting {
		take()
	}
	return true
}

// noteKnown notes that the device has now found out whether any of a name's mail is missing. It reports
// whether that is the first time since the store went back.
func (r *rewinds) noteKnown(name string) (first bool) {
	if r.count == 0 {
		return false
	}
	resumed := r.resumptionOf(name)
	if resumed.known {
		return false
	}
	resumed.known = true
	r.saveResumption(name, resumed)
	return true
}
