package links

import "testing"

// knockingAtHome returns a Set whose three paths have been asked for an answer, and have given none.
func knockingAtHome(t *testing.T) (r *rig, lead *Path) {
	r, lead, _, _ = atHome(t)
	r.Probe(lead)
	r.Run(3 * second)
	r.Expect(len(r.Dials) > 3 && len(r.ranked) == 3, "it has made %d dials, and kept %d paths", len(r.Dials), len(r.ranked))
	return r, lead
}

func TestKnockingEndsWithAnAnswerAndNotWithAnyFrame(t *testing.T) {
	for _, answers := range []bool{true, false} {
		r, lead := knockingAtHome(t)
		r.Heard(lead)
		if answers {
			r.welcome(lead, true)
		}
		before := len(r.Dials)
		r.Run(second)
		r.Expect((len(r.Dials) == before) == answers, "if answering is %v, %d more knocks follow", answers, len(r.Dials)-before)
	}
}

func TestANewPathTakesTheLeadFromOneThatOnlyReceives(t *testing.T) {
	r, lead := knockingAtHome(t)
	for r.last().Key == lead.relay.Key {
		r.Run(100 * milli)
	}
	knock := r.last()
	r.connect(knock)
	r.Heard(lead)
	r.Run(100 * milli)
	fresh := r.Find(knock)
	r.Opened(fresh)
	r.welcome(fresh, true)
	r.Expect(r.Lead() == fresh && !lead.closed, "the new path leads: %v; the old one is closed: %v", r.Lead() == fresh, lead.closed)
}

// A knock that connected afterwards could be to a relay that has just been burned (P3).
func TestANewRosterEndsEveryKnock(t *testing.T) {
	r, _ := knockingAtHome(t)
	knock := r.last()
	r.FollowRoster()
	r.Expect(knock.Closed && !*r.connect(knock), "it goes on")
}
