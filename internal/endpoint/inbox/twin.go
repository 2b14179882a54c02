package inbox

import (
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

// seeTwin follows each sign of a twin.
func (h *History) seeTwin() {
	if !h.Twinned() {
		h.twinSplit, h.twinFrom = max(h.in.serials.leaptTo, 1), 0
		if h.in.taken == 0 { // or this store's own acks lie between its leaps
			h.twinFrom = h.in.serials.leaptFrom
		}
		h.save()
	}
	h.in.env.After(&h.twinGone, timers.TwinGone, h.outliveTwin)
}

// outliveTwin surveys each side of the split by itself. An owner lists only the highest ack of each name, so this
// store's own would hide those of a twin that had started before it. On each side it looks behind the acks that this store cannot have given.
func (h *History) outliveTwin() {
	in, split := h.in, h.twinSplit
	h.twinSplit = 0
	unused := in.serials.last + 1
	in.serials.note(unused, in.now(), in.env.Chance)
	in.lost.then, in.lost.thenOthers = wire.Leap{First: 1, Last: split}, h.twinFrom
	h.rollBack(fork{lost: wire.Leap{First: split + 1, Last: in.serials.last}, others: unused}, false)
	h.announce()
}
