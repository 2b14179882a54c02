package links

import (
	"testing"
	"time"
)

// untilChecked lets the heartbeats fall due.
func (r *rig) untilChecked(p *Path, alive ...*Path) {
	for checks(p) == 0 {
		r.keep(100*milli, alive...)
	}
}

// closedAfter is how long a path lasts from now.
func (r *rig) closedAfter(p *Path, alive ...*Path) time.Duration {
	began := r.Now()
	for !p.closed && r.Now() < began+10*time.Minute {
		r.keep(100*milli, alive...)
	}
	return r.Now() - began
}

func TestASuspectPathIsCheckedLongBeforeItsHeartbeat(t *testing.T) {
	r, a, b, c := atHome(t)
	r.Probe(a)
	took := r.closedAfter(a, b, c)
	r.Expect(took > 6*second && took < 10*second, "it was closed after %v", took)
}

func TestOfPathsThatFallSilentTogetherOneIsReplacedAtFirst(t *testing.T) {
	r, a, b, c := atHome(t)
	r.Run(29 * second)
	r.Expect(len(r.ranked) == 2, "%d are left", len(r.ranked))
	r.Run(8 * second)
	r.Expect(a.closed && b.closed && c.closed, "some are kept")
}

func TestAPathIsNotBlamedForWhatDelaysTheOthersToo(t *testing.T) {
	for name, delay := range map[string]func(r *rig, other *Path){
		"a late heartbeat": func(r *rig, other *Path) {
			other.beatDue = r.Now()
			r.Run(second)
			r.Heard(other)
		},
		"a slow answer": func(r *rig, other *Path) {
			for _, p := range r.ranked {
				p.ask()
			}
			r.Run(1500 * milli)
			r.welcome(other, true)
		},
		"a queue": func(r *rig, _ *Path) { r.gauge.setRoundTrip(10 * second) },
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, c := atHome(t)
			r.untilChecked(a, b, c)
			delay(r, b)
			r.keep(2500*milli, b, c)
			r.Expect(!a.closed, "it was closed")
			r.Expect(r.closedAfter(a, b, c) < 20*second, "it was excused for good")
		})
	}
}

func TestAPathIsNotBlamedUntilAQueueHasDrained(t *testing.T) {
	r, a, b, c := atHome(t)
	r.untilChecked(a, b, c)
	r.gauge.setRoundTrip(20 * second)
	took := r.closedAfter(a, b, c)
	r.Expect(took > 20*second, "it was closed after %v", took)
}

func TestOnAThinLinkAnAnswerMayWaitBehindAnotherRelaysMail(t *testing.T) {
	r, a, b, c := atHome(t)
	r.thin()
	took := r.closedAfter(a, b, c)
	r.Expect(took > 50*second && took < 70*second, "it was closed after %v", took)
}

// P3.
func TestAGuestsFramesKeepNoSilentHomePathOpen(t *testing.T) {
	r, a, _, _ := atHome(t)
	guest := r.guest(r.Foreign()[0].Relays[0])
	r.thin()
	took := r.closedAfter(a, guest)
	r.Expect(took < 47*second, "it was closed after %v", took)
}

func TestChecksThatNoPathAnswersMeanASlowLinkUntilAllAreLost(t *testing.T) {
	r, a, b, c := atHome(t)
	r.gauge.retime()
	r.Run(3100 * milli)
	r.Expect(r.Queued(), "it goes on as on a quick link")
	r.Close(a, b, c)
	r.Expect(!r.budget.Measured() && !r.Queued(), "it looks for another way at a thin link's pace")
}

func TestALinkThatWasMeasuredThinStaysSoThroughABreak(t *testing.T) {
	r, a, b, c := atHome(t)
	r.thin()
	r.gauge.retime()
	r.Run(3100 * milli)
	r.Close(a, b, c)
	r.Expect(r.budget.Thin(), "it would flood the link when that returns")
}

func TestLateChecksOfRelaysThatStillSpeakMeanAQueue(t *testing.T) {
	for _, speak := range []bool{true, false} {
		r, a, b, _ := atHome(t)
		a.ask()
		b.ask()
		r.Run(second)
		if speak {
			r.keep(second, a, b)
		}
		r.Run(2100 * milli)
		r.Expect(r.Queued() == speak, "with relays that speak %v, it finds a queue %v", speak, r.Queued())
	}
}

func TestAPathThatOwesAnAnswerIsNoLongerTheQuickest(t *testing.T) {
	r, a, b, c := atHome(t)
	r.gauge.retime()
	r.Run(2 * second)
	r.welcome(a, true)
	r.Expect(r.budget.RoundTrip() == 2*second && r.budget.Thin(), "the round trip is %v", r.budget.RoundTrip())
	// The spacing of the answers gives the new link its first rate.
	r.Run(20 * milli)
	r.welcome(b, true)
	r.Expect(r.budget.Thin(), "it took a rate from part of the answers")
	r.Run(20 * milli)
	r.welcome(c, true)
	r.Expect(r.budget.Rate() > 3000 && r.budget.Rate() < 5000 && a.prefer.Rate == r.budget.Rate(), "the rate is %d", r.budget.Rate())
}

func TestAnswersThatWereAskedForApartAreAskedForAgainTogether(t *testing.T) {
	r, a, b, c := atHome(t)
	a.ask()
	r.Run(500 * milli)
	b.ask()
	c.ask()
	r.Run(1500 * milli)
	r.welcome(a, true)
	r.Run(500 * milli)
	r.welcome(b, true)
	r.welcome(c, true)
	r.Expect(r.budget.Thin(), "until it knows better, the rate is %d", r.budget.Rate())
	r.Run(2 * second)
	for _, p := range []*Path{a, b, c} {
		r.Run(20 * milli)
		r.welcome(p, true)
	}
	r.Expect(r.budget.Rate() > 3000 && r.budget.Rate() < 5000, "the rate is %d", r.budget.Rate())
	r.Expect(a.checkedAt == 0, "it goes on asking")
}

func TestOneAnswerAloneGivesNoRate(t *testing.T) {
	r, a, b, c := atHome(t)
	r.Close(b, c)
	r.gauge.retime()
	r.Run(2 * second)
	r.welcome(a, true)
	r.Expect(r.budget.ObserveTrain(166, 40*milli, true), "it counted as a first measure")
}

func TestDatagramsTimeOnlyALinkThatIsLostOrThin(t *testing.T) {
	r, a, b, c := atHome(t)
	r.ObserveDatagram(20 * second)
	r.Expect(!r.budget.Thin(), "one slow relay made a working link seem thin")
	r.thin()
	r.ObserveDatagram(20 * second)
	r.Expect(r.Queued(), "it missed a thin link's queue")
	r.Close(a, b, c)
	r.ObserveDatagram(60 * milli)
	r.Expect(!r.Queued() && r.budget.RoundTrip() == 60*milli, "it missed the only measure that it has")
}
