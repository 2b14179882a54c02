package ops

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/roster"
)

// Compare is a Review of the rosters that relays and mirrors have shown, with no cautions about
// relays. It does no I/O.
func Compare(next, own *roster.Bundle, shown []*roster.Bundle, now time.Time) (*Review, error) {
	return compare(newTracker(next), next, own, shown, now)
}

func compare(rosters *tracker, next, own *roster.Bundle, shown []*roster.Bundle, now time.Time) (*Review, error) {
	review := &Review{next: next, own: own, now: now}
	for _, b := range append(slices.Clip(shown), own) {
		if b == nil {
			continue
		}
		// Relays that did not answer may hold this, so it counts as theirs do.
		rosters.offer(b.Bytes())
		if b.Rank() < next.Rank() && (review.Live == nil || b.Rank() > review.Live.Rank()) {
			review.Live = b
		}
	}
	switch {
	case rosters.alarm() != nil:
		return nil, fmt.Errorf("%w\nIf the signer was restored from a backup, give it the live roster with 'driftwood-root catch-up', and sign again", rosters.alarm())
	case rosters.newest() != next:
		return nil, superseded(rosters.newest(), next)
	case review.Live == nil:
		return review, nil
	}
	live := review.Live.Roster
	review.Undone = next.Roster.Undoes(live)
	if next.Roster.Expires.Before(live.Expires) {
		review.Cautions = append(review.Cautions, fmt.Sprintf("it expires %s sooner than the live roster", Span(live.Expires.Sub(next.Roster.Expires))))
	}
	if _, known := next.Roster.Follows(live); !known {
		if changes := addressChanges(live, next.Roster); len(changes) > 0 {
			review.Cautions = append(review.Cautions, "it does not say whether its signer saw the live roster, so check that these are not old addresses: "+strings.Join(changes, ", "))
		}
	}
	return review, nil
}

// addressChanges lists the mirrors that a roster adds, and the relays that it moves. Only a lineage
// can tell those from what a restored signer brings back.
func addressChanges(live, next *roster.Roster) []string {
	changes := slices.DeleteFunc(slices.Clone(next.Mirrors), func(mirror string) bool { return slices.Contains(live.Mirrors, mirror) })
	for _, t := range seated(next) {
		if cell, seat, stays := live.Find(t.Key); stays && !slices.Equal(live.Cells[cell].Relays[seat].Addresses, t.Addresses) {
			changes = append(changes, t.Name+" at "+strings.Join(t.Addresses, " "))
		}
	}
	return changes
}

// Misdated is an error if the roster's signer had a wrong clock.
func (r *Review) Misdated(override bool) error {
	if override && r.Live != nil {
		return misdated(r.next, r.own, r.now) // a thief's dates show nothing
	}
	return misdated(r.next, r.Live, r.now)
}

// Missed returns the roster that the reviewed one would undo, because its signer never saw it, or nil.
// Override is the operator's word that the live roster is a thief's. Even so, none of her own
// changes is undone.
func (r *Review) Missed(override bool) *roster.Bundle {
	missesOwn := r.own != nil && r.own.Rank() < r.next.Rank() && len(r.next.Roster.Undoes(r.own.Roster)) > 0
	switch {
	case missesOwn && r.Live != nil:
		return r.own
	case override:
		return nil
	case len(r.Undone) > 0:
		return r.Live
	case missesOwn:
		return r.own // relays hold it already, as when a replacement was started with it
	}
	return nil
}

// Before returns the earlier roster whose enrollers the reviewed one may not simply drop, since their
// revocations would go with them. That is the live one or, if the operator calls that a thief's, her own
// last one. A folder that has missed a change still goes by a live one that the signer knew. It may be nil.
func (r *Review) Before(override bool) *roster.Bundle {
	if !override || r.Live == nil {
		return r.Live
	}
	if len(r.Undone) == 0 && (r.own == nil || r.own.Roster.LastChange() != r.Live.Roster.LastChange()) {
		return r.Live
	}
	return r.own
}

// Behind reports whether a roster may have been published between the operator's own and the reviewed one's last change.
func (r *Review) Behind() bool {
	if r.Live == nil || r.own != nil && r.own.Rank() >= r.Live.Rank() {
		return false
	}
	if r.own == nil {
		return true
	}
	lineage := r.next.Roster.Lineage
	_, known := r.next.Roster.Follows(r.own.Roster)
	return !known || slices.ContainsFunc(lineage[:len(lineage)-1], func(change roster.Change) bool {
		return r.own.Roster.Version < change.Version && change.Version <= r.Live.Roster.Version
	})
}

// Diverges reports whether the roster and the live one each have a change that the other lacks.
func (r *Review) Diverges() bool {
	return len(r.Undone) > 0 && !slices.Contains(r.Live.Roster.Lineage, r.next.Roster.LastChange())
}

// MayDropUnseen reports whether the roster may be the first to leave out an enroller, and neither the live one nor
// the operator's own can show that: the one is a thief's, and the other is behind.
func (r *Review) MayDropUnseen() bool {
	return r.Diverges() && r.Behind() && slices.ContainsFunc(r.next.Roster.FormerEnrollers, func(start roster.KeyStart) bool {
		return r.own == nil || !slices.Contains(r.own.Roster.FormerEnrollers, start)
	})
}
