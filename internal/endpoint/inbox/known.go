package inbox

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A ledger is what the device has decided about each sender's mail. It is kept for good, and by the sender's name,
// so that nobody can borrow another's id. An id hashes a salt that is not kept, so it says nothing of a deleted text.
type ledger struct {
	store host.Store
	mac   hash.Hash // under a key that only this device has
}

func newLedger(store host.Store, own *card.Identity) ledger {
	secret := sha256.Sum256(append([]byte("driftwood/3 known ids\x00"), own.Key.Seed()...))
	return ledger{store, hmac.New(sha256.New, secret[:])}
}

// knownKey is short, since there is one for every message that the device has ever had. Nobody else can work it
// out, so 80 bits need only rule out chance. Its first 48 come from the id's start alone.
func (l ledger) knownKey(from string, id wire.ID) []byte {
	return append(l.knownPrefix(from, id.Short()), l.sum(from, id[:])[:4]...)
}

func (l ledger) knownPrefix(from string, start wire.ShortID) []byte {
	return record.Key(rows.KnownTable, l.sum(from, start[:])[:6])
}

func (l ledger) sum(from string, id []byte) []byte {
	l.mac.Reset()
	l.mac.Write(append(rows.NamePrefix(rows.KnownTable, from), id...))
	return l.mac.Sum(nil)
}

// knowsStart reports whether a message has been taken whose id starts so. That is nearly always the name's last.
func (l ledger) knowsStart(from string, start wire.ShortID) (known bool) {
	known = l.correspondent(from).last.Short() == start
	if !known {
		l.store.Scan(l.knownPrefix(from, start), nil, func(_, _ []byte) bool { known = true; return false })
	}
	return known
}

var present = []byte{1}

func idKey(table byte, from string, id wire.ID) []byte {
	return append(rows.NamePrefix(table, from), id[:]...)
}

// knows reports whether a message has been taken, by this store or by one before it.
func (l ledger) knows(from string, id wire.ID) bool {
	return l.store.Get(l.knownKey(from, id)) != nil
}

func (l ledger) note(from string, id wire.ID) { l.store.Put(l.knownKey(from, id), present) }

// lostMark stands in place of present for a message that only a lost store had.
const lostMark = 2

var lackedMark = []byte{lostMark}

func (l ledger) noteLost(from string, id wire.ID) { l.store.Put(l.knownKey(from, id), lackedMark) }

// lacks reports whether a message is one of those, and has not been taken again for its files.
func (l ledger) lacks(from string, id wire.ID) bool {
	return bytes.Equal(l.store.Get(l.knownKey(from, id)), lackedMark)
}

// reopenedMark starts with the same mark, since such a message has not come in its place.
var reopenedMark = []byte{lostMark, 1}

func (l ledger) noteReopened(from string, id wire.ID) {
	l.store.Put(l.knownKey(from, id), reopenedMark)
}

func (l ledger) wasReopened(from string, id wire.ID) bool {
	return bytes.Equal(l.store.Get(l.knownKey(from, id)), reopenedMark)
}

// followsLost reports whether the message just before a letter has that mark.
func (l ledger) followsLost(next *wire.Letter) bool {
	return bytes.HasPrefix(l.markBefore(next), []byte{lostMark})
}

func (l ledger) followsReopened(next *wire.Letter) bool {
	return bytes.Equal(l.markBefore(next), reopenedMark)
}

func (l ledger) markBefore(next *wire.Letter) (mark []byte) {
	before := cmp.Or(next.Follows, next.After.ID.Short())
	l.store.Scan(l.knownPrefix(next.From, before), nil, func(_, value []byte) bool { mark = bytes.Clone(value); return false })
	return mark
}

// passed reports whether later mail has ceased to wait for a message.
func (l ledger) passed(from string, id wire.ID) bool {
	return l.store.Get(idKey(rows.PassedOverTable, from, id)) != nil
}

// pass also notes which message from that name was the last to be shown.
func (l ledger) pass(from string, id wire.ID) {
	if !l.passed(from, id) {
		last := l.correspondent(from).last
		l.store.Put(idKey(rows.PassedOverTable, from, id), last[:])
	}
}

// overtaken reports whether a message was passed over, and another has been shown since.
func (l ledger) overtaken(from string, id, last wire.ID) bool {
	lastThen := l.store.Get(idKey(rows.PassedOverTable, from, id))
	return lastThen != nil && wire.ID(lastThen) != last
}

func refusedKey(from string, ref wire.Ref) []byte {
	return ref.Append(rows.NamePrefix(rows.RefusedTable, from))
}

// refused reports whether this store or another has refused a letter.
func (l ledger) refused(from string, ref wire.Ref) bool {
	return l.store.Get(refusedKey(from, ref)) != nil
}

// refusedAnySealing is refused for all letters with a ref's date and id.
func (l ledger) refusedAnySealing(from string, ref wire.Ref) (refused bool) {
	key := refusedKey(from, ref)
	l.store.Scan(key[:len(key)-len(ref.Digest)], nil, func(_, _ []byte) bool { refused = true; return false })
	return refused
}

// refuse notes a refusal. Since is serials.noted if this store has tried the letter itself, and otherwise zero.
func (l ledger) refuse(from string, ref wire.Ref, since wire.Serial) {
	l.store.Put(refusedKey(from, ref), binary.AppendUvarint(nil, uint64(since)))
}

// stillRefuses reports whether a letter may be refused again untried. A refusal speaks only for the keys of the store that
// gave it, so it lapses when the device finds that it went back. An ask or a grant is never read twice.
func (in *Inbox) stillRefuses(from string, ref wire.Ref) bool {
	since, size := binary.Uvarint(in.env.Store.Get(refusedKey(from, ref)))
	return size > 0 && (ref.IsKeyLetter() || wire.Serial(since) == in.serials.noted)
}

// claimAnswer is how another store answered a claim, or a former phone.
func (l ledger) claimAnswer(from string, claim wire.ID) (kind wire.AnswerKind, answered bool) {
	value := l.store.Get(idKey(rows.ClaimAnswerTable, from, claim))
	if value == nil {
		return 0, false
	}
	return wire.AnswerKind(value[0]), true
}

func (l ledger) noteClaimAnswer(from string, claim wire.ID, kind wire.AnswerKind) {
	l.store.Put(idKey(rows.ClaimAnswerTable, from, claim), []byte{byte(kind)})
}

// A correspondent is how far one name's mail has come.
type correspondent struct {
	highest       wire.Date  // of the letters that came in time
	highestTimed  wire.Date  // of those that relays timed
	highestSure   wire.Date  // of those, and of those that were written after a break, and so after all that a lost store wrote
	phone         roster.Key // that sealed the last of those
	last          wire.ID
	tip           wire.ID   // the last that came in its turn
	runSum        wire.ID   // of the letters up to that one that each named the one before; zero if it did not
	joinedAt      wire.Date // the timeStamp of when a letter last became the tip on a guess, or as the first with no proof
	joinedOnGuess bool      // mail that has been shown may have been written at any time up to then
	unplaced      uint64    // how many messages up to the tip have each named the one before, and lack a proof of their place
	tipIsLong     bool
	lastLate      bool
	lastTicked    bool
	protected     bool   // the last message that was for the user had a key of its own, and came from that phone
	onlyUnseen    bool   // no message has been for the user
	gapAfter      uint64 // History.rollbacks, as it was when a gap was last reported
	takenAfter    uint64 // and when the last letter was shown
	arrearsAfter  uint64 // and when the owners showed no unpaid arrears; see mayFallBehind
	shownSinceGap bool   // a letter has come in time since then
}

func (v *correspondent) Code(c *wire.Coder) {
	v.highest.Code(c)
	c.Fixed(v.phone[:])
	c.Fixed(v.last[:])
	c.Fixed(v.runSum[:])
	differs := v.protected != v.lastTicked // release 3.0.0 had one flag for both
	inDoubt := v.unplaced > 0
	c.Flags(&v.lastLate, &v.lastTicked, &v.shownSinceGap, &differs, &v.onlyUnseen, &v.joinedOnGuess, &inDoubt, &v.tipIsLong)
	v.protected = differs != v.lastTicked
	c.Uint(&v.gapAfter)
	if c.More() {
		c.Fixed(v.tip[:])
		c.Uint(&v.takenAfter)
	} else if !v.lastLate {
		v.tip = v.last
	}
	if c.More() {
		v.joinedAt.Code(c)
	}
	if c.More() {
		c.Uint(&v.unplaced)
		v.highestTimed.Code(c)
	} else if inDoubt {
		v.unplaced = 1
	}
	if c.More() {
		c.Uint(&v.arrearsAfter)
	}
	if c.More() {
		v.highestSure.Code(c)
	} else {
		v.highestSure = v.highest
	}
}

func (l ledger) correspondent(name string) (v correspondent) {
	record.Get(l.store, record.Key(rows.CorrespondentTable, name), &v)
	return v
}

func (l ledger) putCorrespondent(name string, v correspondent) {
	record.Put(l.store, record.Key(rows.CorrespondentTable, name), &v)
}
