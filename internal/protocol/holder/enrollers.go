package holder

import (
	"errors"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func listed(r *roster.Roster) []roster.Key { return slices.Concat(r.Enrollers, r.RetiredEnrollers) }

func lists(r *roster.Roster, key roster.Key) bool {
	return slices.Contains(r.Enrollers, key) || slices.Contains(r.RetiredEnrollers, key)
}

// Disowns reports whether next shares no enroller with last. Every record is then void at once.
func Disowns(last, next *roster.Roster) bool {
	return !slices.ContainsFunc(listed(last), func(key roster.Key) bool { return lists(next, key) })
}

// Unlisted returns the enrollers of one roster that another does not list.
func Unlisted(of, in *roster.Roster) []roster.Key {
	return slices.DeleteFunc(listed(of), func(key roster.Key) bool { return lists(in, key) })
}

// Leaving lists the enrollers that next leaves out while it keeps others. Their ends would stop
// counting, and a card of those others that they had ended would work again. So only a retired
// one may be dropped, and only once its records are carried. An active one may not: it can be
// signing still.
func Leaving(last, next *roster.Roster) (active, retired []roster.Key) {
	if Disowns(last, next) {
		return nil, nil
	}
	stays := func(key roster.Key) bool { return lists(next, key) }
	return slices.DeleteFunc(slices.Clone(last.Enrollers), stays), slices.DeleteFunc(slices.Clone(last.RetiredEnrollers), stays)
}

// A History is the rosters that first listed each enroller, by which void records are checked.
// The zero value is empty.
type History struct {
	bundles []*roster.Bundle
	keys    map[roster.Key]bool
}

// perGeneration bounds what the thief of a replaced root can add, and leaves room for the others.
const perGeneration = wire.MaxPastRosters / 8

// Add takes a verified roster of the network, and reports whether it lists a new enroller and
// so was kept.
func (h *History) Add(b *roster.Bundle) bool {
	generation, siblings := b.Roster.Version/roster.Window, 0
	for _, kept := range h.bundles {
		if kept.Roster.Version/roster.Window == generation {
			siblings++
		}
	}
	isNew := func(key roster.Key) bool { return !h.keys[key] }
	full := siblings >= perGeneration && !h.disputes(b.Roster) || len(h.bundles) == wire.MaxPastRosters
	if full || !slices.ContainsFunc(listed(b.Roster), isNew) {
		return false
	}
	if h.keys == nil {
		h.keys = make(map[roster.Key]bool)
	}
	for _, key := range listed(b.Roster) {
		h.keys[key] = true
	}
	h.bundles = append(h.bundles, b)
	return true
}

// disputes reports whether a roster has a new key that starts as a known one does.
func (h *History) disputes(r *roster.Roster) bool {
	for known := range h.keys {
		if slices.ContainsFunc(listed(r), func(key roster.Key) bool { return !h.keys[key] && [4]byte(key[:]) == [4]byte(known[:]) }) {
			return true
		}
	}
	return false
}

// ParsePast verifies that data is a roster that came before the one held.
func ParsePast(data []byte, held *roster.Bundle) (*roster.Bundle, error) {
	if _, err := held.Advance(data); !errors.Is(err, roster.ErrStale) {
		return nil, errors.New("it is no earlier roster of this network")
	}
	return roster.Parse(data)
}

// Past lists the rosters that have an enroller that r lacks.
func (h *History) Past(r *roster.Roster) []*roster.Bundle {
	former := func(key roster.Key) bool { return !lists(r, key) }
	return slices.DeleteFunc(slices.Clone(h.bundles), func(b *roster.Bundle) bool { return !slices.ContainsFunc(listed(b.Roster), former) })
}

// Disputed lists the starts that two enrollers' keys have had. The thief of a root can list a key
// that starts as a true one does, and what it signed must never pass for the true one's.
func (h *History) Disputed() (starts [][4]byte) {
	met := make(map[[4]byte]bool)
	for key := range h.keys {
		start := [4]byte(key[:])
		if met[start] {
			starts = append(starts, start)
		}
		met[start] = true
	}
	return starts
}

// Widen returns r with every former enroller as a retired one. It serves to verify records, and
// never to judge them. A record names its signer by four bytes, and r's own enrollers come first.
func (h *History) Widen(r *roster.Roster) *roster.Roster {
	wide := *r
	wide.RetiredEnrollers = slices.Clone(r.RetiredEnrollers)
	for _, b := range h.bundles {
		for _, key := range listed(b.Roster) {
			if !lists(&wide, key) {
				wide.RetiredEnrollers = append(wide.RetiredEnrollers, key)
			}
		}
	}
	return &wide
}

// DroppedSince lists the enrollers that now leaves out, of those that an earlier roster or any after it had.
func (h *History) DroppedSince(earlier, now *roster.Roster) []roster.Key {
	gone := Unlisted(earlier, now)
	for _, b := range h.bundles {
		if earlier.Version < b.Roster.Version && b.Roster.Version < now.Version {
			gone = append(gone, Unlisted(b.Roster, now)...)
		}
	}
	return gone
}
