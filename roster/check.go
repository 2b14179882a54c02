package roster

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// Check applies every rule that a roster must keep under its key record, but for the signature.
func (r *Roster) Check(under *Record) error { return r.check(under, nil) }

// check takes the soundness of a key from a checked roster that lists it, if there is one.
// Testing each on the curve again would cost far more than the signature does.
func (r *Roster) check(under *Record, checked *Roster) error {
	first := under.Generation*Window + 1
	switch life := r.Expires.Sub(r.Issued); {
	case r.Network != under.Network:
		return fmt.Errorf("the roster is for the network %.64q, not %q", r.Network, under.Network)
	case r.Version < first || r.Version > first+Window-2:
		return fmt.Errorf("version %d is outside this root's range, %d to %d", r.Version, first, first+Window-2)
	case r.Issued.Before(time.Unix(0, 0)):
		return fmt.Errorf("the roster is dated %s, before 1970", formatTime(r.Issued))
	case life <= 0 || life > under.MaxLife:
		return fmt.Errorf("a roster of this network may be valid for 1s to %v, not %v", under.MaxLife, life)
	case len(r.Cells) == 0:
		return fmt.Errorf("the roster has no cell")
	}
	return cmp.Or(
		checkCount("cells", len(r.Cells), MaxCells),
		checkCount("removed relays", len(r.Removed), MaxRemoved),
		checkCount("enrollers", len(r.Enrollers), MaxEnrollers),
		checkCount("retired enrollers", len(r.RetiredEnrollers), MaxRetiredEnrollers),
		checkCount("former enrollers", len(r.FormerEnrollers), MaxFormerEnrollers),
		checkCount("former relays", len(r.FormerRelays), MaxFormerRelays),
		checkCount("former spares", len(r.FormerSpares), MaxFormerSpares),
		checkCount("changes", len(r.Lineage), MaxLineage),
		checkURLs("mirrors", r.Mirrors, MaxMirrors),
		r.Web.check(),
		r.checkMembers(under, checked),
	)
}

func checkCount(what string, n, most int) error {
	if n > most {
		return fmt.Errorf("there are %d %s, and the limit is %d", n, what, most)
	}
	return nil
}

// checkMembers makes sure that each name and key is sound, and stands for one party alone.
func (r *Roster) checkMembers(under *Record, checked *Roster) error {
	var err error
	holders := map[Key]string{under.Root: "the root"}
	holds := func(holder string, key Key, sound error) {
		if other, taken := holders[key]; taken {
			sound = fmt.Errorf("it has the same key as %s", other)
		}
		holders[key] = holder
		if sound != nil && err == nil {
			err = fmt.Errorf("%s: %w", holder, sound)
		}
	}
	named := make(map[string]bool)
	once := func(name string) {
		if named[name] && err == nil {
			err = fmt.Errorf("%s is listed twice", name)
		}
		named[name] = true
	}
	for _, key := range r.Enrollers {
		holds("an enroller", key, key.Check())
	}
	for _, key := range r.RetiredEnrollers {
		holds("a retired enroller", key, key.Check())
	}
	for _, cell := range r.Cells {
		if err := CheckName(cell.Name); err != nil {
			return fmt.Errorf("a cell: %w", err)
		}
		once("cell " + cell.Name)
		for _, relay := range cell.Relays {
			if err := CheckName(relay.Name); err != nil {
				return fmt.Errorf("a relay of cell %s: %w", cell.Name, err)
			}
			once("relay " + relay.Name)
			holds("relay "+relay.Name, relay.Key, relay.check(checked))
		}
	}
	for _, gone := range r.Removed {
		if err := cmp.Or(CheckName(gone.Name), CheckName(gone.Cell)); err != nil {
			return fmt.Errorf("a removed relay: %w", err)
		}
		holds("removed relay "+gone.Name, gone.Key, gone.check(checked))
	}
	return err
}

// Check reports whether a roster could list the relay.
func (r Relay) Check() error { return r.check(nil) }

func (r Relay) check(checked *Roster) error {
	err := CheckName(r.Name)
	if err == nil && !checked.lists(r.Key) {
		err = r.Key.Check()
	}
	if err != nil {
		return err
	}
	if len(r.Addresses) < 1 || len(r.Addresses) > MaxAddresses || len(strings.Join(r.Addresses, ",")) > MaxAddressBytes {
		return fmt.Errorf("a relay has 1 to %d addresses, of at most %d bytes in all", MaxAddresses, MaxAddressBytes)
	}
	for _, address := range r.Addresses {
		if err := CheckAddress(address); err != nil {
			return err
		}
	}
	return nil
}

func (r *Roster) lists(key Key) bool {
	if r == nil {
		return false
	}
	_, _, seated := r.Find(key)
	return seated || r.indexed().removed[key]
}
