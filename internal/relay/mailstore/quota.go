package mailstore

import (
	"cmp"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Limits bound what a relay stores. Zero means the default.
type Limits struct {
	SenderBytes  int64 // one sender's undelivered mail
	MailboxBytes int64 // one recipient's
	DiskReserve  int64 // uploads are refused when the disk has less room than this

	senderSegments int64 // one sender's, which bounds memory
}

func (l Limits) withDefaults() Limits {
	return Limits{
		SenderBytes:  cmp.Or(l.SenderBytes, 1<<30),
		MailboxBytes: cmp.Or(l.MailboxBytes, 4<<30),
		DiskReserve:  cmp.Or(l.DiskReserve, 256<<20),

		senderSegments: cmp.Or(l.senderSegments, 1<<16),
	}
}

// LetterOverhead is what a letter costs beyond its body.
const LetterOverhead = 128

const (
	streamSegments = 2048     // segments of one stream
	reserveLetters = 4        // that a stream may store past the quotas
	mostUnsynced   = 32 << 20 // a relay whose disk is this far behind refuses
)

// An allowance says how many times past the limits mail may go.
type allowance struct{ quotas, disk int64 }

var (
	forUploads = allowance{1, 1}
	// Uploads can fill each of three owners with different mail, up to a quota and as much again in
	// shares. Each owner must have room for all of it, or the cell would never be settled.
	forHandOffs = allowance{8, 4}
)

// usage is what some mail takes of a quota.
type usage struct{ bytes, segments int64 }

func (u *usage) add(other usage, sign int64) {
	u.bytes += sign * other.bytes
	u.segments += sign * other.segments
}

// account is the sender's usage that the stream counts towards.
func (p pair) account() *usage {
	if p.to.aside != nil {
		return &p.from.aside
	}
	return &p.from.waiting
}

// roomFor says whether a letter fits (rule 10).
func (seg *Segment) roomFor(seq int, allowed allowance) wire.Reason {
	s, st := seg.store(), seg.stream
	disk := s.node.Store
	reason := wire.None
	switch {
	case disk.Failing() != nil:
		return wire.DiskFull
	case int64(disk.Unsynced()) > mostUnsynced*allowed.disk:
		return wire.Busy
	case disk.Room() < s.limits.DiskReserve/allowed.disk:
		reason = wire.DiskFull
	case st.overSenderQuota(allowed), seg.crowded(allowed):
		reason = wire.SenderQuota
	case st.overMailboxQuota(allowed):
		reason = wire.MailboxFull
	default:
		return wire.None
	}
	// The letter that the recipient needs next has room in reserve. Otherwise a full mailbox
	// whose first letter is missing could never drain.
	if st.to.enrolled() && st.reserved < reserveLetters && seg.isNext(seq) && disk.Room() >= s.limits.DiskReserve/16 {
		st.reserved++
		return wire.None
	}
	return reason
}

// A full quota refuses only the streams that hold more than an equal share of it. So mail for
// people who never return cannot lock a sender out, and a few senders cannot shut a mailbox. All
// shares together come to one more quota.

func (st *Stream) overSenderQuota(allowed allowance) bool {
	quota := st.to.store.limits.SenderBytes
	return st.charged().bytes/allowed.quotas >= quota && st.bytes/allowed.quotas >= st.shareOfSender(quota)
}

// overMailboxQuota leaves out the mail of ended keys. A thief can leave letters that nobody will ever take, and no
// owner can tell those from saved mail. They cannot grow, and their sender's quota bounds them.
func (st *Stream) overMailboxQuota(allowed allowance) bool {
	s := st.to.store
	quota := s.limits.MailboxBytes
	return (st.to.bytes-st.to.ended)/allowed.quotas >= quota && st.bytes/allowed.quotas >= quota/int64(max(s.cards.Count(), 1))
}

// crowded reports whether a draft would be one segment too many.
func (seg *Segment) crowded(allowed allowance) bool {
	st := seg.stream
	own, quota := int64(len(st.segments))/allowed.quotas, seg.store().limits.senderSegments
	return !seg.onDisk() &&
		(own >= streamSegments || st.charged().segments/allowed.quotas >= quota && own >= st.shareOfSender(quota))
}

// shareOfSender divides a sender's quota among the names of a cell. A key that no card bears has no
// share, since anyone can make up any number of those.
func (st *Stream) shareOfSender(quota int64) int64 {
	if !st.to.enrolled() {
		return 0
	}
	s := st.to.store
	return quota / int64(max(s.cards.Count()/len(s.node.Roster().Cells), 1))
}

// charged is the sender's usage that counts against this stream. What is set aside counts only
// against mail that is likely to join it, so it is bounded and yet locks nobody out.
func (st *Stream) charged() usage {
	u := st.from.waiting
	if st.to.revoked {
		u.add(st.from.aside, 1)
	}
	return u
}

// enrolled reports whether the mailbox's key is on its name's current card.
func (m *Mailbox) enrolled() bool {
	known := m.store.cards.View(m.Name()).Known()
	return known && !m.revoked
}

func (seg *Segment) isNext(seq int) bool {
	prev, last := seg.Previous()
	return seq == seg.Acked()+1 && (seq > 1 || prev == nil || prev.Acked() >= last)
}

// charge counts letters and bytes, or takes them off.
func (seg *Segment) charge(letters, bytes int64) {
	st := seg.stream
	seg.bytes += bytes
	st.letters += letters
	st.bytes += bytes
	st.to.letters += letters
	st.to.bytes += bytes
	if st.from.ended {
		st.to.ended += bytes
	}
	st.account().bytes += bytes
}

// chargeLetter must come before the letter joins those held. Most segments never hold two letters
// at once, and need no list of sizes.
func (seg *Segment) chargeLetter(seq, size int) {
	if seg.sizes == nil && seg.holding.Held != 0 {
		seg.listSizes()
	}
	if seg.sizes != nil {
		seg.sizes[seq] = uint16(size)
	}
	seg.charge(1, int64(size))
}

// listSizes reads the letters if there are several, which are then from before the relay's start.
func (seg *Segment) listSizes() {
	seg.sizes = new([wire.MaxSeq + 1]uint16)
	for seq := range seg.holding.Held.All {
		var l wire.OldLetter
		if seg.holding.Held.Len() > 1 && seg.ReadLetter(seq, &l) {
			seg.sizes[seq] = uint16(len(l.Body) + LetterOverhead)
		} else {
			seg.sizes[seq] = uint16(seg.LetterSize())
		}
	}
}

// refund must come before the letters leave those held.
func (seg *Segment) refund(letters wire.Numbers) {
	bytes := int64(0)
	switch {
	case letters == seg.holding.Held:
		bytes, seg.sizes = seg.bytes, nil
	case seg.sizes == nil:
		seg.listSizes()
		fallthrough
	default:
		for seq := range letters.All {
			bytes += int64(seg.sizes[seq])
		}
	}
	seg.charge(-int64(letters.Len()), -bytes)
}
