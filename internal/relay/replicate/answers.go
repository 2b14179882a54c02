package replicate

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A name's answers keep a restored or replaced phone from being sent its mail again. They go to the name's present
// owners behind the letters: on each link, under each roster, and whenever cellmates compare all their mail.
//
// A relay is not settled until two of their owners have them, of which it may be one. There may be millions, so it waits
// only briefly for the third.

// answerOffer is how far a peer has come with this relay's answers.
type answerOffer struct {
	due       occasion
	surveying bool
	copied    uint64 // the version under which the peer had them all
	overdue   uint64 // the version under which a cellmate has been waited for long enough
	patience  host.Alarm
}

// An occasion is a reason to offer the answers.
type occasion uint8

const (
	noOccasion occasion = iota
	routine
	newLinkOrRoster
)

// offerAnswers does so if it is due.
func (c *courier) offerAnswers() {
	a, version, link := &c.answers, c.node.Version(), c.peer.Contact()
	if a.due == noOccasion || a.surveying || c.peer.Version() != version {
		return
	}
	if c.toMate() && a.copied != version && !a.patience.IsSet() {
		a.patience.Set(c.node.Host, c.node.Host.Now()+timers.SettleWithoutAnswers, func() {
			a.overdue = version
			c.owner.checkSettled()
		})
	}
	isRoutine := a.due == routine
	a.due, a.surveying = noOccasion, true
	c.owner.answers.Survey(c.peer.Cell(), isRoutine, func(offer *wire.AnswerDigests) {
		a.surveying = false
		// Even an empty offer is news on a new link or roster; see HasAllAnswers.
		if len(offer.Shards) > 0 || !isRoutine {
			link.Send(offer)
		}
		if len(offer.Shards) == 0 && !isRoutine {
			c.owner.TakeCopied(c.peer, &wire.AnswersCopied{Version: version})
		}
		if c.round == nil {
			c.offerAnswers()
		}
	})
}

// TakeCopied hears that a peer has stored this relay's answers.
func (r *Replicator) TakeCopied(p *mesh.Peer, f *wire.AnswersCopied) {
	if c := r.couriers[p]; c != nil && f.Version == r.node.Version() {
		c.answers.copied = f.Version
		r.checkSettled()
	}
}

// followRosterWithAnswers works out which cells must have this relay's answers before it is settled. Until it knows, all must.
func (r *Replicator) followRosterWithAnswers() {
	r.answers.FollowRoster()
	r.hasAllAnswers, r.followed, r.rosterAt = false, r.node.Version(), r.node.Host.Now()
	for _, c := range r.couriers {
		c.answers.surveying = false
		c.answers.patience.Stop()
	}
	r.answerHeirs = make([]bool, len(r.node.Roster().Cells))
	for cell := range r.answerHeirs {
		r.answerHeirs[cell] = true
		r.answers.Survey(cell, false, func(offer *wire.AnswerDigests) {
			r.answerHeirs[cell] = len(offer.Shards) > 0
			r.checkSettled()
		})
	}
}

// lackingAnswers names the relays that keep this one from being settled, for want of its answers.
func (r *Replicator) lackingAnswers() (names []string) {
	version := r.node.Version()
	for _, c := range r.mates {
		if c.answers.copied != version && c.answers.overdue != version {
			names = append(names, c.peer.Name())
		}
	}
	for cell, isHeir := range r.answerHeirs {
		if !isHeir {
			continue
		}
		if lacking := r.copyingAnswersIn(cell); len(lacking) > 1 {
			names = append(names, lacking...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// AwaitsAnswers reports whether answers are likely to be on their way, so that it is too soon to say that one was never given.
// It waits only so long after a start or a roster.
func (r *Replicator) AwaitsAnswers(limit time.Duration) bool {
	return r.node.Host.Now() < r.rosterAt+limit && !r.HasAllAnswers()
}

// HasAllAnswers reports whether this relay has been given the answers that others took for its names, before it owned
// them or while it was down. Either cellmate may lie, so it needs both. A mailbox may have come from any other cell, so
// it needs two relays of each. Of a removed cell it is enough that they have handed over, since two owners then have them.
func (r *Replicator) HasAllAnswers() bool {
	if r.followed != r.node.Version() { // other parts take a roster first, and all that is known here is of the last one
		return false
	}
	if r.hasAllAnswers {
		return true
	}
	removed := make(map[string][]roster.Key)
	for _, old := range r.node.Roster().Removed {
		if old.Awaited {
			removed[old.Cell] = append(removed[old.Cell], old.Key)
		}
	}
	for _, relays := range removed {
		if !r.enoughHaveAnswered(relays, 1) {
			return false
		}
	}
	for _, cell := range r.node.Roster().Cells {
		var others []roster.Key
		for _, relay := range cell.Relays {
			if relay.Key != r.node.Key {
				others = append(others, relay.Key)
			}
		}
		if !r.enoughHaveAnswered(others, len(others)-2) {
			return false
		}
	}
	r.hasAllAnswers = true
	return true
}

// enoughHaveAnswered reports whether all but a spare few of some relays have given their answers. A lost store is one of
// those few, unless there is nobody else to wait for.
func (r *Replicator) enoughHaveAnswered(relays []roster.Key, spare int) bool {
	unheard, lost := 0, 0
	for _, relay := range relays {
		if !r.hasAllFrom(relay) {
			unheard++
		} else if r.takeover.said[relay].lost {
			lost++
		}
	}
	return unheard == 0 || unheard+lost <= spare
}

// hasAllFrom reports whether a relay of another cell has given this one all it has under this roster, or has been removed and has handed over.
func (r *Replicator) hasAllFrom(relay roster.Key) bool {
	if r.answers.HasCopied(relay) {
		return true
	}
	old := r.node.Removed(relay)
	return old != nil && r.hasHandedOver(*old)
}

func (r *Replicator) copyingAnswersIn(cell int) (names []string) {
	for _, p := range r.mesh.Cell(cell) {
		if c := r.couriers[p]; c != nil && c.answers.copied != r.node.Version() {
			names = append(names, p.Name())
		}
	}
	return names
}

// CopyingAnswers names the cellmates that have yet to copy this relay's answers.
func (r *Replicator) CopyingAnswers() []string {
	if !r.node.Seated() {
		return nil
	}
	return r.copyingAnswersIn(r.node.Cell())
}
