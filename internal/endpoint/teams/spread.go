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
	// See mayHint.
	hinters = 3

	// Bounds on what others can make a device store.
	mostWants, mostWantsOfOne = 256, 64
	mostNewsOfOne             = 8 << 20 // bytes that wait to be checked, counting newsOverhead for each message
	newsOverhead              = 16 << 10
)

type spreading struct {
	said     *recent.Map[saying, pace.Ration]
	supplied pace.Ration
	nextAsk  host.Alarm
	awaited  map[team.ID]time.Duration  // until when an answer is waited for
	checking map[string][]news          // by sender; the first waits for the relays' word on its signers, and the rest for their turn
	early    *recent.Map[team.ID, news] // farewells that came before any list
}

func newSpreading() spreading {
	return spreading{
		said: recent.New[saying, pace.Ration](4096), early: recent.New[team.ID, news](mostTeamsOfOne),
		awaited: make(map[team.ID]time.Duration), checking: make(map[string][]news),
	}
}

type saying struct {
	to       string
	ref      team.Ref
	withList bool
}

// TakePost follows a post that enters the inbox. It reports whether its sender is not on the list, and
// whether the team takes no posts from her. Such a post is shown as a message to this device alone.
func (s *Set) TakePost(from string, ref team.Ref) (unlisted, private bool) {
	h := s.get(ref.ID)
	s.compare(h, from, ref, s.askDelay(h, from))
	return !h.list.Has(from), h.list.Announcements && !h.list.Manages(from)
}

// compare follows word of which list a sender holds. Whichever of the two is behind will ask the other.
func (s *Set) compare(h *held, from string, theirs team.Ref, wait time.Duration) {
	if h.behind(theirs) {
		s.want(theirs, from, wait)
	} else {
		s.correct(h, from, theirs)
	}
}

// TakeNews takes changes to a team, or hears which list a member holds. One sender's news keeps its order.
func (s *Set) TakeNews(from string, senderEnded bool, ref team.Ref, packed []byte) {
	waiting := 0
	for _, n := range s.checking[from] {
		waiting += newsOverhead + len(n.packed)
	}
	if waiting < mostNewsOfOne {
		s.checking[from] = append(s.checking[from], news{from, senderEnded, ref, slices.Clone(packed)})
	}
	if waiting == 0 {
		s.takeNextNews(from)
	}
}

func (s *Set) takeNextNews(from string) {
	if len(s.checking[from]) == 0 {
		delete(s.checking, from)
		return
	}
	n := s.checking[from][0]
	done := func() {
		s.checking[from] = s.checking[from][1:]
		s.takeNextNews(from)
	}
	switch h := s.get(n.ref.ID); {
	case len(n.packed) > 0:
		s.takeChanges(n, done)
		return
	case h.behind(n.ref):
		if h.state != report.UnknownTeam || n.ref.Founder == s.self() {
			s.want(n.ref, from, 0)
		}
	case h.ref.Version > n.ref.Version || n.ref.Serial != 0:
		s.answer(h, from)
	}
	done()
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
	case h.ref.Version <= theirs.Version || !s.mayHint(h.list, from):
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
	return list.Manages(s.self()) || distance <= hinters || s.env.Chance.Uint64N(uint64(len(everyone))) < hinters
}

// answer gives a member the list. If this device is out, it gives the changes that show that, and so does
// a manager if the other is.
func (s *Set) answer(h *held, to string) {
	share := mostSupplied / max(len(h.packed), 1)
	// Two restored members would confirm each other's lists. And others take a manager's word, which she has not given to an invitation.
	vouches := !h.unsure && (h.state != report.Invited || !h.list.Manages(s.self()))
	switch {
	case h.packed == nil || (h.has(to) && !vouches) || !s.maySay(saying{to, h.ref, true}):
	case !h.hasFarewell() && !h.has(to):
		if h.list.Manages(s.self()) || h.list.Managers == nil {
			s.sayFarewell(h.list, to)
		}
	case s.supplied.Take(s.env.Now(), period/time.Duration(share), share):
		s.tell(h.ref, h.packed, to)
	}
}

func (s *Set) sayFarewell(list *team.List, name string) {
	changes := list.Farewell(name)
	if name == list.Founder { // her new phone would take herself for the only manager
		changes = append(list.AppointmentsBefore(name), changes...)
	}
	if changes != nil {
		s.tell(team.Ref{ID: list.ID}, team.Batch{Changes: changes}.Bytes(), name)
	}
}

// tell says which list this device holds, and may send changes too.
func (s *Set) tell(ref team.Ref, packed []byte, to ...string) {
	if len(to) > 0 {
		s.outbox.SendAutomatic(to, packed, label.TeamField(label.TeamNews, ref))
	}
}

func (s *Set) maySay(what saying) bool {
	ration, _ := s.said.Get(what)
	may := ration.Take(s.env.Now(), period/mostRepeats, mostRepeats)
	s.said.Put(what, ration)
	return may
}
