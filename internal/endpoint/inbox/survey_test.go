package inbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

// A lister is an owner that answers the survey of stranded mail.
type lister struct {
	*relay
	senders     []wire.Sender
	silent, lag time.Duration // it answers nothing at first, and each later question after a while
	partial     bool
	answered    int
}

func invented(count int) (senders []wire.Sender) {
	for i := range count {
		senders = append(senders, wire.Sender{From: fmt.Sprintf("nobody%05d", i)})
	}
	return senders
}

// startReplacement has the owners say, after their welcomes, that the phone replaces another.
func startReplacement(t *testing.T, listers []lister) *rig {
	r := newRig(t)
	r.connect()
	for i, o := range r.owners() {
		listers[i].relay = o
		o.says(&wire.Shown{Replaces: true, Cleared: o.greeting().Leaps})
	}
	return r
}

func (r *rig) survey(d time.Duration, listers []lister) {
	for began := r.Now(); r.Now() < began+d; r.wait(100 * milli) {
		for i := range listers {
			l := &listers[i]
			for _, ask := range envtest.Sent[*wire.Senders](l.link)[l.answered:] {
				l.answered++
				if r.Now() < began+l.silent {
					continue
				}
				page := *ask
				rest := slices.DeleteFunc(slices.Clone(l.senders), func(s wire.Sender) bool { return s.From <= ask.After })
				page.Items, page.Partial = rest[:min(len(rest), wire.MaxSenders)], l.partial
				r.Host.After(l.lag, func() { r.in.Received(l.path, &page) })
			}
		}
	}
}

func TestALiarHidesNoStrandedMail(t *testing.T) {
	truth := []wire.Sender{{From: "bilal"}}
	for name, listers := range map[string][]lister{
		"nobody lies":      {{senders: truth}, {senders: truth}, {senders: truth}},
		"by a long list":   {{senders: invented(5000)}, {senders: truth, silent: 8 * time.Minute}, {senders: truth, silent: 8 * time.Minute}},
		"by an empty list": {{}, {senders: truth}, {senders: truth, silent: time.Minute}},
		"by being quicker": {{}, {senders: truth, lag: 5 * second}, {senders: truth, lag: 9 * second}},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplacement(t, listers)
			r.survey(timers.StrandedLook/2, listers)
			gaps := r.in.Gaps()
			r.Expect(len(gaps) == 1 && gaps[0].From == "bilal" && gaps[0].Unsure, "the gaps are %v", gaps)
		})
	}
}

func TestTwoOwnersThatAgreeEndTheSurveyForAnHour(t *testing.T) {
	listers := []lister{{senders: invented(5000)}, {}, {}}
	r := startReplacement(t, listers)
	r.survey(timers.StrandedLook-time.Minute, listers)
	asked := listers[0].answered + listers[1].answered + listers[2].answered
	r.Expect(asked <= 3 && len(r.in.Gaps()) == 0, "it asked %d times, and the gaps are %v", asked, r.in.Gaps())
	listers[1].senders, listers[2].senders = []wire.Sender{{From: "bilal"}}, []wire.Sender{{From: "bilal"}}
	r.survey(2*time.Minute, listers)
	r.Expect(len(r.in.Gaps()) == 1, "the gaps are %v", r.in.Gaps())
}

func TestLettersAfterBreaksDoNotPutOffTheNextLookAtAPartialList(t *testing.T) {
	listers := []lister{{partial: true}, {partial: true}, {}}
	r := startReplacement(t, listers)
	for _, name := range []string{"chen", "dara", "emeka", "farid", "gita", "hana"} {
		r.comes(r.writer(name).writes("after a restore", broken))
		r.survey(2*timers.AwayAfter, listers)
	}
	listers[0].senders, listers[1].senders = []wire.Sender{{From: "bilal"}}, []wire.Sender{{From: "bilal"}}
	r.survey(2*time.Minute, listers)
	r.Expect(slices.ContainsFunc(r.in.Gaps(), func(g report.Gap) bool { return g.From == "bilal" }), "the gaps are %v", r.in.Gaps())
}

func TestPartialListsOfStrandedMailAreSoonAskedForAgain(t *testing.T) {
	listers := []lister{{partial: true}, {partial: true}, {}}
	r := startReplacement(t, listers)
	r.survey(time.Minute, listers)
	listers[0].senders, listers[1].senders = []wire.Sender{{From: "bilal"}}, []wire.Sender{{From: "bilal"}}
	r.survey(2*time.Minute, listers)
	r.Expect(len(r.in.Gaps()) == 1, "the gaps are %v", r.in.Gaps())
}
