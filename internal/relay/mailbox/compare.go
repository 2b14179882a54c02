package mailbox

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
)

// Owners compare their letters, waiting or refused, through a hash tree of mailboxes. It leaves out mailboxes that this relay
// does not own or whose key is made up, and letters that no other relay could check.

// Order implements hashtree.Row.
func (m *Mailbox) Order() uint64 { return m.order }

// Shared reports whether the owners compare the mailbox's letters.
func (m *Mailbox) Shared() bool { return m.shared }

// changed follows a letter's coming or going.
func (q *Queue) changed() {
	q.digest, q.hashing = wire.Digest{}, nil
	q.to.store.tree.Touch(q.to)
	q.unsum()
}

// hashedATurn is how many letters one call of Hash reads at most, which takes about 2 ms.
const hashedATurn = 2048

// Hash implements hashtree.Table. A queue that is not hashed yet stands under this relay's own key. It then differs
// from any other relay's, so at worst it is offered without need.
func (s *Store) Hash(group int) hashtree.Hashes {
	read := 0
	var unfinished []*Mailbox
	hashes := s.tree.Hash(group, func(m *Mailbox, text []byte) []byte {
		for q := range m.allQueues {
			if !m.shared || !q.hasProvenLetters() {
				continue
			}
			if q.digest == (wire.Digest{}) && read < hashedATurn {
				read += q.hashSome(hashedATurn - read)
			}
			if q.digest == (wire.Digest{}) {
				text, unfinished = append(text, s.node.Key[:]...), append(unfinished, m)
			}
			text = append(text, q.digest[:]...)
		}
		return text
	})
	for _, m := range unfinished {
		s.tree.Touch(m)
	}
	hashes.Work, hashes.Unfinished = hashes.Work+read, len(unfinished) > 0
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

// hashSome goes on with the queue's digest, and returns how many letters it has read.
func (q *Queue) hashSome(most int) (read int) {
	if q.hashing == nil {
		q.hashing = new(hasher)
		q.hashing.begin(&q.prefix)
	}
	h, ended := q.hashing, true
	q.to.store.EachOf([]Span{{q, h.next, q.last.Date}}, func(_ int, e Entry) bool {
		if read == most {
			h.next, ended = e.Ref, false
			return false
		}
		h.add(e)
		read++
		return true
	})
	if ended {
		q.digest, q.hashing = h.finish(), nil
	}
	return read
}

// A hasher works out a queue's digest from its letters, in order. It is a hash and not a sum, or one sender's letter could cancel another's.
type hasher struct {
	sum  hash.Hash
	next wire.Ref // where it goes on, if it takes several turns
	text [wire.RefSize]byte
}

func (h *hasher) begin(prefix *queuePrefix) {
	if h.sum == nil {
		h.sum = sha256.New()
	}
	h.sum.Reset()
	h.sum.Write(prefix[:])
}

func (h *hasher) add(e Entry) {
	if !e.Unproven() {
		h.sum.Write(e.Ref.Append(h.text[:0]))
	}
}

func (h *hasher) finish() wire.Digest { return wire.Digest(h.sum.Sum(h.text[:0])) }

// Bucket lists the queues that the owners compare in one bucket of the hash tree, in the order of their letters' rows.
func (s *Store) Bucket(group, bucket int) (queues []*Queue) {
	for _, m := range s.tree.Bucket(group, bucket) {
		if m.shared {
			queues = slices.AppendSeq(queues, m.allQueues)
		}
	}
	slices.SortStableFunc(queues, byRows)
	return queues
}

func byRows(a, b *Queue) int { return bytes.Compare(a.prefix[:], b.prefix[:]) }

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
