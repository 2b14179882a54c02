package trust

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// search is what a device remembers of its search for a newer roster, so that a run of short lives adds up to one.
type search struct {
	unfinished bool
	at         time.Duration // the uptime at which the last whole search began, or zero
	completeAt time.Duration // the same for the oldest answer of the last complete one
}

func (s *search) Code(c *wire.Coder) {
	c.Flags(&s.unfinished)
	c.Count((*int64)(&s.at))
	if c.More() {
		c.Count((*int64)(&s.completeAt))
	}
	if c.More() {
		skipSilences(c)
	}
}

// skipSilences passes over a list that release 2.1.0 stored: how long it had waited for each relay and mirror.
func skipSilences(c *wire.Coder) {
	const mostSilent = 1 << 16
	var ids [][]byte
	wire.List(c, &ids, mostSilent, func(id *[]byte, c *wire.Coder) {
		c.Bytes(id)
		c.Count(new(int64))
	})
}

// voided is what is left after a reboot, or under a newer roster, which may name others to ask.
func (s search) voided() search { return search{unfinished: s.unfinished} }

// SearchUnfinished is what was last given to NoteUnfinished, in this run or an earlier one.
func (k *Keeper) SearchUnfinished() bool { return k.held.search.unfinished }

// NoteUnfinished stores whether some relay is overdue for a visit, for the next run to know.
func (k *Keeper) NoteUnfinished(unfinished bool) {
	if k.held.search.unfinished != unfinished {
		k.held.search.unfinished, k.dirty = unfinished, true
		k.persist()
	}
}

// NoteSearched records a whole search that began so long ago.
func (k *Keeper) NoteSearched(age time.Duration) {
	k.held.search.at = max(k.host.Clock().Uptime-age, 0)
}

// SearchedWithin reports whether such a search began no longer ago than span.
func (k *Keeper) SearchedWithin(span time.Duration) bool { return k.within(k.held.search.at, span) }

// NoteComplete records a search that waited for every relay and mirror, and whose oldest answer has that age.
func (k *Keeper) NoteComplete(age time.Duration) {
	k.NoteSearched(age)
	k.held.search.completeAt = k.held.search.at
}

// CompleteWithin reports whether the answers of such a search are no older than span.
func (k *Keeper) CompleteWithin(span time.Duration) bool {
	return k.within(k.held.search.completeAt, span)
}

func (k *Keeper) within(uptime, span time.Duration) bool {
	age := k.host.Clock().Uptime - uptime
	return uptime != 0 && age >= 0 && age < span
}
