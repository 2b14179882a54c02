package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A twin is another running copy of this store. It may take any letter, so nothing that this copy finds out stays true
// while both run. Once there is no more sign of it, this store counts as having gone back, and looks for what it lacks.

// Twinned reports whether a twin may be taking mail now.
func (h *History) Twinned() bool { return h.twinSplit != 0 }

// isOnlyStore reports whether the stores that took this name's other mail count as lost. Two owners must have had the time to
// find a twin. One that was seen within the day may only be asleep.
func (h *History) isOnlyStore() bool {
	return len(h.greeted) >= 2 && (h.in.env.Now() >= h.greetedAt+timers.Vigil || !h.Restored()) && !h.Twinned() && !h.Copied()
}

// seeTwin follows each sign of a twin. A store that connects leaps past all that the owners show it, so the twin uses no
// old stretch of serials. Acks there are of stores that were lost long ago, whose gaps have been reported.
func (h *History) seeTwin() {
	if !h.Twinned() {
		h.twinSplit = max(h.in.serials.leaptTo, 1)
		h.in.serials.forgetUnused(h.in.now().Add(-timers.HistoryNotice))
		h.save()
	}
	h.twinUnseen.reset()
	h.awaitTwinsEnd()
}

// awaitTwinsEnd adds up the time since the last sign over a phone's wakes, which may all be short.
func (h *History) awaitTwinsEnd() {
	if h.twinUnseen.tick() < timers.TwinGone {
		h.in.env.After(&h.twinGone, timers.HoldLook, h.awaitTwinsEnd)
		return
	}
	h.twinUnseen.reset()
	h.outliveTwin()
}

// outliveTwin surveys each side of the split, since a snapshot uses this store's own serials. But an owner lists only the highest ack
// of each name, which may be this store's or a repeat. So each stretch that this store has left unused then has a survey of its own.
func (h *History) outliveTwin() {
	in, split := h.in, h.twinSplit
	in.serials.note(in.serials.last+1, in.now(), in.env.Chance)
	h.twinSplit = 0
	in.lost.then, in.lost.unused = wire.Leap{First: 1, Last: split}, slices.Clone(in.serials.unused)
	h.rollBack(fork{lost: wire.Leap{First: split + 1, Last: in.serials.last}}, false)
	h.announce()
}
