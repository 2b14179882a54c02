package pace

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Turns shares a Window among streams, a letter each, so a photo holds up no other.
//
// A full window still takes small letters. An item that is found to have none is not looked at again for that, until it
// has had its turn or is added anew. So the work for one letter does not grow with the line.
type Turns[T any] struct {
	all     Line[*Turn[T]]
	passing Line[*Turn[T]] // those whose letters may be small
}

// A Turn is one item's place in at most one Turns. It must not be copied while the item waits.
type Turn[T any] struct {
	all, passing Place[*Turn[T]]
	item         T
}

// Add gives an item the last turn, unless it has one here. It must also follow whatever may have made the item's next letter small.
func (t *Turns[T]) Add(turn *Turn[T], item T) {
	turn.item = item
	t.all.Join(&turn.all, turn)
	t.passing.Join(&turn.passing, turn)
}

// Leave gives up the turn, if the item has one.
func (turn *Turn[T]) Leave() {
	turn.all.Leave()
	turn.passing.Leave()
}

// Waits reports whether the item has a turn.
func (turn *Turn[T]) Waits() bool { return turn.all.Waits() }

// Len counts the items that wait.
func (t *Turns[T]) Len() int { return t.all.Len() }

// First is the item that has waited longest, or the zero value if none waits.
func (t *Turns[T]) First() (item T) {
	if turn := t.all.First(); turn != nil {
		item = turn.item
	}
	return item
}

// Looks is how many more items may be looked at in vain, in this turn of the loop. Whoever has spent them all must come back in another.
type Looks int

// LooksATurn is what one turn of a loop may spend.
const LooksATurn Looks = 256

// Next finds the item whose letter is to go now, and gives it the last turn. Peek says whether an item has a letter, and whether that
// may pass a full window. An item with none leaves.
func (t *Turns[T]) Next(room Room, looks *Looks, peek func(T) (has, small bool)) (item T, found bool) {
	line := &t.all
	if room == SmallOnly {
		line = &t.passing
	}
	for ; room != NoRoom && line.Len() > 0 && *looks > 0; *looks-- {
		turn := line.First()
		switch has, small := peek(turn.item); {
		case *looks == 0: // the item has turns of its own, and has not been through them
			return item, false
		case line.First() != turn: // peek has given it a turn elsewhere
		case !has:
			turn.Leave()
		case !small && room == SmallOnly:
			turn.passing.Leave()
		default:
			turn.Leave()
			t.Add(turn, turn.item)
			return turn.item, true
		}
	}
	return item, false
}

// Room is what a window takes now.
type Room uint8

const (
	NoRoom Room = iota
	SmallOnly
	AnySize
)

// Room is NoRoom until HeldUntil, at which time the caller must ask again.
func (w *Window) Room(now time.Duration) Room {
	switch {
	case !w.openToSmall() || w.HeldUntil() > now:
		return NoRoom
	case w.Open() || w.owed >= wire.MaxPart:
		return AnySize
	}
	return SmallOnly
}

// Serve calls send, which launches a letter that has its turn, and any that share its frame. Enough small letters would
// keep the window full for good, so each part's worth that passes it lets another letter pass too.
func (w *Window) Serve(small bool, send func()) {
	open, before := w.Open(), w.flying
	send()
	if size := w.flying - before; !small {
		w.owed = max(w.owed-size, 0)
	} else if !open {
		w.owed = min(w.owed+size, wire.MaxPart)
	}
}
