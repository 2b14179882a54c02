package desk

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A command may be cut off after any step. So before the next one decides anything for a name, it
// finishes or takes back what was left, and nothing is ever signed on top of a record that is in doubt.

// resume does that for c.names. A name whose work can't be finished is dropped from them, with the
// reason in its result. With withdrawing, an invitation's card that reached no relay is taken back.
func (c *command) resume(withdrawing bool) error {
	read, seen := c.names, c.last
	c.names = slices.DeleteFunc(slices.Clone(read), func(name string) bool {
		e := c.entries[name]
		return e == nil || !e.open() && !slices.ContainsFunc(e.records, c.unshown)
	})
	var err error
	if len(c.names) > 0 {
		err = c.transact(func(l *ledger) error {
			for _, name := range c.names {
				e, before := c.entries[name], len(c.signed)
				c.bequeath(e)
				c.reviewTrial(e, withdrawing)
				c.dropStale(e)
				c.endNotedKeys(e)
				c.yield(e)
				c.followNote(l, e)
				c.resumed[name] = c.resumed[name] || len(c.signed) > before || e.trial != nil || e.note != nil
			}
			return nil
		})
	}
	if err == nil {
		c.names = slices.DeleteFunc(c.names, func(name string) bool { return !c.resumed[name] })
		err = c.publish(nil)
	}
	c.names, c.last = slices.DeleteFunc(read, func(name string) bool { return c.results[name].Err != nil }), seen
	return err
}

func (c *command) unshown(record *card.Card) bool { return c.shownAtHome(record) == 0 }

// reviewTrial takes back a record that no owner has if the name has moved on, since it would now cut
// off whoever came after it. A card's own key is ended, in case a liar kept it.
func (c *command) reviewTrial(e *entry, withdrawing bool) {
	t := e.trial
	if t == nil {
		return
	}
	if t.record.Revoked && e.note == nil {
		e.owe(t.record, true) // an earlier release wrote no note beside it
	}
	if !c.unshown(t.record) {
		t.invited = false // it got there first, whatever has been withdrawn since
		return
	}
	without := holder.Judge(e.without(t.record), c.roster)
	if !movedOn(&without, t.record) && (!t.invited || without.Admits(t.made) && !withdrawing) {
		return
	}
	c.takeBack(e, t.record)
	if id := t.record.KeyID(); !t.record.Revoked && !without.Holds(id) {
		c.sign(e, holder.End(e.name, card.Terms{Ends: []wire.KeyID{id}, Signed: c.Now()})...)
	}
}

// movedOn takes a record that reached no relay, and reports whether the name's other records have overtaken
// it: by a serial as high, or by a key that it does not know of.
func movedOn(others *holder.View, record *card.Card) bool {
	known := append(holder.Ends(record), record.KeyID())
	isNew := func(id wire.KeyID) bool { return !others.Ended(id) && !slices.Contains(known, id) }
	return others.Serial >= record.Serial || slices.ContainsFunc(others.Keys(), isNew)
}

// dropStale takes back any record that no owner has, and that would cut off a device which its signer
// did not know. Earlier releases left such records without a trial, and so may relays that lost theirs.
// The keys that it does name stay ended.
func (c *command) dropStale(e *entry) {
	kept := slices.DeleteFunc(slices.Clone(e.records), c.unshown)
	for _, record := range slices.Backward(e.read(c.roster).Records()) {
		if !c.unshown(record) {
			continue
		}
		// The relays' holder may be one that an earlier record of the ledger has replaced.
		if v := holder.Judge(kept, c.roster); v.Holder == nil || !hitsAStranger(record, v.Holder) {
			kept = append(kept, record)
			continue
		}
		c.takeBack(e, record)
		if !record.Revoked {
			c.sign(e, holder.End(e.name, card.Terms{Ends: slices.DeleteFunc(holder.Ends(record), e.read(c.roster).Ended), Signed: c.Now()})...)
		}
	}
}

// hitsAStranger reports whether a record would take the name from a card that it does not know of. Two records
// of the first release name no keys, and the later one rightly wins.
func hitsAStranger(record, held *card.Card) bool {
	knew := record.KeyID() == held.KeyID() || slices.Contains(holder.Ends(record), held.KeyID())
	return record.Serial >= held.Serial && !knew && !(holder.Dated(record) && holder.Dated(held))
}

// takeBack forgets a record. What a revocation was to end is still owed.
func (c *command) takeBack(e *entry, record *card.Card) {
	e.records = e.without(record)
	if e.trial != nil && e.trial.record.Sig == record.Sig {
		e.trial = nil
	}
	if record.Revoked {
		c.endNotedKeys(e)
		e.owe(record, false)
	}
}

// yield ends the key of a card on trial that has met a rival, and reports whether it did. Two
// cards with one serial serve nobody, and the rival's desk may have handed out its pass.
func (c *command) yield(e *entry) bool {
	if e.untried() == nil {
		return false
	}
	t := e.trial
	v, id := holder.Judge(e.records, c.roster), t.record.KeyID()
	if v.Holds(id) && (!t.invited || v.Withdrawal <= t.made.Withdrawal) {
		return false
	}
	e.trial = nil
	c.sign(e, holder.End(e.name, card.Terms{Ends: []wire.KeyID{id}, Signed: c.Now()})...)
	return true
}
