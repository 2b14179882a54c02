package ops

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/roster"
)

// A Review is what an operator should know before she publishes a roster. The signer is offline,
// so this is the first moment at which the roster meets the network that it would change.
type Review struct {
	// Live is the roster that it would replace. It is nil if none was found, or if the new one is
	// published already.
	Live     *roster.Bundle
	Already  bool     // two relays of a cell hold the new one
	Undone   []string // what would come back or vanish, because it was not signed after Live
	Cautions []string // what is allowed, but may cost mail
	// Unchecked is set if the network could not bear the roster out: too few showed the live one, or
	// the relays' clocks have not reached its date.
	Unchecked error
	// TooEarly is set if it is the first to allow letters to many, and some server may not know them, or if it seats one that does not.
	TooEarly error

	next, own *roster.Bundle
	now       time.Time
}

// Review compares a roster with the live one, and hands it to nobody. Own is the operator's last
// roster, or nil. With via, only those addresses are asked.
func (c Client) Review(ctx context.Context, next, own *roster.Bundle, via ...string) (*Review, error) {
	targets := viaTargets(via)
	if len(via) == 0 {
		targets = reviewTargets(next, own)
	}
	rosters := newTracker(next)
	reports, shown, silent, vouched := c.askForRosters(ctx, rosters, targets, own, len(via) > 0)
	asNext := newSurvey(next, reports, nil)
	review, err := compare(rosters, next, own, shown, asNext.Taken)
	switch {
	case err != nil:
		return nil, err
	case asNext.OtherNetwork() != nil:
		return nil, asNext.OtherNetwork()
	case asNext.witnessed(func(r RelayState) bool { return r.Current }):
		return &Review{Already: true, next: next, own: own, now: review.now}, nil
	case own != nil && own.Sum() == next.Sum():
		vouched = true // it was published from here before
	}
	holdsOne := func(r RelayState) bool { return r.Status.Version > 0 }
	cellsHeard := asNext.cellsWitnessing(holdsOne)
	vouched = vouched || cellsHeard > 0 || review.isFirst(asNext)
	if review.Live != nil && len(via) == 0 {
		asLive := newSurvey(review.Live, reports, nil)
		c.Memory.Reconcile(asLive)
		review.Cautions = slices.Concat(review.Cautions, absentNewcomers(review.Live.Roster, asNext), spentFaults(asLive, next.Roster), givenUp(asLive, next.Roster))
		cellsHeard = max(cellsHeard, asLive.cellsWitnessing(holdsOne))
		vouched = vouched || cellsHeard > 0
	}
	if !vouched {
		review.Unchecked = errors.New("no mirror, and no two relays of a cell, show which roster is live, so this one might undo it")
	} else if url := review.unheardMirror(silent, cellsHeard); url != "" {
		review.Unchecked = fmt.Errorf("%s shows no roster, and the relays that answer may be hiding that they were burned", url)
	} else if lead := asNext.DatedAhead(); lead > 0 {
		review.Unchecked = fmt.Errorf("roster %d is dated %s ahead of the relays' clocks", next.Roster.Version, Span(lead))
	}
	if review.Live != nil && !review.Live.Roster.LettersToMany && next.Roster.LettersToMany {
		review.TooEarly = asNext.tooEarlyForMany()
	} else if review.Live != nil && review.Live.Roster.LettersToMany {
		review.TooEarly = asNext.seatsTooOld(review.Live.Roster)
	}
	return review, nil
}

// unheardMirror names a silent mirror of the live roster, if only it could show that the relays are hiding a burn.
// A folder with a roster of its own goes by two cells instead, since a burned cell cannot hide that from another.
func (r *Review) unheardMirror(silent []string, cellsHeard int) string {
	if r.Live == nil || (r.own != nil && cellsHeard > 1) {
		return ""
	}
	for _, url := range webAddresses(r.Live) {
		if slices.Contains(silent, url) {
			return url
		}
	}
	return ""
}

// cellsWitnessing counts the cells in which two relays, and so an honest one, say something.
func (s *Survey) cellsWitnessing(says func(RelayState) bool) (cells int) {
	for cell := range s.Bundle.Roster.Cells {
		others := slices.DeleteFunc(slices.Clone(s.Seats(cell)), says)
		if len(s.Seats(cell))-len(others) >= quorum {
			cells++
		}
	}
	return cells
}

// isFirst reports whether the network has had no roster yet, so that there is nothing to undo.
func (r *Review) isFirst(asNext *Survey) bool {
	unused := r.Live == nil && len(r.next.Roster.Removed) == 0 && asNext.witnessed(func(relay RelayState) bool { return relay.Up })
	return r.next.Rank() == 1 || unused
}

// givenUp names the relays that are still waited for, and that the next roster lists no more.
func givenUp(asLive *Survey, next *roster.Roster) (cautions []string) {
	for _, gone := range droppedFrom(asLive.Bundle.Roster, next) {
		for _, relay := range asLive.RemovedRelays() {
			if relay.Key == gone.Key && relay.unsettled() != "" {
				cautions = append(cautions, fmt.Sprintf("it gives up the removed relay %s, which has not handed over its mail", relay.Title))
			}
		}
	}
	return cautions
}

// reviewTargets includes the relays of the operator's own roster, since a stale one may list
// none that still runs.
func reviewTargets(next, own *roster.Bundle) []target {
	targets := seatedAndRemoved(next.Roster)
	if own == nil {
		return targets
	}
	for _, t := range seated(own.Roster) {
		if !slices.ContainsFunc(targets, func(listed target) bool { return listed.Key == t.Key }) {
			targets = append(targets, target{Relay: t.Relay, cell: -1})
		}
	}
	return targets
}

// askForRosters returns what the relays say, and the older rosters that they and the mirrors hold.
// Vouched means that a mirror, or a relay that the operator chose, has some roster of the network.
// A burn must not wait for the dead: most relays are enough, with all that may be new. Every mirror
// is heard out, since the relays of a stale roster may all be seized.
func (c Client) askForRosters(ctx context.Context, rosters *tracker, targets []target, own *roster.Bundle, chosen bool) (reports map[roster.Key]report, shown []*roster.Bundle, silent []string, vouched bool) {
	next := rosters.newest()
	var mirrors []MirrorState
	var fetching sync.WaitGroup
	if !chosen {
		fetching.Go(func() { mirrors = c.Mirrors(ctx, next) })
	}
	answers, shown := make([]report, len(targets)), make([]*roster.Bundle, len(targets))
	enough := func(succeeded []target) bool {
		cells := len(next.Roster.Cells)
		asksAll := own != nil && !own.Roster.LettersToMany && next.Roster.LettersToMany
		return !asksAll && 2*len(succeeded) > 3*cells && cellsWithQuorum(succeeded) >= min(cells, 2) && newcomers(succeeded, own) == newcomers(targets, own)
	}
	errs := c.fanOut(ctx, targets, enough, func(ctx context.Context, i int) error {
		return c.visit(ctx, rosters, targets[i].Relay, false, func(s *session) (err error) {
			shown[i] = s.shown
			answers[i], err = s.report()
			return err
		})
	})
	reports = make(map[roster.Key]report)
	for i, t := range targets {
		answers[i].err = errs[i]
		reports[t.Key] = answers[i]
		vouched = vouched || chosen && errs[i] == nil && answers[i].status.Version > 0
	}
	fetching.Wait()
	for _, mirror := range mirrors {
		shown, vouched = append(shown, mirror.Serves), vouched || mirror.Serves != nil
		if mirror.Serves == nil {
			silent = append(silent, mirror.URL)
		}
	}
	return reports, shown, silent, vouched
}

func cellsWithQuorum(targets []target) (cells int) {
	relays := make(map[int]int)
	for _, t := range targets {
		relays[t.cell]++
		if t.cell >= 0 && relays[t.cell] == quorum {
			cells++
		}
	}
	return cells
}

// newcomers counts the seated targets that had no seat in the operator's own roster.
func newcomers(targets []target, own *roster.Bundle) (n int) {
	for _, t := range targets {
		known := false
		if own != nil {
			_, _, known = own.Roster.Find(t.Key)
		}
		if t.cell >= 0 && !known {
			n++
		}
	}
	return n
}

func absentNewcomers(live *roster.Roster, asNext *Survey) (cautions []string) {
	for _, relay := range asNext.Relays {
		if _, _, stays := live.Find(relay.Key); !stays && !relay.Removed && !relay.Up {
			cautions = append(cautions, fmt.Sprintf("the replacement %s does not answer with its key (%v), so cell %s is a relay short until it does", relay.Name, relay.Err, relay.Cell))
		}
	}
	return cautions
}

// spentFaults names the cells that lose a relay while they are held up by another.
func spentFaults(asLive *Survey, next *roster.Roster) (cautions []string) {
	for i, cell := range asLive.Cells {
		var leaving []roster.Key
		for _, relay := range asLive.Seats(i) {
			if _, _, stays := next.Find(relay.Key); !stays {
				leaving = append(leaving, relay.Key)
			}
		}
		cell.HeldUpBy = slices.DeleteFunc(slices.Clone(cell.HeldUpBy), func(h Holdup) bool {
			return slices.Contains(leaving, h.key) || asLive.waitsOnlyFor(h.key, leaving)
		})
		if len(leaving) > 0 && len(cell.HeldUpBy) > 0 {
			cautions = append(cautions, fmt.Sprintf("cell %s has spent its one fault already (%s), so keep each relay that it loses until that is called safe to destroy", cell.Name, cell.Holdups()))
		}
	}
	return cautions
}

// waitsOnlyFor reports whether a sound relay would be settled but for some others. Burning the
// relay that is down is the cure for that.
func (s *Survey) waitsOnlyFor(key roster.Key, others []roster.Key) bool {
	relay := s.Relays[slices.IndexFunc(s.Relays, func(r RelayState) bool { return r.Key == key })]
	if !relay.Current || !relay.Status.Ready || relay.lostStore() || relay.Status.Copied {
		return false
	}
	return !slices.ContainsFunc(relay.Status.WaitingFor, func(name string) bool { return !slices.Contains(others, s.Relay(name).Key) })
}

// OtherNetwork is an error if the relays that answer all follow another root, as when a drill's
// plan was copied from the live network.
func (s *Survey) OtherNetwork() error {
	foreign := slices.IndexFunc(s.Relays, func(r RelayState) bool { return errors.Is(r.Err, roster.ErrOtherNetwork) })
	if foreign < 0 || slices.ContainsFunc(s.Relays, func(r RelayState) bool { return r.Up }) {
		return nil
	}
	return fmt.Errorf("%w than its relays do: %s follows another root. A drill needs relays and an enroller of its own", roster.ErrOtherNetwork, s.Relays[foreign].Name)
}
