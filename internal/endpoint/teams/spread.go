package teams

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/team"
)

// The manager sends each list to every member. The rest is for a member that was restored or replaced,
// or whose manager's phone was lost halfway. Each post says which list its sender holds. A member that
// is behind says which it holds, and gets the newer one. No list is sent unasked, since a thousand
// members would otherwise each send it to one stale poster.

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
	mostInvitations           = 256
	mostTeamsOfOne            = 64 // that have not ended
	mostEndedOfOne            = 256
	mostCheckedOfOne          = 8 // besides the lists that were asked for
)

type spreading struct {
	said     *recent.Map[saying, pace.Ration]
	supplied pace.Ration
	nextAsk  host.Alarm
	awaited  map[team.ID]time.Duration // until when an answer is waited for
	checking map[string]int            // by sender, the lists that wait for news of their signer
}

func newSpreading() spreading {
	return spreading{said: recent.New[saying, pace.Ration](4096), awaited: make(map[team.ID]time.Duration), checking: make(map[string]int)}
}

type saying struct {
	to       string
	ref      team.Ref
	withList bool
}

// TakePost follows a post that enters the inbox, and reports whether its sender is unlisted.
func (s *Set) TakePost(from string, ref team.Ref) (unlisted bool) {
	h := s.get(ref.ID)
	switch {
	case s.behind(h, ref.Stamp):
		s.want(ref, from, s.askDelay(ref, from))
	case !h.has(from):
		s.dismiss(h, from, ref.Stamp)
	case !h.ref.Stamp.After(ref.Stamp):
	case s.mayHint(h.list, from) && s.maySay(saying{to: from, ref: h.ref}):
		s.tell([]string{from}, h.ref, nil)
	}
	return from != ref.Manager && !h.has(from)
}

// mayHint picks a few members to tell a poster that its list is old: the manager, those who follow the
// poster in the list, and as many again by chance, in case all of those are away.
func (s *Set) mayHint(list *team.List, poster string) bool {
	everyone := list.Others("")
	distance := (slices.Index(everyone, s.self()) - slices.Index(everyone, poster) + len(everyone)) % len(everyone)
	return list.Manager == s.self() || distance <= hinters || s.env.Chance.Uint64N(uint64(len(everyone))) < hinters
}

// TakeNews takes a list, or hears which one a member holds.
func (s *Set) TakeNews(from string, ref team.Ref, packed []byte) {
	h := s.get(ref.ID)
	switch {
	case len(packed) > 0:
		s.takeList(from, packed)
	case s.behind(h, ref.Stamp):
		if h.state != report.UnknownTeam || ref.Manager == s.self() {
			s.want(ref, from, 0)
		}
	case !h.has(from):
		s.dismiss(h, from, ref.Stamp)
	case h.ref.Stamp.After(ref.Stamp) && !h.unsure: // or two restored members would confirm each other
		s.supply(h, from)
	}
}

// dismiss is the manager's answer to someone who was removed, and has missed or forgotten that.
func (s *Set) dismiss(h *held, name string, theirs team.Stamp) {
	ours := h.ref.Manager == s.self() && (h.state == report.Accepted || h.state == report.Removed)
	if ours && !h.has(name) && h.ref.Stamp.After(theirs) && s.maySay(saying{name, h.ref, true}) {
		s.sayFarewell(h.ref, []string{name})
	}
}

func (s *Set) supply(h *held, to string) {
	share := mostSupplied / len(h.packed)
	if !s.maySay(saying{to, h.ref, true}) || !s.supplied.Take(s.env.Now(), period/time.Duration(share), share) {
		return
	}
	if s.signAgain(h) {
		return
	}
	list := *h.list
	list.Card = cmp.Or(s.renewedCard(h.list), list.Card)
	s.tell([]string{to}, h.ref, list.Bytes())
}

func (s *Set) maySay(what saying) bool {
	ration, _ := s.said.Get(what)
	may := ration.Take(s.env.Now(), period/mostRepeats, mostRepeats)
	s.said.Put(what, ration)
	return may
}
