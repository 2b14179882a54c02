package trust

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// search is what a device remembers of its search for a newer roster, so that a run of short lives adds up to one.
type search struct {
	unfinished bool
	at         time.Duration // the uptime at which the last whole search began, or zero
	completeAt time.Duration // the same for the oldest answer of the last complete one

	silences map[string]time.Duration // never changed in place, since a save may be reading it
}

const mostSilent = 1 << 16

func (s *search) Code(c *wire.Coder) {
	c.Flags(&s.unfinished)
	c.Count((*int64)(&s.at))
	if c.More() {
		c.Count((*int64)(&s.completeAt))
	}
	if c.More() {
		s.codeSilences(c)
	}
}

func (s *search) codeSilences(c *wire.Coder) {
	ids, coded := slices.Sorted(maps.Keys(s.silences)), make(map[string]time.Duration)
	wire.List(c, &ids, mostSilent, func(id *string, c *wire.Coder) {
		name, silence := []byte(*id), s.silences[*id]
		c.Bytes(&name)
		c.Count((*int64)(&silence))
		coded[string(name)] = silence
	})
	s.silences = coded
}

// voided is what is left after a reboot, or under a newer roster, which may name others to ask.
func (s search) voided() search { return search{unfinished: s.unfinished, silences: s.silences} }

// Silences is what was last given to NoteSilences, in this run or an earlier one. The caller must not change it.
func (k *Keeper) Silences() map[string]time.Duration { return k.held.search.silences }

// NoteSilences stores how long searches have waited for each relay and mirror since its last answer. It keeps the map.
func (k *Keeper) NoteSilences(silences map[string]time.Duration) {
	if !maps.Equal(k.held.search.silences, silences) {
		k.held.search.silences, k.dirty = silences, true
		k.persist()
	}
}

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
