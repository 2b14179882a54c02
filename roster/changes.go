package roster

import (
	"fmt"
	"slices"
	"strings"
)

// Changes lists, for people, how a roster differs from an earlier one, as a diff would mark it.
// It is empty for a renewal.
func (r *Roster) Changes(old *Roster) []string {
	before, after := old.facts(), r.facts()
	changes := slices.Concat(missing("- ", before, after), missing("+ ", after, before))
	if r.ClockEpoch != old.ClockEpoch {
		changes = append(changes, fmt.Sprintf("clock epoch %d: devices forget the dates of earlier rosters", r.ClockEpoch))
	}
	return changes
}

// SameMembers reports whether both rosters have the same mirrors, web addresses, enrollers, cells, seats and former spares.
func (r *Roster) SameMembers(other *Roster) bool { return slices.Equal(r.facts(), other.facts()) }

func missing(mark string, facts, from []string) (marked []string) {
	has := make(map[string]bool, len(from))
	for _, fact := range from {
		has[fact] = true
	}
	for _, fact := range facts {
		if !has[fact] {
			marked = append(marked, mark+fact)
		}
	}
	return marked
}

func (r *Roster) facts() (facts []string) {
	for _, mirror := range r.Mirrors {
		facts = append(facts, "mirror "+mirror)
	}
	for keyword, url := range r.Web.lines() {
		facts = append(facts, keyword+" "+url)
	}
	if r.InnerDoor != 0 {
		facts = append(facts, fmt.Sprintf("an inner door %d ports above each relay's", r.InnerDoor))
	}
	if r.LettersToMany {
		facts = append(facts, "letters to many go up once")
	}
	for _, key := range r.Enrollers {
		facts = append(facts, "enroller "+key.String())
	}
	for _, key := range r.RetiredEnrollers {
		facts = append(facts, "retired enroller "+key.String())
	}
	for _, cell := range r.Cells {
		facts = append(facts, "cell "+cell.Name)
		for _, relay := range cell.Relays {
			facts = append(facts, fmt.Sprintf("relay %s of cell %s at %s, key %s", relay.Name, cell.Name, strings.Join(relay.Addresses, " "), relay.Key))
		}
	}
	for _, start := range r.FormerSpares {
		facts = append(facts, "forgotten spare, whose key starts with the bytes "+start.String())
	}
	return facts
}

// Undoes lists, for people, the signs that the roster was not signed after the live one, but
// after an older one. The lineage tells that of any change. Keys tell it too, and say what is at stake.
func (r *Roster) Undoes(live *Roster) []string {
	found := slices.Concat(r.BringsBack(live), r.forgets(live))
	if r.ClockEpoch < live.ClockEpoch && r.Version/Window == live.Version/Window {
		found = append(found, fmt.Sprintf("the clock epoch would go back from %d to %d, so a wrong date would count again", live.ClockEpoch, r.ClockEpoch))
	}
	if follows, known := r.Follows(live); known && !follows && found == nil {
		found = append([]string{fmt.Sprintf("its signer never saw version %d", live.LastChange().Version)}, r.Changes(live)...)
	}
	return found
}

// BringsBack lists, for people, the keys that regain what an earlier roster says that they lost.
func (r *Roster) BringsBack(earlier *Roster) (found []string) {
	for _, cell := range r.Cells {
		for _, relay := range cell.Relays {
			if _, _, seated := earlier.Find(relay.Key); !seated && earlier.Unseated(relay.Key) {
				found = append(found, fmt.Sprintf("the burned relay %s would get a seat back in cell %s", relay.Name, cell.Name))
			}
		}
	}
	for _, key := range slices.Concat(r.Enrollers, r.RetiredEnrollers) {
		switch {
		case !earlier.HasEnroller(key) && slices.Contains(earlier.FormerEnrollers, key.Start()):
			found = append(found, fmt.Sprintf("the disowned enroller %s would come back", key))
		case slices.Contains(earlier.RetiredEnrollers, key) && slices.Contains(r.Enrollers, key):
			found = append(found, fmt.Sprintf("the retired enroller %s would be active again", key))
		}
	}
	return found
}

func (r *Roster) forgets(live *Roster) (found []string) {
	// A relay that left long ago may have had to make room among the former ones. The lineage tells if it did not.
	follows, known := r.Follows(live)
	crowded := len(r.FormerRelays) == MaxFormerRelays && len(r.Lineage) > 0 && (follows || !known)
	for _, cell := range live.Cells {
		var names []string
		for _, relay := range cell.Relays {
			if _, _, seated := r.Find(relay.Key); !seated && !r.Unseated(relay.Key) && !crowded {
				names = append(names, relay.Name)
			}
		}
		switch {
		case names == nil:
		case !slices.ContainsFunc(r.Cells, func(c Cell) bool { return c.Name == cell.Name }):
			found = append(found, fmt.Sprintf("cell %s would vanish, with the mail on %s", cell.Name, strings.Join(names, ", ")))
		default:
			found = append(found, fmt.Sprintf("%s would vanish from cell %s, and hand over no mail", strings.Join(names, ", "), cell.Name))
		}
	}
	for _, key := range slices.Concat(live.Enrollers, live.RetiredEnrollers) {
		if !r.HasEnroller(key) && !slices.Contains(r.FormerEnrollers, key.Start()) {
			found = append(found, fmt.Sprintf("enroller %s would vanish, and its cards would be void", key))
		}
	}
	// A full list of former keys may have had to make room.
	for _, gone := range live.Removed {
		if _, _, seated := r.Find(gone.Key); !seated && !r.Unseated(gone.Key) && len(r.FormerRelays) < MaxFormerRelays {
			found = append(found, fmt.Sprintf("the removed relay %s would be forgotten, with any mail that it still holds", gone.Name))
		}
	}
	for _, start := range live.FormerEnrollers {
		listed := slices.ContainsFunc(slices.Concat(r.Enrollers, r.RetiredEnrollers), func(key Key) bool { return key.Start() == start })
		if !listed && !slices.Contains(r.FormerEnrollers, start) && len(r.FormerEnrollers) < MaxFormerEnrollers {
			found = append(found, fmt.Sprintf("the former enroller whose key starts with the bytes %s would be forgotten", start))
		}
	}
	return found
}
