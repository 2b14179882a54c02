package mailbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A share is one key's part of a queue.
type share struct {
	from *sender
	amount
	place   int // of the queue in the sender's list
	origins origins
	shelf   *Shelf // nil until it is asked for
}

// An amount is what some of one key's letters count for.
type amount struct {
	tally
	keyLetters tally // the asks and grants among them
	converted  tally // see converted.go
	standIns   int64
}

func (a *amount) add(other amount, sign int64) {
	a.tally.add(other.tally, sign)
	a.keyLetters.add(other.keyLetters, sign)
	a.converted.add(other.converted, sign)
	a.standIns += sign * other.standIns
}

func (e Entry) amount() amount {
	a := amount{tally: tally{1, int64(e.Size)}}
	if e.Ref.IsKeyLetter() {
		a.keyLetters = a.tally
	}
	if e.isConverted() {
		a.converted = a.tally
	}
	if e.standsIn {
		a.standIns = 1
	}
	return a
}

// A Shelf is a Reader's note of one key's letters that its device has postponed. It outlasts the Reader, and the store never reads it.
type Shelf struct {
	Through wire.Ref // the last of them
	Bytes   int64
	Version uint64 // of the device's roster
}

// ShelfOf is the shelf of the key that sent a waiting letter.
func (q *Queue) ShelfOf(e Entry) *Shelf {
	own := q.shareOf(e.from)
	if own.shelf == nil {
		own.shelf = new(Shelf)
	}
	return own.shelf
}

// Shelves visits the shelves that have been asked for, each with its key.
func (q *Queue) Shelves(visit func(wire.KeyID, *Shelf) bool) {
	for _, s := range q.shares {
		if s.shelf != nil && !visit(s.from.id, s.shelf) {
			return
		}
	}
}

// usage is what a sender's mail takes of its quota.
type usage struct{ bytes, queues, converted int64 }

func (u *usage) add(other usage, sign int64) {
	u.bytes += sign * other.bytes
	u.queues += sign * other.queues
	u.converted += sign * other.converted
}

// shareOf returns nil if the key has no letter in the queue, which may be nil.
func (q *Queue) shareOf(from *sender) *share {
	if q == nil {
		return nil
	}
	for i := range q.shares {
		if q.shares[i].from == from {
			return &q.shares[i]
		}
	}
	return nil
}

// Deliverable reports whether any of the queue's letters is not void.
func (q *Queue) Deliverable() bool {
	return slices.ContainsFunc(q.shares, func(s share) bool { return !s.from.void })
}

// account is the sender's usage that mail in this mailbox counts towards.
func (m *Mailbox) account(from *sender) *usage {
	if m.aside != nil {
		return &from.aside
	}
	return &from.waiting
}

// charge counts a letter, or with a sign of -1 takes it off.
func (q *Queue) charge(e Entry, sign int64) { q.chargeAmount(e.from, e.amount(), sign) }

func (q *Queue) chargeAmount(from *sender, a amount, sign int64) {
	m := q.to
	if q.shareOf(from) == nil {
		q.shares, from.queues = append(q.shares, share{from: from, place: len(from.queues)}), append(from.queues, q)
		m.account(from).queues++
	}
	own := q.shareOf(from)
	repeated := own.repeated()
	own.add(a, sign)
	m.account(from).add(usage{bytes: a.bytes, converted: a.converted.bytes}, sign)
	q.tally.add(a.tally, sign)
	if !q.refused {
		m.countWaiting(from, a, sign)
		m.countMail(tally{letters: own.repeated() - repeated}, -1)
	}
	if own.letters == 0 {
		q.endShare(from, own.place)
	}
}

func (m *Mailbox) countWaiting(from *sender, a amount, sign int64) {
	m.tally.add(a.tally, sign)
	if from.ended {
		m.ended += sign * a.bytes
	} else {
		m.converted += sign * a.converted.bytes
	}
	m.countMail(tally{a.letters - a.keyLetters.letters, a.bytes - a.keyLetters.bytes}, sign)
}

// countMail changes what operators are told of.
func (m *Mailbox) countMail(mail tally, sign int64) {
	m.mail.add(mail, sign)
	if m.aside == nil {
		m.store.waiting.add(mail, sign)
	}
}

func (q *Queue) endShare(from *sender, place int) {
	last := len(from.queues) - 1
	moved := from.queues[last]
	moved.shareOf(from).place = place
	from.queues[place], from.queues[last] = moved, nil
	from.queues = from.queues[:last]
	if last == 0 && cap(from.queues) > 8 {
		from.queues = nil
	}
	q.shares = slices.DeleteFunc(q.shares, func(s share) bool { return s.from == from })
	q.to.account(from).queues--
}

// chargeAccounts counts all of a mailbox's mail in the totals that depend on whether it is set aside.
func (m *Mailbox) chargeAccounts(sign int64) {
	for q := range m.allQueues {
		for _, s := range q.shares {
			m.account(s.from).add(usage{s.bytes, 1, s.converted.bytes}, sign)
		}
	}
	if m.aside == nil {
		m.store.waiting.add(m.mail, sign)
	}
}

// HeardFrom notes a way back to the key that sent a waiting letter.
func (q *Queue) HeardFrom(e Entry, origin node.Origin) { q.shareOf(e.from).origins.note(origin) }

// origins are the last two entry relays that a sender was heard through, the latest first.
type origins [2]node.Origin

// note never lets a pouch's way take the place of the last link's.
func (origins *origins) note(origin node.Origin) {
	if origin.IsCarried() && origins[0] != (node.Origin{}) && !origins[0].IsCarried() {
		origins[1] = origin
		return
	}
	if origin.Entry != origins[0].Entry {
		origins[1] = origins[0]
	}
	origins[0] = origin
}

// Origins lists the ways back to the key that sent a waiting letter, the latest first. There are two if its
// letters took two, and none if they all came from other relays. A converted letter has none either. Its sender
// does not know its id, and would close a link that brought many such acks.
func (q *Queue) Origins(e Entry) []node.Origin {
	if e.isConverted() {
		return nil
	}
	return slices.Clone(q.shareOf(e.from).origins.known())
}

func (origins *origins) known() []node.Origin {
	if at := slices.Index(origins[:], node.Origin{}); at >= 0 {
		return origins[:at]
	}
	return origins[:]
}

// SendersToRevoked lists the ways back to those who have mail waiting for a name's former phones.
func (s *Store) SendersToRevoked(name string) []node.Origin { return s.sendersTo(name, true) }

// SendersTo is SendersToRevoked for all the name's phones.
func (s *Store) SendersTo(name string) []node.Origin { return s.sendersTo(name, false) }

func (s *Store) sendersTo(name string, onlyRevoked bool) (origins []node.Origin) {
	for _, m := range s.mailboxes[name] {
		if onlyRevoked && !m.revoked {
			continue
		}
		for _, q := range m.queues {
			for i := range q.shares {
				origins = append(origins, q.shares[i].origins.known()...)
			}
		}
	}
	return origins
}
