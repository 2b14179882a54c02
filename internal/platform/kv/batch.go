package kv

// A batch that was no larger than this keeps its room.
const usualRows = 2048

// A batch is the writes of one commit, and the Syncs that wait for them.
type batch struct {
	Table
	waiters []func()
	cost    int64 // by the backend, if it is a Holder
}

// A batch whose writes have cancelled out may still have waiters.
func (b *batch) empty() bool { return b.Len() == 0 && len(b.waiters) == 0 }

// absorb moves a later batch into one whose commit has failed. That commit may have reached the
// disk all the same, so no key is fresh any more.
func (b *batch) absorb(later *batch) {
	writes := later.AppendRows(b.AppendRows(nil))
	b.Clear(0)
	for _, w := range writes {
		b.Set(Write{Key: w.Key, Value: w.Value})
	}
	b.waiters, b.cost = append(b.waiters, later.waiters...), b.cost+later.cost
	later.reset()
}

func (b *batch) reset() {
	b.Clear(usualRows)
	clear(b.waiters)
	b.waiters, b.cost = b.waiters[:0], 0
}
