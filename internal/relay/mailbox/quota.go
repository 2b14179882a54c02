package mailbox

import (
	"cmp"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Limits bound what a relay stores. Zero means the default.
type Limits struct {
	SenderBytes  int64 // one sender's undelivered mail
	MailboxBytes int64 // one recipient's
	DiskReserve  int64 // uploads are refused when the disk has less room than this

	senderQueues int64 // the mailboxes in which one sender has letters, which bounds memory
	queueLetters int64 // one key's queue, which bounds the time to read its index
	idleSenders  int   // names that are remembered though none of their mail waits
	answers      int64 // one name's; by default they take about as much disk as a sender's letters
}

func (l Limits) withDefaults() Limits {
	return Limits{
		SenderBytes:  cmp.Or(l.SenderBytes, 1<<30),
		MailboxBytes: cmp.Or(l.MailboxBytes, 4<<30),
		DiskReserve:  cmp.Or(l.DiskReserve, 256<<20),

		senderQueues: cmp.Or(l.senderQueues, 1<<16),
		queueLetters: cmp.Or(l.queueLetters, 1<<17),
		idleSenders:  cmp.Or(l.idleSenders, 1<<16),
		answers:      cmp.Or(l.answers, 1<<23),
	}
}

// Limits are those in force.
func (s *Store) Limits() Limits { return s.limits }

// LetterOverhead is what a letter costs beyond its seal.
const LetterOverhead = 256

// SizeOf is what a letter takes of the quotas.
func SizeOf(l *wire.Letter) int { return len(l.Seal) + LetterOverhead }

const (
	mostSealings   = 64       // of one message under one date, that a device may upload and leave waiting
	reserveLetters = 4        // that a queue may store past the quotas
	refusedReserve = 16       // of those, that a pair may have had refused
	mostUnsynced   = 32 << 20 // a relay whose disk is this far behind refuses
)

// An Allowance says how many times past the limits mail may go.
type Allowance struct {
	quotas, disk int64
	orphan       bool
}

// ForUploads is the limits themselves.
var ForUploads = Allowance{quotas: 1, disk: 1}

// ForHandOffs is for mail from other relays. Uploads can fill each of three owners with different mail, up to a
// quota and as much again in shares. Each owner must have room for all of it, or the cell would never be settled.
// Leeway multiplies the quotas further.
func ForHandOffs(leeway int64) Allowance { return Allowance{quotas: 8 * leeway, disk: 4} }

// roomFor says whether a sender's next letter fits. A relay refuses what does not, and never drops to make room. A letter
// is first if it follows none that waits. A pair's refused letters count, or two phones could fill the disk with those.
func (m *Mailbox) roomFor(from *sender, first bool, allowed Allowance) (inReserve bool, reason wire.Reason) {
	s, disk := m.store, m.store.node.Store
	var own tally
	hasReserve := true
	for _, q := range m.Pair(from.card.Name) {
		if share := q.shareOf(from); share != nil {
			own.add(share.tally, 1)
			if allowed == ForUploads {
				own.add(share.converted, -1)
			}
		}
		hasReserve = hasReserve && q.hasReserve()
	}
	switch {
	case disk.Failing() != nil:
		return false, wire.DiskFull
	case int64(disk.Unsynced()) > mostUnsynced*allowed.disk:
		return false, wire.Busy
	case disk.Room() < s.limits.DiskReserve/allowed.disk:
		reason = wire.DiskFull
	case m.overSenderQuota(from, own.bytes, allowed), m.crowded(from, own.letters, allowed):
		reason = wire.SenderQuota
	case m.overMailboxQuota(own.bytes, allowed):
		reason = wire.MailboxFull
	default:
		return false, wire.None
	}
	// A letter that the recipient could take at once has room in reserve. Otherwise a full mailbox whose first
	// letter is missing could never drain.
	if first && m.hasShare(allowed) && hasReserve && disk.Room() >= s.limits.DiskReserve/16 {
		return true, wire.None
	}
	return false, reason
}

// hasReserve may be called on nil.
func (q *Queue) hasReserve() bool {
	return q == nil || q.reserved < reserveLetters || (q.refused && q.reserved < refusedReserve)
}

// roomForAnswer is asked only for an answer that deletes nothing.
func (s *Store) roomForAnswer() bool {
	disk := s.node.Store
	return disk.Failing() == nil && int64(disk.Unsynced()) <= mostUnsynced*ForHandOffs(1).disk && disk.Room() >= s.limits.DiskReserve/16
}

// A full quota refuses only the pairs that hold more than an equal share of it. So mail for people who never
// return cannot lock a sender out, and a few senders cannot shut a mailbox. All shares together come to one more quota.

func (m *Mailbox) overSenderQuota(from *sender, own int64, allowed Allowance) bool {
	quota, used := m.store.limits.SenderBytes, m.charged(from)
	return allowed.counted(used.bytes, used.converted) >= quota && own/allowed.quotas >= m.shareOfSender(quota, allowed)
}

// overMailboxQuota leaves out the mail of ended keys. A thief can leave letters that nobody will ever take, and no
// owner can tell those from saved mail. They cannot grow, and their sender's quota bounds them.
func (m *Mailbox) overMailboxQuota(own int64, allowed Allowance) bool {
	quota := m.store.limits.MailboxBytes
	return allowed.counted(m.bytes-m.ended, m.converted) >= quota && own/allowed.quotas >= quota/int64(max(m.store.cards.Count(), 1))
}

// crowded reports whether a letter would be one too many in its queue, or would start a queue too many. A
// mailbox that a card bears may always have one, since there are only so many of those.
func (m *Mailbox) crowded(from *sender, letters int64, allowed Allowance) bool {
	limits := m.store.limits
	if letters > 0 {
		return letters/allowed.quotas >= limits.queueLetters
	}
	return m.charged(from).queues/allowed.quotas >= limits.senderQueues && !m.hasShare(allowed)
}

// shareOfSender divides a sender's quota among the names of a cell. A key that no card bears has no
// share, since anyone can make up any number of those.
func (m *Mailbox) shareOfSender(quota int64, allowed Allowance) int64 {
	if !m.hasShare(allowed) {
		return 0
	}
	return quota / int64(max(m.store.cards.Count()/len(m.store.node.Roster().Cells), 1))
}

// charged is the sender's usage that counts against its mail to this mailbox. What is set aside counts only
// against mail that is likely to join it, so it is bounded and yet locks nobody out.
func (m *Mailbox) charged(from *sender) usage {
	u := from.waiting
	if m.revoked {
		u.add(from.aside, 1)
	}
	return u
}

// hasShare reports whether the mailbox has room past a full quota. A lost phone's had while it was enrolled, so it keeps that
// for hand-offs, or mail that was saved so could never move.
func (m *Mailbox) hasShare(allowed Allowance) bool {
	return m.enrolled() || (m.gone && allowed != ForUploads)
}

// enrolled reports whether the mailbox's key is on its name's current card.
func (m *Mailbox) enrolled() bool { return !m.revoked && m.store.cards.View(m.address.Name).Known() }
