package mailbox

import "tideline.example/driftwood/internal/protocol/wire"

// An orphan is a letter that names one which its owner neither holds nor has an answer to. Its recipient's key can make one, by
// giving that answer a false signature or another meaning. An orphan may be saved mail, so a cellmate must be able to take it, or the
// cell would never be settled. But a liar can call any letter one, so the cellmate gives no receipt for it or for what follows it.

// A gap is why the receipt for a letter might not cover all those before it. It passes from each letter to the next.
type gap struct {
	ref      wire.Ref // the refused letter, or the orphan
	orphaned bool
}

// AsOrphan allows a letter whose after is missing.
func (a Allowance) AsOrphan() Allowance {
	a.orphan = true
	return a
}

// FollowsOrphan reports whether a waiting letter is an orphan still, or is behind one. The letter that an orphan has lacked may
// have come as one itself. A long row of those takes several calls, and until then the answer is yes.
func (q *Queue) FollowsOrphan(e Entry) bool {
	if !e.gap.isOrphan() {
		return false
	}
	earliest, known := q.earliestOrphans[e.gap.ref]
	if !known {
		earliest = e.gap.ref
	}
	for range rowsATurn / 4 {
		orphan, waits := q.Find(earliest)
		if !waits {
			return false
		}
		before, came := q.Find(orphan.After)
		if !came {
			return q.to.store.AnswerTo(q.Place(orphan.After)) == nil
		}
		if !before.gap.isOrphan() {
			return false
		}
		if q.earliestOrphans == nil {
			q.earliestOrphans = make(map[wire.Ref]wire.Ref)
		}
		earliest, q.earliestOrphans[e.gap.ref] = before.gap.ref, before.gap.ref
	}
	return true
}

// isOrphan may be called on nil.
func (g *gap) isOrphan() bool { return g != nil && g.orphaned }
