package grants

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func copyOf(t *testing.T, store host.Store, keep func() bool) host.Store {
	copied := envtest.New(t, 1).Store
	for key, value := range record.Rows(store, nil, []byte{rows.SeedTable}) {
		if keep() {
			copied.Put(key, value)
		}
	}
	return copied
}

func always() bool { return true }

// takeEveryOther returns the letters that are taken, and those that they have skipped or that are still to come.
func (r rig) takeEveryOther() (taken, waiting []sent) {
	for sender := range 4 {
		r.grant(senderKey(sender))
		for range 4 {
			waiting, taken = append(waiting, r.write(senderKey(sender), start)), append(taken, r.write(senderKey(sender), start))
			r.Erase(senderKey(sender), taken[len(taken)-1].Letter, start)
		}
		waiting = append(waiting, r.write(senderKey(sender), start))
	}
	return taken, waiting
}

func TestAStoreRecoversTheKeysThatItLostAndNoneThatItErased(t *testing.T) {
	r := newRig(t)
	taken, waiting := r.takeEveryOther()
	for range 20 {
		r.Trees.store = copyOf(t, r.Store, func() bool { return r.Chance.IntN(2) == 0 })
		Recover(r.Trees.store, r.Store)
		for _, s := range waiting {
			r.Expect(r.opens(s), "a waiting letter does not open")
		}
		for _, s := range taken {
			r.Expect(!r.opens(s), "a letter that was taken opens")
		}
	}
}

func TestARestoredStoreStillErasesEachKeyForGood(t *testing.T) {
	r := newRig(t)
	backup := copyOf(t, r.Store, always)
	_, waiting := r.takeEveryOther()
	r.Trees.store = backup
	Recover(backup, r.Store)
	for _, s := range waiting {
		r.Expect(r.opens(s), "a waiting letter does not open")
		r.Erase(s.from, s.Letter, start)
	}
	for _, s := range waiting {
		backup.Delete(r.nameOf(s.from).key(rows.TreeTable)) // as a thief would, to try the seed
		r.Expect(!r.opens(s), "a letter that was taken opens")
	}
}
