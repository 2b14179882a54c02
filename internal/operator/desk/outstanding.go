package desk

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// AdviceOnProfiles is for devices whose help button rests on an enroller that is not active.
const AdviceOnProfiles = "run driftwood-ops adopt --from that enroller's folder or, if you have no copy, sync or names, and then duty and directory"

// Outstanding says, in a sentence for each kind, what a desk's commands have left undone. It needs
// no key. A relay that was down copies a revocation from its cellmates by itself, and once all
// have shown it twice it is struck off here. The owners are still asked for it ever after, since
// they may have been replaced by relays that never had it.
func Outstanding(ctx context.Context, folder Folder, b *roster.Bundle, relays Relays) (warnings []string, err error) {
	var noted, unwiped, unpublished, ordered, lapsed []string
	owed, done := make(map[string][]*card.Card), make(map[string][]*card.Card)
	var staffed []post
	noteEnds := make(map[string][]*card.Card) // of the notes that leave no known device
	err = inspect(folder, b, func(l *ledger) error {
		ordered = slices.DeleteFunc(l.names(orderPrefix), func(name string) bool { return l.entry(name).note != nil })
		lapsed = slices.DeleteFunc(l.names(lapsedPrefix), func(name string) bool { return !l.entry(name).lacksProfile(b.Roster) })
		if warnings, staffed = l.unstaffed(); len(l.names(untoldPrefix)) > 0 {
			warnings = append(warnings, "some devices have NOT been told of their duty addresses or the directory: run driftwood-ops duty or directory again")
		}
		for _, name := range l.openOrEnded() {
			switch e := l.entry(name); {
			case len(e.unwiped(b.Roster)) > 0 && len(e.read(b.Roster).Live()) == 0 && e.trial == nil:
				unwiped = append(unwiped, name)
			case e.note != nil:
				noted = append(noted, name)
				if n := e.read(b.Roster); len(n.Live()) == 0 && len(onlyEnds(n.Records())) > 0 {
					noteEnds[name] = onlyEnds(n.Records())
				}
			case e.inherited != nil, e.trial != nil && e.trial.record.Standing(b.Roster) != card.Void:
				unpublished = append(unpublished, name)
			case e.open():
				owed[name] = e.read(b.Roster).Records()
			case slices.ContainsFunc(e.records, endsSomething):
				done[name] = onlyEnds(e.read(b.Roster).Records())
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	warnings = append(warnings, unstaffedElsewhere(ctx, b, relays, staffed)...)
	warn := func(names []string, format string) {
		if len(names) > 0 {
			warnings = append(warnings, fmt.Sprintf(format, Some(slices.Compact(slices.Sorted(slices.Values(names))))))
		}
	}
	shown := shownByTwoOwners(ctx, b, relays, noteEnds)
	noted = slices.DeleteFunc(noted, func(name string) bool { return slices.Contains(shown, name) })
	warn(shown, "revoking %s is NOT finished: the relays now refuse the devices that this desk knew of, but there may be another: run driftwood-ops republish")
	warn(noted, "%s could NOT be revoked: run driftwood-ops republish or, if this enroller is no longer active, driftwood-ops adopt --from this folder at one that is")
	warn(ordered, "revoking %s is NOT finished: there may be a further device or a duty device: run driftwood-ops republish")
	warn(lapsed, "the help button or the directory of %s rests on an enroller that is retired or gone: "+AdviceOnProfiles)
	warn(unwiped, "an order to wipe has NOT reached every device of %s: run driftwood-ops republish, which names the keys")
	warn(unpublished, "the revocation or new card of %s is NOT published: run driftwood-ops republish")
	lost, _ := probe(ctx, b, relays, done, atOwners)
	missing := make(map[string][]string)
	for range 2 {
		lacking, unknown := probe(ctx, b, relays, owed, endsEverywhere)
		for _, byRelay := range []map[string][]string{lacking, unknown} {
			for relay, names := range byRelay {
				missing[relay] = append(missing[relay], names...)
			}
		}
	}
	for _, cell := range b.Roster.Cells {
		for _, relay := range cell.Relays {
			warn(lost[relay.Name], relay.Name+" lacks the revocation or replacement of %s, and may serve an old device: run driftwood-ops republish")
			warn(missing[relay.Name], relay.Name+" has not confirmed the revocation or new card of %s, and may serve an old device until it has: bring it back or burn it, and if it is up, run driftwood-ops republish")
			for _, name := range missing[relay.Name] {
				delete(owed, name)
			}
		}
	}
	if len(owed) == 0 {
		return warnings, nil
	}
	return warnings, transact(folder, b, func(l *ledger) error {
		for name, records := range owed {
			if e := l.entry(name); len(e.read(b.Roster).Records()) == len(records) {
				e.unconfirmed = false
				if e.trial != nil && e.trial.record.Standing(b.Roster) == card.Void {
					e.trial = nil
				}
				l.putEntry(e)
			}
		}
		return nil
	})
}

// shownByTwoOwners lists the names of which two home relays show all of some records.
func shownByTwoOwners(ctx context.Context, b *roster.Bundle, relays Relays, records map[string][]*card.Card) (names []string) {
	if len(records) == 0 {
		return nil
	}
	lacking, unknown := probe(ctx, b, relays, records, atOwners)
	for name := range records {
		owners := 0
		for _, relay := range b.Roster.Cells[b.Roster.Home(name)].Relays {
			if !slices.Contains(lacking[relay.Name], name) && !slices.Contains(unknown[relay.Name], name) {
				owners++
			}
		}
		if owners >= 2 {
			names = append(names, name)
		}
	}
	return names
}

func onlyEnds(records []*card.Card) []*card.Card {
	return slices.DeleteFunc(slices.Clone(records), func(c *card.Card) bool { return !endsSomething(c) })
}

// Some lists the first few of many names.
func Some(names []string) string {
	const few = 10
	if len(names) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}

// A demand is what a probe wants of the relays.
type demand int

const (
	atOwners       demand = iota // an owner must show all of a name's records
	endsEverywhere               // and any other relay must show those that end a key
	onDuty                       // an owner must show a duty device's card, which must still hold its name
)

// probe returns, for each relay, the names whose records it lacks, and those that it could not answer for.
func probe(ctx context.Context, b *roster.Bundle, relays Relays, owed map[string][]*card.Card, wanted demand) (lacking, unknown map[string][]string) {
	var owners []roster.Relay
	var asked [][]*card.Card
	byCell := make([][]*card.Card, len(b.Roster.Cells))
	for name, records := range owed {
		home, ends := b.Roster.Home(name), onlyEnds(records)
		for cell := range byCell {
			if cell == home {
				byCell[cell] = append(byCell[cell], records...)
			} else if wanted == endsEverywhere {
				byCell[cell] = append(byCell[cell], ends...)
			}
		}
	}
	for cell, records := range byCell {
		slices.SortFunc(records, func(a, b *card.Card) int { return bytes.Compare(a.Sig[:], b.Sig[:]) })
		for _, relay := range b.Roster.Cells[cell].Relays {
			if len(records) > 0 {
				owners, asked = append(owners, relay), append(asked, records)
			}
		}
	}
	shown := make([]map[string]bool, len(owners))
	errs := relays.Visit(ctx, b, owners, func(i int, ask Ask) error {
		shown[i] = make(map[string]bool)
		for batch := range slices.Chunk(asked[i], wire.MaxProbe) {
			request := &wire.RecordsRequest{OnDuty: wanted == onDuty}
			for _, record := range batch {
				request.Probe = append(request.Probe, record.Bytes())
			}
			answer, err := ask(nil, request)
			if err != nil || !answer.Complete || answer.Version != b.Roster.Version {
				return errCatchingUp
			}
			for _, data := range answer.Cards[:min(len(answer.Cards), len(batch))] {
				shown[i][string(data)] = true
			}
		}
		return nil
	})
	lacking, unknown = make(map[string][]string), make(map[string][]string)
	for i, owner := range owners {
		missing := lacking
		if errs[i] != nil {
			missing = unknown
		}
		for _, record := range asked[i] {
			if !shown[i][string(record.Bytes())] {
				missing[owner.Name] = append(missing[owner.Name], record.Name)
			}
		}
	}
	return lacking, unknown
}
