package fetch

import (
	"iter"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A waiter is a message that has a wanted blob as an attachment. A sender can name one blob in any number of
// messages, so each waiter is a row of its own, and they are told of a change a few at a time. A lone one is in its
// want's row, since each further row costs the store a page, and a short letter can name 16 blobs.

const waitersATurn = 32

func waiterPrefix(b wire.Blob) []byte { return wire.Marshal([]byte{rows.FileWaiterTable}, &b) }

func waiterKey(b wire.Blob, pos uint64) []byte { return record.Numbered(waiterPrefix(b), pos) }

// timesNamed is the value of a waiter's row, since a message may have one blob more than once.
func (f *Fetcher) timesNamed(w *want, pos uint64) byte {
	if slices.Contains(w.positions, pos) {
		return 1
	}
	if value := f.env.Store.Get(waiterKey(w.blob, pos)); value != nil {
		return value[0]
	}
	return 0
}

// addWaiter and removeWaiter leave it to the caller to save the want.
func (f *Fetcher) addWaiter(w *want, pos uint64) {
	if w.waiters == 0 {
		w.positions, w.waiters = []uint64{pos}, 1
		return
	}
	for _, lone := range w.positions {
		f.env.Store.Put(waiterKey(w.blob, lone), []byte{1})
	}
	w.positions = nil
	key := waiterKey(w.blob, pos)
	times := f.timesNamed(w, pos)
	if times == 0 {
		w.waiters++
	}
	f.env.Store.Put(key, []byte{times + 1})
}

func (f *Fetcher) removeWaiter(w *want, pos uint64) {
	key := waiterKey(w.blob, pos)
	if times := f.timesNamed(w, pos); times > 1 {
		f.env.Store.Put(key, []byte{times - 1})
	} else if times == 1 {
		f.env.Store.Delete(key)
		w.positions, w.waiters = nil, w.waiters-1
	}
}

// someWaiters lists the first few from a position on.
func (f *Fetcher) someWaiters(w *want, from uint64) (positions []uint64) {
	if len(w.positions) > 0 && w.positions[0] >= from {
		return w.positions
	}
	f.env.Store.Scan(waiterPrefix(w.blob), waiterKey(w.blob, from), func(key, _ []byte) bool {
		positions = append(positions, record.Number(key))
		return len(positions) < waitersATurn
	})
	return positions
}

// show tells all waiters that the blob has another state.
func (f *Fetcher) show(w *want) {
	w.shownAt = f.env.Now()
	f.showFrom(w, 0)
}

func (f *Fetcher) showFrom(w *want, from uint64) {
	positions := f.someWaiters(w, from)
	f.tell(positions)
	if len(positions) == waitersATurn {
		f.env.After(&w.showing, 0, func() { f.showFrom(w, positions[waitersATurn-1]+1) })
	}
}

func (f *Fetcher) tell(positions []uint64) {
	for _, pos := range positions {
		f.hooks.Awaited(pos)
	}
	f.env.Store.Sync(func() {
		for _, pos := range positions {
			f.hooks.Changed(pos)
		}
	})
}

// dismissWaiters follows a blob that has come whole. The want lasts until each has been told, so a crash leaves none untold.
func (f *Fetcher) dismissWaiters(w *want) {
	positions := f.someWaiters(w, 0)
	for _, pos := range positions {
		f.env.Store.Delete(waiterKey(w.blob, pos))
	}
	if w.waiters -= min(w.waiters, waitersATurn); len(positions) < waitersATurn {
		w.positions, w.waiters = nil, 0
	}
	f.settle(w)
	f.tell(positions)
	if w.waiters > 0 {
		f.env.After(&w.showing, 0, func() { f.dismissWaiters(w) })
	}
}

// ReleaseLost is Release for the awaited attachments of messages that can no longer say which those are.
func (f *Fetcher) ReleaseLost(positions []uint64) {
	for _, w := range f.wants {
		for _, pos := range positions {
			for range f.timesNamed(w, pos) {
				f.Release(w.blob, pos)
			}
		}
	}
}

// Waiting lists, by position, the blobs that the messages of a closed store wait for.
func Waiting(store host.Store) map[uint64][]wire.Blob {
	waiting := make(map[uint64][]wire.Blob)
	for _, w := range record.Values[want](store, []byte{rows.FetchTable}, nil) {
		for _, pos := range w.positions {
			waiting[pos] = append(waiting[pos], w.blob)
		}
	}
	record.Each(store, rows.FileWaiterTable, func(row, _ []byte) {
		var b wire.Blob
		record.Read(row[:len(row)-8], &b)
		waiting[record.Number(row)] = append(waiting[record.Number(row)], b)
	})
	return waiting
}

// Owed yields the claims that a closed store has yet to answer, each with its blob.
func Owed(store host.Store) iter.Seq2[Claim, wire.Blob] {
	return func(yield func(Claim, wire.Blob) bool) {
		for _, w := range record.Values[want](store, []byte{rows.FetchTable}, nil) {
			for _, claim := range w.claims {
				if !yield(claim, w.blob) {
					return
				}
			}
		}
	}
}
