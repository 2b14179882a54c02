package deliver

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
)

// A phone may never be able to take some letters, such as those of a form that it does not know. A thief could leave
// a gigabyte of those, which would be pushed again on every new link. So a queue remembers how much of it has been
// postponed. Past an allowance, a new link starts behind those letters, and the device only gets notices of them.

// shelfAllowance is more than a window on a thin link, and about a second of a poor one.
const shelfAllowance = 64 << 10

// notePostponed follows the postponing of a letter.
func (f *Feed) notePostponed(st *stream, e mailbox.Entry) {
	shelf := &st.queue.Shelf
	shelf.Bytes, shelf.Version = shelf.Bytes+int64(e.Size), f.version
	if e.Ref.Compare(shelf.Through) > 0 {
		shelf.Through = e.Ref
	}
}

// shelve starts a stream behind its queue's shelf, if that is full. A newer roster earns another try, since it may
// name the enroller of the sender's card.
func (f *Feed) shelve(st *stream) {
	switch shelf := &st.queue.Shelf; {
	case shelf.Version < f.version:
		*shelf = mailbox.Shelf{}
	case shelf.Bytes > shelfAllowance:
		st.shelved, st.passed, st.searched = shelf.Through, shelf.Through, shelf.Through
	}
}

func (st *stream) isShelved(ref wire.Ref) bool { return ref.Compare(st.shelved) <= 0 }

// unshelve follows the answer to a letter, and reports whether letters that were shelved may now go.
func (st *stream) unshelve(answered wire.Ref) bool {
	if answered.Compare(st.queue.Shelf.Through) > 0 {
		return false
	}
	was := !st.shelved.IsZero()
	st.queue.Shelf, st.shelved = mailbox.Shelf{}, wire.Ref{}
	return was
}

// FollowDevice tries everything that was postponed again, if the device has taken a newer roster.
func (f *Feed) FollowDevice() {
	version := f.all.node.Keeper.PeerVersion(f.link)
	if version <= f.version {
		return
	}
	f.version = version
	for _, q := range f.mailbox.Queues() {
		if st := f.stream(q); len(st.postponed) > 0 || !st.shelved.IsZero() {
			f.Resume(q)
		}
	}
}
