package desk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// ReadBackup returns what another desk's ledger says of each name. It needs no key, changes
// nothing and checks no signature: the operator vouches for the folder.
func ReadBackup(folder Folder, b *roster.Bundle) (map[string]holder.Backup, error) {
	backup := make(map[string]holder.Backup)
	return backup, inspect(folder, b, func(l *ledger) error {
		names := l.names(entryPrefix)
		l.expect(len(names))
		for _, name := range names {
			e := l.entry(name)
			vouched := holder.Backup{Holder: e.holder, Ended: e.ended, Records: e.tried(), Untried: e.untried(), Owing: e.note != nil, OwingWipe: e.note.wipes()}
			if u := vouched.Untried; u != nil && e.holder != nil && e.holder.Sig == u.Sig {
				// An earlier release vouched for it, and for what it ends, though it may never have been published.
				before := holder.Read(name, vouched.Records, b.Roster)
				vouched.Holder, vouched.Ended = nil, slices.DeleteFunc(e.ended, func(id wire.KeyID) bool { return !before.Gone(id) && !before.Void.Gone(id) })
			}
			for _, record := range e.records {
				if record.Terms().Wipe {
					vouched.Wiped = append(vouched.Wiped, holder.Ends(record)...)
				}
			}
			if e.note != nil {
				vouched.Ended = append(vouched.Ended, e.note.keys...)
			}
			if e.note != nil && e.note.wipe {
				vouched.Wiped = append(vouched.Wiped, e.note.keys...)
			}
			backup[name] = vouched
		}
		return nil
	})
}

// A Conflict is a name that Adopt left without a device, since void records that the backup lacks
// speak of it.
type Conflict struct {
	Name    string
	Backup  *card.Card // the backup's card, or nil
	Records []*card.Card
}

// Adopt signs again all that retired enrollers have signed. For names whose records are void, it
// signs what the backup and the operator's trust vouch for. It has an outcome for each name that
// it signed for, or that earlier commands left open. It leaves to Inherit the nameplates that a help button rests on.
func (d *Desk) Adopt(ctx context.Context, b *roster.Bundle, backup map[string]holder.Backup, trust holder.Trust) (outcomes []Outcome, conflicts []Conflict, err error) {
	if err := d.checkAccepted(b.Roster); err != nil {
		return nil, nil, err
	}
	c, unread, err := d.readAll(ctx, b, false)
	if err = cmp.Or(err, unread); err != nil {
		return nil, nil, err
	}
	for name, vouched := range backup {
		for _, record := range append(slices.Clip(vouched.Records), vouched.Untried) {
			if record != nil && record.Standing(c.roster) == card.Void && !c.met[record.Sig] {
				c.learned[name] = append(c.learned[name], record)
			}
		}
	}
	names := slices.AppendSeq(c.everyName(), maps.Keys(backup))
	slices.Sort(names)
	c.admit(slices.Compact(names))
	if err := c.resume(false); err != nil {
		return nil, nil, err
	}
	if err := c.unread(); err != nil {
		return nil, nil, err
	}

	var changed []string
	overruled := make(map[string]bool)
	err = c.transact(func(l *ledger) error {
		var wrong problems
		var drafts []*card.Card
		unseen := maps.Clone(trust.Holders)
		if unseen == nil {
			unseen = make(map[wire.KeyID]bool)
		}
		maps.Copy(unseen, trust.Senders)
		for _, name := range c.names {
			e := c.entries[name]
			n := e.read(c.roster)
			for _, id := range append(n.Keys(), n.Void.Keys()...) {
				delete(unseen, id)
			}
			a := n.Adopt(backup[name], trust, c.Now())
			if e.lacksProfile(c.roster) {
				a.Drafts = slices.DeleteFunc(a.Drafts, func(draft *card.Card) bool { return isPlateOf(n, draft) })
			}
			if a.Err != nil {
				wrong.add(name, a.Err)
			}
			if a.Doubts != nil {
				conflicts = append(conflicts, Conflict{Name: name, Backup: backup[name].Holder, Records: a.Doubts})
			}
			c.results[name].Card = a.Claim
			c.results[name].CutOff = n.Holder != nil && slices.ContainsFunc(a.Drafts, func(draft *card.Card) bool {
				return slices.Contains(holder.Ends(draft), n.Holder.KeyID())
			})
			if backup[name].Owing && len(e.records) > 0 {
				e.note = cmp.Or(e.note, &note{at: c.Now()}) // the drafts end the keys that the backup knew
				e.note.earlierWipe = e.note.earlierWipe || backup[name].OwingWipe
			}
			overruled[name] = a.Overruled
			if len(a.Drafts) > 0 || a.Overruled || e.open() || c.resumed[name] || c.partlyCarried(e) {
				changed = append(changed, name)
			}
			drafts = append(drafts, a.Drafts...)
		}
		for id := range unseen {
			wrong.add(card.FormatKeyID(id), fmt.Errorf("no record has this key: check it against the list that adopt prints"))
		}
		if wrong.count == 0 {
			c.signAll(drafts)
			for _, name := range changed {
				c.followNote(l, c.entries[name])
			}
		}
		return wrong.err()
	})
	if err != nil {
		return nil, nil, err
	}
	c.names = changed
	// A replaced phone's saved mail must be deliverable everywhere before its successor can send.
	c.spread(slices.DeleteFunc(slices.Clone(c.signed), func(record *card.Card) bool { return record.Revoked || record.Serial > 0 }))
	c.insists = true
	if err := c.finish(nil); err != nil {
		return nil, nil, err
	}
	for _, name := range changed {
		result, v := c.results[name], holder.Judge(c.entries[name].records, c.roster)
		switch {
		case result.Err != nil:
		case result.Card != nil && !v.Holds(result.Card.KeyID()):
			result.Err = fmt.Errorf("another desk gave out or revoked this name at the same moment: revoke it, or enrol the right device with --replace")
		case overruled[name] && v.Holder != nil:
			result.Err = fmt.Errorf("the backup has revoked or replaced the key %s, which was given the name since. If that device is lost, revoke it. If not, add --trust %[1]s", card.FormatKeyID(v.Holder.KeyID()))
		case c.entries[name].note != nil:
			result.Err = c.undecided(c.entries[name])
		}
	}
	c.doubtEnds()
	return c.outcomes(changed), conflicts, nil
}

// partlyCarried reports whether an owner that answered lacks a record of a name that has a
// retired enroller's. Until each has them all, that enroller cannot be dropped.
func (c *command) partlyCarried(e *entry) bool {
	records, cell := e.read(c.roster).Records(), c.roster.Home(e.name)
	retired := func(record *card.Card) bool { return record.Standing(c.roster) == card.Retired }
	return slices.ContainsFunc(records, retired) && c.last.showing(cell, records) != c.last.answered[cell]
}
