package deliver

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// A phone may never be able to take some letters, such as those of a form that it does not know. A thief could leave
// a gigabyte of those, which would be pushed again on every new link. So a queue remembers how much of it has been
// postponed. Past an allowance, a new link starts behind those letters, and the device only gets notices of them.
// Each key has its own shelf, or a thief's letter with a late date would put all its replacement's mail there.

// shelfAllowance is more than a window on a thin link, and about a second of a poor one.
const shelfAllowance = 64 << 10

// notePostponed follows the postponing of a letter.
func (f *Feed) notePostponed(st *stream, e mailbox.Entry) {
	shelf := st.queue.ShelfOf(e)
	shelf.Bytes, shelf.Version = shelf.Bytes+int64(e.Size), f.version
	if e.Ref.Compare(shelf.Through) > 0 {
		shelf.Through = e.Ref
	}
}

// shelve starts a stream behind those of its queue's shelves that are full. A newer roster earns another try, since
// it may name the enroller of the sender's card.
func (f *Feed) shelve(st *stream) {
	for key, shelf := range st.queue.Shelves {
		switch {
		case shelf.Version < f.version:
			*shelf = mailbox.Shelf{}
		case shelf.Bytes > shelfAllowance:
			st.shelveThrough(key, shelf.Through)
			st.searched = shelf.Through
		}
	}
}

func (st *stream) shelveThrough(key wire.KeyID, last wire.Ref) {
	if st.shelved == nil {
		st.shelved = make(map[wire.KeyID]wire.Ref)
	}
	st.shelved[key] = last
}

func (st *stream) isShelved(e mailbox.Entry) bool { return e.Ref.Compare(st.shelved[e.FromKey()]) <= 0 }

// unshelve follows the answer to a letter, and reports whether letters that were shelved may now go.
func (st *stream) unshelve(answered mailbox.Entry) (was bool) {
	for key, shelf := range st.queue.Shelves {
		if key == answered.FromKey() && answered.Ref.Compare(shelf.Through) <= 0 {
			*shelf = mailbox.Shelf{}
		}
	}
	was = st.isShelved(answered)
	if was {
		delete(st.shelved, answered.FromKey())
	}
	return was
}

func (st *stream) unshelveAll() {
	st.shelved = nil
	for _, shelf := range st.queue.Shelves {
		*shelf = mailbox.Shelf{}
	}
}

// FollowDevice tries everything that was postponed again, if the device has taken a newer roster.
func (f *Feed) FollowDevice() {
	version := f.all.node.Keeper.PeerVersion(f.link)
	if version <= f.version {
		return
	}
	f.version = version
	f.sweep(&f.sweeps.roster, func(st *stream) {
		if len(st.postponed) > 0 || len(st.shelved) > 0 {
			f.Resume(st.queue)
		}
	})
}
