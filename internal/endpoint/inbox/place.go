package inbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A letter that follows a break cannot name the mail before it. Its place is proved only by two owners that have been
// handed all of the mailbox, and list nothing earlier. An owner that is still being handed it has said "not yet", and one that
// has ceased to expect the rest has said "unknown". Neither has said "none". A letter that is taken without that proof is marked.

// A count is how many owners have given each kind of list for a letter.
type count struct{ whole, notYet, unknown int }

func (in *Inbox) countLists(h *held) (c count) {
	for _, owner := range in.env.Home().Relays {
		switch list := h.replies[owner.Key].listing; {
		case list == nil:
		case !list.Incomplete:
			c.whole++
		case list.UnderWay:
			c.notYet++
		default:
			c.unknown++
		}
	}
	return c
}

// isPlaced reports whether a letter whose turn has come has that proof, or needs none.
func (in *Inbox) isPlaced(h *held) bool {
	if h.continues {
		first, _ := in.unbroken.Get(stretchOf(h.letter))
		return !first.unplaced
	}
	return !h.isAfterBreak() || h.turn != nil || (!h.overruled && in.countLists(h).whole >= 2)
}

// awaitsWholeLists reports whether the proof may yet come from owners whose lists were incomplete, and has those asked again.
// While two keep saying "not yet", one of them is honest and the move is under way. Only timers.LongestLag ends that wait.
func (in *Inbox) awaitsWholeLists(q *queue, h *held) bool {
	if c := in.countLists(h); !h.isAfterBreak() || c.whole >= 2 || c.unknown >= 2 || c.notYet+c.unknown == 0 {
		return false
	}
	now, keeps, underWay := in.env.Now(), max(time.Second, 2*in.links.Budget().RetryTimeout()), 0
	for _, r := range h.replies {
		if list := r.listing; list != nil && list.Incomplete {
			list.outdated = list.outdated || now >= list.at+keeps
			if list.UnderWay && now < list.at+2*keeps+timers.AwayAfter {
				underWay++
			}
		}
	}
	if underWay >= 2 {
		in.stopwatchOf(q).credit(timers.LongestHold)
	}
	return true
}
