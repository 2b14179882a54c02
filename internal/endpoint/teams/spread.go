package teams

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/team"
)

// A manager sends each change to every member. The rest is for a member that was restored or replaced, or
// whose manager's phone was lost halfway. Each post says which list its sender holds. Of two members that
// differ, the one with the lower version asks, and merges what it gets. If it then has more, the other asks.
// No list is sent unasked, since a thousand members would otherwise each send it to one stale poster.

const (
	// A member waits from one to three times this before it asks: the manager's copy is mostly on its way.
	askAfter = 30 * time.Second
	// A device says the same to the same member this many times at once, and as many in each period.
	mostRepeats = 3
	period      = time.Hour
	// It asks again after twice as long each time, up to this; and this soon if it can't send just now.
	longestAsk, askRetry = 6 * time.Hour, 5 * time.Second
	// A device supplies this many bytes of lists at once, and as many in each period. Those that it leaves
	// out ask again.
	mostSupplied = 4 << 20
	// A member needs an answer after each restore. So she gets a short list more often, within her share of that supply.
	mostAnswers, sharesOfSupply = 30, 16
	// See mayHint.
	hinters = 3

	// Bounds on what others can make a device store.
	mostWants, mostWantsOfOne = 256, 64
)

type spreading struct {
	said     *recent.Map[saying, pace.Ration]
	supplied pace.Ration
	nextAsk  host.Alarm
	awaited  map[team.ID]time.Duration // until when an answer is waited for
}

func newSpreading() spreading {
	return spreading{said: recent.New[saying, pace.Ration](4096), awaited: make(map[team.ID]time.Duration)}
}

type saying struct {
	to       string
	ref      team.Ref
	withList bool
	asks     bool
	returns  bool // an acceptance
}

// compare follows word of which list a sender holds. Whichever of the two is behind will ask the other.
func (s *Set) compare(h *held, from string, theirs team.Ref, wait time.Duration) {
	if h.behind(theirs) {
		s.want(theirs, from, wait)
	} else {
		s.correct(h, from, theirs)
	}
}

// behind reports whether it is for this device to ask for another's list. Any list that it has may be later
// than one of release 2.
func (h *held) behind(ref team.Ref) bool {
	if h.state == report.Left || h.hasFarewell() {
		return false
	}
	return ref.Version > h.ref.Version && (ref.Serial == 0 || h.ref.Version == 0)
}

func (h *held) hasFarewell() bool { return h.ref.Version == 0 && h.packed != nil }

// correct is for someone who has sent the whole team a post or a change, and may lack what this device has.
func (s *Set) correct(h *held, from string, theirs team.Ref) {
	switch {
	case h.hasFarewell(): // she has not heard of the removal, or else she answers with the list that undoes it
		s.answer(h, from)
	case team.IsCutVersion(theirs.Version) && h.ref.Version < theirs.Version: // her cut does not count here, and she would never ask
		s.answer(h, from)
	case h.ref.Version <= theirs.Version || !s.mayHint(h.list, from):
	case !h.has(from) && s.manages(h) && theirs.Serial == 0 && h.list.Farewell(from) == nil && h.list.LacksFarewell(from) == nil:
		// Only she has the change that added her. Her version is the lower, so no other rule would ask for it.
		if question := (team.Ref{ID: h.ref.ID}); s.maySay(saying{to: from, ref: question}) {
			s.tell(question, nil, from)
		}
	case !h.has(from):
		s.answer(h, from)
	case theirs.Serial == 0 && s.maySay(saying{to: from, ref: h.ref}):
		s.tell(h.ref, nil, from)
	}
}

// mayHint picks a few members to tell a poster that its list is old: the managers, those who follow the
// poster in the list, and as many again by chance, in case all of those are away.
func (s *Set) mayHint(list *team.List, poster string) bool {
	everyone := list.Others("")
	distance := (slices.Index(everyone, s.self()) - slices.Index(everyone, poster) + len(everyone)) % len(everyone)
	return list.Manages(s.device()) || distance <= hinters || s.env.Chance.Uint64N(uint64(len(everyone))) < hinters
}

// answer gives a member the list. If this device is out, it gives the changes that show that, and so does
// a manager if the other is.
func (s *Set) answer(h *held, to string) { s.answerQuestion(h, to, 0) }

// answerQuestion is answer for a question that may have a number.
func (s *Set) answerQuestion(h *held, to string, question uint64) {
	// A list ends nobody's doubt if only this device's user has accepted it, or if this device holds its own posts back for a removal.
	if h.forgetful || s.hasPressingNews(h) {
		question = mayBeOld
	}
	share := mostSupplied / max(len(h.packed), 1)
	// Two restored members would confirm each other's lists. And others take a manager's word, which she has not given to an invitation.
	// But one who has signed the last change herself needs nobody's word.
	byAnother := func(c *team.Change) bool { return c.Signer() != to || s.hasEndedKey(c) }
	vouches := !h.unsure && (h.state != report.Invited || !h.list.Manages(s.device()) || !slices.ContainsFunc(h.list.Heads(), byAnother))
	switch {
	case s.withholdsFrom(h, to):
	case h.packed == nil || (h.has(to) && !vouches) || !s.maySayOften(saying{to: to, ref: h.ref, withList: true}, min(max(share/sharesOfSupply, mostRepeats), mostAnswers)):
	case !h.hasFarewell() && !h.has(to):
		if removal := h.list.LacksFarewell(to); removal != nil && s.manages(h) && !h.unsure {
			h.missed.add(removal)
			s.repeatMissed(h)
		}
		if h.list.Manages(s.device()) || h.list.Managers == nil {
			s.sayFarewell(h.list, to, h.list.Credentials(to)...) // her list may be from before those appointments
		}
	case s.supplied.Take(s.env.Now(), period/time.Duration(share), share):
		s.tellNumbered(h.ref, h.packed, question, to)
	}
}

func (s *Set) sayFarewell(list *team.List, name string, credentials ...*team.Change) {
	if packed := farewell(list, name, credentials...); packed != nil {
		s.tell(team.Ref{ID: list.ID}, packed, name)
	}
}

func farewell(list *team.List, name string, credentials ...*team.Change) []byte {
	if name == list.Founder { // her new phone would take herself for the only manager
		credentials = append(list.AppointmentsBefore(name), credentials...)
	}
	return team.Batch{Changes: append(credentials, list.Farewell(name)...)}.Bytes()
}

// tell says which list this device holds, and may send changes too.
func (s *Set) tell(ref team.Ref, packed []byte, to ...string) { s.tellNumbered(ref, packed, 0, to...) }

// tellNumbered adds the number of a question, unless that is zero.
func (s *Set) tellNumbered(ref team.Ref, packed []byte, question uint64, to ...string) {
	fields := label.Fields{label.TeamField(label.TeamNews, ref)}
	if question != 0 {
		fields = append(fields, label.QuestionField(question))
	}
	if to = s.devices(to); len(to) > 0 && (packed == nil || !s.isFurther()) {
		s.outbox.SendAutomatic(to, packed, fields...)
	}
}

func (s *Set) maySay(what saying) bool { return s.maySayOften(what, mostRepeats) }

func (s *Set) maySayOften(what saying, times int) bool {
	ration, _ := s.said.Get(what)
	may := ration.Take(s.env.Now(), period/time.Duration(times), times)
	s.said.Put(what, ration)
	return may
}
