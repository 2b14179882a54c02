package mailbox

import (
	"crypto/sha256"
	"hash"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
)

// Owners compare their waiting letters through a hash tree of mailboxes. It leaves out mailboxes that this relay
// does not own or whose device is gone, and letters that no other relay could check.

// Order implements hashtree.Row.
func (m *Mailbox) Order() uint64 { return m.order }

// Shared reports whether the owners compare the mailbox's letters.
func (m *Mailbox) Shared() bool { return m.shared }

// changed follows a letter's coming or going.
func (q *Queue) changed() {
	q.digest, q.changes = wire.Digest{}, q.changes+1
	q.to.store.tree.Touch(q.to)
}

// Hash implements hashtree.Table.
func (s *Store) Hash(group int) hashtree.Hashes {
	read := 0
	hashes := s.tree.Hash(group, func(m *Mailbox, text []byte) []byte {
		for _, q := range m.queues {
			if !m.shared || !q.hasProvenLetters() {
				continue
			}
			if q.digest == (wire.Digest{}) {
				q.digest, read = q.hash(), read+q.Len()
			}
			text = append(text, q.digest[:]...)
		}
		return text
	})
	hashes.Work += read
	return hashes
}

func (q *Queue) hasProvenLetters() bool {
	for _, share := range q.shares {
		if !share.from.unproven {
			return true
		}
	}
	return false
}

func (q *Queue) hash() wire.Digest {
	var h hasher
	h.begin(q)
	q.Each(wire.Ref{}, func(e Entry) bool {
		h.add(e)
		return true
	})
	return h.finish()
}

// A hasher works out a queue's digest from its letters, in order. It is a hash and not a sum, or one sender's letter could cancel another's.
type hasher struct {
	sum  hash.Hash
	text [wire.RefSize]byte
}

func (h *hasher) begin(q *Queue) {
	if h.sum == nil {
		h.sum = sha256.New()
	}
	h.sum.Reset()
	h.sum.Write(q.prefix[:])
}

func (h *hasher) add(e Entry) {
	if !e.Unproven() {
		h.sum.Write(e.Ref.Append(h.text[:0]))
	}
}

func (h *hasher) finish() wire.Digest { return wire.Digest(h.sum.Sum(h.text[:0])) }

// Bucket lists the queues that the owners compare in one bucket of the hash tree.
func (s *Store) Bucket(group, bucket int) (queues []*Queue) {
	for _, m := range s.tree.Bucket(group, bucket) {
		if m.shared {
			queues = append(queues, m.queues...)
		}
	}
	return queues
}

// sharingChanged follows a change in which letters the owners compare. That is rare, so the whole tree is
// compared again.
func (s *Store) sharingChanged() {
	s.tree.TouchAll()
	for _, o := range s.observers {
		o.SharingChanged()
	}
}

func (s *Store) handOffsChanged() {
	for _, o := range s.observers {
		o.HandOffsChanged()
	}
}
