package ops

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tideline.example/driftwood/roster"
)

// Seen is a folder with, for each network, the newest roster that the operator knows for her own:
// one that she published, carried here as a file, or accepted. A valid signature does not show
// that, since a thief may have a copy of the signer.
type Seen string

// Path names the file for the network of a roster.
func (dir Seen) Path(b *roster.Bundle) string { return dir.path(b.Fingerprint()) }

func (dir Seen) path(fingerprint string) string {
	return filepath.Join(string(dir), fingerprint+".roster")
}

// Last returns the roster of b's network, or nil if there is none.
func (dir Seen) Last(b *roster.Bundle) (*roster.Bundle, error) { return dir.LastOf(b.Fingerprint()) }

// LastOf is Last for a network's fingerprint.
func (dir Seen) LastOf(fingerprint string) (*roster.Bundle, error) {
	data, err := os.ReadFile(dir.path(fingerprint))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var last *roster.Bundle
	if err == nil {
		last, err = roster.Parse(data)
	}
	if err == nil && last.Fingerprint() != fingerprint {
		err = roster.ErrOtherNetwork
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: put the newest of your own rosters in its place", dir.path(fingerprint), err)
	}
	return last, nil
}

// Note remembers a roster, unless it or a newer one is there.
func (dir Seen) Note(b *roster.Bundle) error {
	if last, _ := dir.Last(b); last != nil && last.Rank() >= b.Rank() {
		return nil
	}
	return writeNote(dir.Path(b), b.Bytes())
}

// Accept is Note for the live roster, which also takes the place of a rival under its version.
func (dir Seen) Accept(b *roster.Bundle) error {
	if last, _ := dir.Last(b); last != nil && last.Rank() > b.Rank() {
		return nil
	}
	return writeNote(dir.Path(b), b.Bytes())
}

// Offer notes a roster that the operator is about to hand out. Relays hold it long before her command
// has heard from the last of them, and it may never end. Unlike a noted roster, this one may be discarded.
func (dir Seen) Offer(b *roster.Bundle) error { return writeNote(dir.offerPath(b), b.Bytes()) }

func (dir Seen) offerPath(b *roster.Bundle) string { return dir.Path(b) + ".offered" }

// OwnBeside returns the last offered roster in place of own, if the live one is that or has followed it.
func (dir Seen) OwnBeside(own, live *roster.Bundle) *roster.Bundle {
	data, _ := os.ReadFile(dir.offerPath(live)) // without it, nothing counts as offered
	offered, err := roster.Parse(data)
	if err != nil || offered.Rank() <= own.Rank() || !(Found{Bundle: live, Held: true}).BearsOut(offered) {
		return own
	}
	return offered
}

// Own returns the newer of the last seen roster, which may be nil, and a file that the operator
// has given. A file from a stale signer does not count.
func Own(last, given *roster.Bundle) *roster.Bundle {
	if last == nil || given.Rank() > last.Rank() && len(given.Roster.Undoes(last.Roster)) == 0 {
		return given
	}
	return last
}

// Unseen lists what the live roster has changed since the operator's own. A renewal changes nothing.
func Unseen(own, live *roster.Bundle) []string {
	if live.Rank() <= own.Rank() {
		return nil
	}
	old, r := own.Roster, live.Roster
	changes := slices.Concat(r.Changes(old), r.Undoes(old))
	if head := live.Head(); head.Generation != own.Head().Generation {
		changes = append(changes, fmt.Sprintf("the root is replaced, by key record %d with the fingerprint %s", head.Generation, head.Fingerprint()))
	}
	if r.Expires.Before(old.Expires) {
		changes = append(changes, "it expires sooner, on "+r.Expires.Format(time.RFC3339))
	}
	// A thief may have put things back as they were.
	known := slices.Concat(old.FormerEnrollers, starts(old.Enrollers), starts(old.RetiredEnrollers))
	for _, start := range r.FormerEnrollers {
		if !slices.Contains(known, start) {
			changes = append(changes, fmt.Sprintf("an enroller whose key starts with the bytes %s was listed, and is no more", start))
		}
	}
	for _, gone := range r.Removed {
		if _, _, seated := old.Find(gone.Key); !seated && !old.Unseated(gone.Key) {
			changes = append(changes, fmt.Sprintf("relay %s had a seat in cell %s until version %d", gone.Name, gone.Cell, gone.Version))
		}
	}
	if change := r.LastChange(); changes == nil && len(r.Lineage) > 1 && change.Version > old.Version {
		changes = append(changes, fmt.Sprintf("something was changed, and version %d put it back", change.Version))
	}
	return changes
}

func starts(keys []roster.Key) (all []roster.KeyStart) {
	for _, key := range keys {
		all = append(all, key.Start())
	}
	return all
}
