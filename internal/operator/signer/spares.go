package signer

import (
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
)

// A spare is a server that runs without a seat. The signer keeps its .relay file, and no roster
// names it, so whoever blocks the listed relays does not know its address.

// Spares returns the noted servers that no roster has listed yet, in order of name.
func (s *Signer) Spares() ([]roster.Relay, error) {
	spares, _, err := s.noted()
	if err != nil {
		return nil, err
	}
	listed, err := s.log.lastListed(keysOf(spares))
	return slices.DeleteFunc(spares, func(spare roster.Relay) bool {
		return listed[spare.Key] != 0 || s.lastRoster().Unseated(spare.Key) || s.forgot(spare.Key)
	}), err
}

func keysOf(relays []roster.Relay) (keys []roster.Key) {
	for _, relay := range relays {
		keys = append(keys, relay.Key)
	}
	return keys
}

// NoteSpares notes servers, all or none. One takes the place of an earlier spare of its name.
func (s *Signer) NoteSpares(spares []roster.Relay) error {
	if at := slices.IndexFunc(keysOf(spares), s.forgot); at >= 0 {
		return fmt.Errorf("the key of spare %s was forgotten as gone or suspect: make a new one with 'driftwood-relay init' in an empty folder", spares[at].Name)
	}
	noted, err := s.Spares()
	if err != nil {
		return err
	}
	noted = slices.DeleteFunc(noted, func(old roster.Relay) bool { return slices.ContainsFunc(spares, named(old.Name)) })
	noted = slices.DeleteFunc(noted, func(old roster.Relay) bool { return hasSeat(s.lastRoster(), old.Name) })
	if err := s.checkSpares(s.lastRoster(), slices.Concat(noted, spares)); err != nil {
		return err
	}
	dirs, err := s.noteDirs()
	if err == nil {
		err = writeSpares(dirs[0], spares)
	}
	for _, spare := range spares {
		if err == nil {
			err = removeNotes(dirs[1:], spare.Name)
		}
	}
	return err
}

// ForgetSpare drops a spare that is gone or suspect. Its key is never taken again.
func (s *Signer) ForgetSpare(name string) error {
	spares, err := s.Spares()
	if err != nil {
		return err
	}
	dirs, err := s.noteDirs()
	if err != nil {
		return err
	}
	if _, damaged, _ := s.noted(); damaged[name] != nil {
		if err := removeNotes(dirs, name); err != nil {
			return err
		}
		return fmt.Errorf("the damaged note of spare %s is removed, but its key is unknown, and so is NOT barred: note its .relay file again, and then forget it", name)
	}
	at := slices.IndexFunc(spares, named(name))
	if at < 0 {
		return fmt.Errorf("no spare is named %.64q: 'driftwood-root spare' lists them", name)
	}
	if err := durable.WriteFile(s.forgottenPath(spares[at].Key), []byte(name+"\n"), 0o600); err != nil {
		return err
	}
	s.forgotten = append(s.forgotten, spares[at].Key.Start())
	return removeNotes(dirs, name)
}

// planSpares gives a draft the spares of its plan, and says what becomes of each.
func (d *drafter) planSpares(draft *Draft, spares []roster.Relay) (err error) {
	var noted []roster.Relay
	if d.notes != nil && len(spares) > 0 {
		if noted, err = d.notes.Spares(); err != nil {
			return err
		}
	}
	for _, spare := range spares {
		if d.forgot(spare.Key) {
			draft.Warnings = append(draft.Warnings, fmt.Sprintf("Spare %s was forgotten as gone or suspect, so it is not noted again.", spare.Name))
			continue
		}
		if at := slices.IndexFunc(noted, named(spare.Name)); at >= 0 && describeRelay(noted[at]) != describeRelay(spare) {
			draft.Warnings = append(draft.Warnings, fmt.Sprintf("The plan's spare takes the place of %s.", describeRelay(noted[at])))
		}
		draft.Changes = append(draft.Changes, "spare, not in the roster: "+describeRelay(spare))
		draft.spares = append(draft.spares, spare)
	}
	return nil
}

// checkSpares finds today what would stop a burn at night.
func (d *drafter) checkSpares(r *roster.Roster, spares []roster.Relay) error {
	keys := keysOf(spares)
	listed, err := d.log.lastListed(keys)
	if err != nil {
		return err
	}
	for i, spare := range spares {
		_, _, seated := r.Find(spare.Key)
		switch {
		case seated || listed[spare.Key] != 0 || r.Unseated(spare.Key):
			return fmt.Errorf("the key of spare %s is or was in a roster: make a new one with 'driftwood-relay init' in an empty folder", spare.Name)
		case slices.ContainsFunc(spare.Addresses, r.Web.SharesHost):
			return siteShared(r, "spare "+spare.Name)
		case hasSeat(r, spare.Name):
			return fmt.Errorf("spare %s has the name of a seated relay: give it one of its own", spare.Name)
		case slices.Contains(keys[:i], spare.Key) || slices.ContainsFunc(spares[:i], named(spare.Name)):
			return fmt.Errorf("spare %s has the name or the key of another spare", spare.Name)
		}
	}
	return nil
}

func named(name string) func(roster.Relay) bool {
	return func(r roster.Relay) bool { return r.Name == name }
}

func hasSeat(r *roster.Roster, name string) bool {
	return slices.ContainsFunc(r.Cells, func(c roster.Cell) bool { return slices.ContainsFunc(c.Relays[:], named(name)) })
}

// BurnForSpares is Burn with spares for the replacements.
func (s *Signer) BurnForSpares(names []string, t Terms) (*Draft, error) {
	if s.last == nil {
		return nil, errNoRoster
	}
	r := s.last.Roster
	var cells []string // of each seat to fill
	for _, name := range names {
		seats, err := s.seatsNamed(PlanOf(r), name)
		if err != nil {
			return nil, err
		}
		for _, seat := range seats {
			cell, _, _ := r.Find(seat.Key)
			cells = append(cells, r.Cells[cell].Name)
		}
	}
	spares, err := s.Spares()
	if err != nil {
		return nil, err
	}
	spares = slices.DeleteFunc(spares, func(spare roster.Relay) bool { return hasSeat(r, spare.Name) })
	if len(spares) < len(cells) {
		return nil, fmt.Errorf("relays to burn: %d; spares: %d. Give one --with for each relay, or note more servers with 'driftwood-root spare'", len(cells), len(spares))
	}
	draft, err := s.Burn(names, chooseSpares(r, cells, spares), t)
	if err != nil {
		return nil, err
	}
	draft.Warnings = append(draft.Warnings, s.DamagedSpares()...)
	if left := len(spares) - len(cells); left < fewSpares {
		draft.Warnings = append(draft.Warnings, fmt.Sprintf(`Spares left after this: %d. To add some, follow "More servers" in runbooks.md.`, left))
	}
	return draft, nil
}

// fewSpares could not replace a seized cell.
const fewSpares = 3

// chooseSpares picks one for each of the cells. A spare whose name starts with a cell's was placed
// with that cell's other providers in mind. So a cell takes its own, then nobody's, then another's.
func chooseSpares(r *roster.Roster, cells []string, spares []roster.Relay) []roster.Relay {
	meantFor := func(spare roster.Relay) (name string) {
		for _, cell := range r.Cells {
			rest, found := strings.CutPrefix(spare.Name, cell.Name)
			if found && strings.IndexAny(rest, "-_.") == 0 && len(cell.Name) > len(name) {
				name = cell.Name
			}
		}
		return name
	}
	chosen := make([]roster.Relay, len(cells))
	for _, fits := range []func(meant, cell string) bool{
		func(meant, cell string) bool { return meant == cell },
		func(meant, _ string) bool { return meant == "" },
		func(_, _ string) bool { return true },
	} {
		for i, cell := range cells {
			at := slices.IndexFunc(spares, func(spare roster.Relay) bool { return fits(meantFor(spare), cell) })
			if at >= 0 && chosen[i].Name == "" {
				chosen[i], spares = spares[at], slices.Concat(spares[:at], spares[at+1:])
			}
		}
	}
	return chosen
}

func describeRelay(r roster.Relay) string {
	return fmt.Sprintf("%s at %s, key %s", r.Name, strings.Join(r.Addresses, " "), r.Key)
}
