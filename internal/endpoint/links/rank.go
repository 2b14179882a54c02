package links

import (
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
)

// The lead is the relay with the best recent answers. Uploads go through it, and it pushes the mail.
//
// A relay earns a penalty when another answers what it was asked first. A mere timeout earns none,
// since the fault may lie beyond it. A relay moves behind another once its penalty is clearly the
// higher. So one miss moves the lead away from a relay that has failed. But if all are overloaded,
// and so all miss, each move takes twice as many misses as the last.

type standing struct {
	penalty     float64 // in misses, as of judgedAt
	judgedAt    time.Duration
	overtaken   host.Alarm    // set while it owes an answer that another relay has given
	overtakenAt time.Duration // when that was given, or zero
}

func (s *standing) penaltyAt(now time.Duration) float64 {
	return s.penalty * math.Exp2(-float64(now-s.judgedAt)/float64(timers.PenaltyHalfLife))
}

func (s *standing) clearlyWorseThan(other *standing, now time.Duration) bool {
	return s.penaltyAt(now) > 2*other.penaltyAt(now)+0.75
}

// Answered notes that a relay was the first to answer.
func (l *Set) Answered(p *Path) {
	p.Earned()
	p.penalty *= 3.0 / 4
	p.caughtUp()
	if d := p.detour; d != nil && !p.closed {
		l.detours.answered(d)
	}
}

// Repeated notes that a relay has answered what another had answered already. If it was asked first
// and is much later, it works, and the link has lost a packet.
func (l *Set) Repeated(p *Path) {
	if p.overtakenAt != 0 && l.env.Now()-p.overtakenAt >= l.budget.RoundTrip()/2 {
		l.budget.NoteLoss()
		l.preferences.tellBelow(1.0 / 2)
	}
	p.caughtUp()
}

func (s *standing) caughtUp() {
	s.overtakenAt = 0
	s.overtaken.Stop()
}

// Overtaken notes that a copy was answered before the original, which went through p. That is half
// a miss, since a lost packet can cause it. The other half follows if p's own answer does not.
func (l *Set) Overtaken(p *Path) {
	if l.budget.CopyDelay() > l.budget.RetryTimeout()*3/4 { // the copy left only once the original was late
		l.Missed(p)
		return
	}
	if !p.closed && !p.overtaken.IsSet() {
		p.overtakenAt = l.env.Now()
		l.env.After(&p.overtaken, 2*l.budget.RetryTimeout()+timers.LostPacket, func() { l.penalise(p, 0.5) })
	}
	l.penalise(p, 0.5)
}

// Missed notes that p was late with something that another relay then answered.
func (l *Set) Missed(p *Path) { l.penalise(p, 1) }

// Pushed notes that p was the first to deliver a letter. Copied says whether it is small
// enough for a standby to push unasked. Otherwise a standby pushes it only once it is late.
func (l *Set) Pushed(p *Path, copied bool) {
	l.Answered(p)
	if !copied {
		l.budget.NoteBulk()
	}
	switch lead := l.mailLead(); {
	case p == lead && copied:
		l.budget.NoteFirstWay()
	case p == lead || !p.AtHome() || p.closed:
	case l.env.Now() < l.budget.HeldUntil():
		// A standby waits long in an overload, so the lead has fallen far behind its cellmates, or this one is a liar.
		// It gets only the mail. If it had the uploads too, the overload would excuse it for sitting on them.
		l.preferences.substitute = p
		l.TellPreference()
	case copied && (p.prefer.Rank == 1 || p.prefer.CopyDelay > 0):
		l.Overtaken(lead)
	default:
		l.Missed(lead)
	}
}

// Landed judges a relay by an upload that was answered through it. It counts as late if it took far
// longer than the quickest relay's round trip. The retry timeout and the rate can't judge that, since
// a relay that always answers just in time keeps making them worse.
func (l *Set) Landed(p *Path, f pace.Flight) {
	now := l.env.Now()
	if now > f.DueAt(timers.Sluggish+4*l.budget.RoundTrip(), 0, now) {
		l.Missed(p)
	} else {
		l.Answered(p)
	}
}

func (l *Set) penalise(p *Path, misses float64) {
	if !l.overload.excuses(p, l.env.Now()) {
		l.addPenalty(p, misses)
	}
}

func (l *Set) addPenalty(p *Path, misses float64) {
	now := l.env.Now()
	if p.closed {
		return
	}
	p.penalty, p.judgedAt = p.penaltyAt(now)+misses, now
	l.Probe(p)
	if p.detour != nil && p.clearlyWorseThan(&standing{}, now) {
		l.Close(p)
	}
	better := func(other *Path) bool { return other.Ready() && p.clearlyWorseThan(&other.standing, now) }
	successor := l.ranked.giveWay(p, better)
	if successor == nil {
		return
	}
	l.env.Log.Debug("turning to another relay", "from", p.relay.Name, "to", successor.relay.Name)
	l.TellPreference()
	l.hooks.Demoted(p)
}

// mailLead is the home relay that pushes mail, or nil.
func (l *Set) mailLead() *Path { return l.preferences.mailLead() }

// Another is the best of some paths besides one, or nil.
func Another(paths []*Path, besides *Path) *Path {
	return lists.Find(paths, func(p *Path) bool { return p != besides && p.Welcomed() })
}
