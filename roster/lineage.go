package roster

import (
	"crypto/sha256"
	"slices"
)

// A Change names a roster that was more than a renewal.
type Change struct {
	Version uint64   `json:"version"`
	Hash    KeyStart `json:"hash"` // tells it from another that was signed under that version
}

// NoteLineage fills in the lineage of an unsigned roster that is otherwise complete. The last one
// is empty before a network's first.
func (r *Roster) NoteLineage(last *Roster) {
	r.Lineage = slices.Clone(last.Lineage)
	if r.Lineage == nil && last.Version != 0 {
		r.Lineage = []Change{last.LastChange()}
	}
	if !r.SameMembers(last) || r.ClockEpoch != last.ClockEpoch {
		r.Lineage = append(r.Lineage, r.asChange())
	}
	r.Lineage = r.Lineage[max(len(r.Lineage)-MaxLineage, 0):]
}

// LastChange is what a later roster's signer must have known. A roster without a lineage may
// itself have been a change.
func (r *Roster) LastChange() Change {
	if len(r.Lineage) == 0 {
		return r.asChange()
	}
	return r.Lineage[len(r.Lineage)-1]
}

func (r *Roster) asChange() Change {
	sum := sha256.Sum256(r.text([32]byte{}))
	return Change{r.Version, KeyStart(sum[:])}
}

// Follows reports whether the roster's signer knew every change in an earlier roster. That is not
// known if the lineage does not reach back so far.
func (r *Roster) Follows(earlier *Roster) (follows, known bool) {
	if len(r.Lineage) == 0 {
		return false, false
	}
	change := earlier.LastChange()
	return slices.Contains(r.Lineage, change), change.Version >= r.Lineage[0].Version
}
