package signer

import (
	"errors"
	"fmt"
	"slices"

	"tideline.example/driftwood/roster"
)

const freshPlan = "Get today's plan with 'driftwood-root show NEWEST.roster --plan', and make your change there"

// checkFresh refuses a plan that would undo what was signed after it was copied.
func (d *drafter) checkFresh(plan Plan) error {
	last := d.lastRoster()
	if plan.BasedOn == 0 || plan.BasedOn == last.Version || d.last == nil {
		return nil
	}
	if plan.BasedOn > last.Version {
		return fmt.Errorf("the plan is based on version %d, but the newest known here is %d.\nIf the signer was restored from a backup, run 'driftwood-root catch-up' first", plan.BasedOn, last.Version)
	}
	if d.log != "" {
		if base, err := d.log.read(plan.BasedOn); err == nil && base.Roster.SameMembers(last) {
			return nil // only renewals lie between
		}
	}
	return fmt.Errorf("the plan is stale: it is based on version %d, and the network has changed by version %d.\n%s", plan.BasedOn, last.Version, freshPlan)
}

// checkKeys refuses a key that comes back after it was removed, or that changes its role.
func (d *drafter) checkKeys(next *roster.Roster) error {
	last := d.lastRoster()
	enrolled := slices.Concat(last.Enrollers, last.RetiredEnrollers)
	if len(enrolled) > 0 && len(next.Enrollers)+len(next.RetiredEnrollers) == 0 {
		return errors.New("the plan has no enrollers, which would void every device's card: add its 'enrollers' line, above the first [[cell]]")
	}
	var keys []roster.Key
	var holders []string
	for _, key := range next.Enrollers {
		if slices.Contains(last.RetiredEnrollers, key) {
			return fmt.Errorf("the plan is stale: enroller %s was retired, and cannot be active again.\n%s", key, freshPlan)
		}
	}
	for _, key := range slices.Concat(next.Enrollers, next.RetiredEnrollers) {
		if !slices.Contains(enrolled, key) {
			keys, holders = append(keys, key), append(holders, "enroller "+key.String())
		}
	}
	for _, cell := range next.Cells {
		for _, relay := range cell.Relays {
			if _, _, seated := last.Find(relay.Key); !seated {
				keys, holders = append(keys, relay.Key), append(holders, "relay "+relay.Name)
			}
		}
	}
	listed, err := d.log.lastListed(keys)
	if err != nil {
		return err
	}
	const reused = "A removed key is never listed again: either the plan is stale, or a new key is needed"
	for i, key := range keys {
		if at := slices.IndexFunc(last.Removed, func(r roster.Removed) bool { return r.Key == key }); at >= 0 {
			gone := last.Removed[at]
			return fmt.Errorf("%s has the key of relay %s, which version %d removed.\n%s", holders[i], gone.Name, gone.Version, reused)
		}
		if version, ok := listed[key]; ok {
			return fmt.Errorf("the key of %s was used before, last in version %d.\n%s", holders[i], version, reused)
		}
		if slices.Contains(last.FormerEnrollers, key.Start()) || slices.Contains(last.FormerRelays, key.Start()) {
			return fmt.Errorf("the key of %s was used before, and version %d lists it as a former one.\n%s", holders[i], last.Version, reused)
		}
		if d.forgot(key) {
			return fmt.Errorf("%s has the key of a spare that was forgotten as gone or suspect: make a new one with 'driftwood-relay init' in an empty folder", holders[i])
		}
		if slices.Contains(d.head.Successors, key.Commitment()) {
			return fmt.Errorf("%s has the key of a successor, which must stay offline", holders[i])
		}
	}
	return nil
}

// checkEnrollersApart refuses a new enroller that cards could not tell from another, since they
// name their signer by the start of its key. A pair that is listed already must not stop a burn.
func checkEnrollersApart(last, next *roster.Roster) error {
	added := slices.DeleteFunc(slices.Concat(next.Enrollers, next.RetiredEnrollers), last.HasEnroller)
	others := slices.Concat(last.Enrollers, last.RetiredEnrollers)
	for _, key := range added {
		for _, other := range others {
			if other.Start() == key.Start() {
				return fmt.Errorf("the keys of the enrollers %s and %s start with the same four bytes, by which cards name them: make the new enroller again, in an empty folder", other, key)
			}
		}
		others = append(others, key)
	}
	return nil
}

// noteLoggedKeys adds the enrollers that were dropped before rosters listed former keys. Only the
// log knows of them, and a succession leaves the log behind.
func (d *drafter) noteLoggedKeys(next *roster.Roster) {
	for _, key := range d.log.enrollers() {
		if !next.HasEnroller(key) && !slices.Contains(next.FormerEnrollers, key.Start()) && len(next.FormerEnrollers) < roster.MaxFormerEnrollers {
			next.FormerEnrollers = slices.Insert(next.FormerEnrollers, 0, key.Start())
		}
	}
}
