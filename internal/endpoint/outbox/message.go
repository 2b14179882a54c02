package outbox

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A message that is not delivered has three rows: the one that listings show, its waiting row, and one for its letter.
// Its text is in the copy that the sender keeps anyway.

// A stage is how far a message's letter has come.
type stage uint8

const (
	written      stage = iota // it has no letter, or its letter no longer serves
	sealed                    // its letter is stored
	vouchedFor                // two owners have given receipts for it
	acknowledged              // the recipient has it, so only the message's claims are left
)

// A message is one that is not delivered yet.
type message struct {
	waitingRow
	pos    uint64
	row    rows.Message
	stream *stream
	claims []*claim // a large body's first

	shown  report.State // its state as it is on disk, which is all that the user hears of
	era    int          // rises when its progress is taken back, so that a sync from before can tell
	relays []string     // whose receipts counted
	// receipts are those for its present letter.
	receipts receipts
	// heldSince is when it lacked only the search for a newer roster, in this run; see held.go.
	heldSince time.Time
	// newFor is the key whose card the device had, with the time, when the message was written in this run.
	// A first letter to that key cannot be a repeat.
	newFor wire.KeyID
	// bypassed says that an answer has come by no link to a relay, so the message need never have been saved.
	bypassed bool
	// awaitsWelcome says that it has waited through a restart or a time with no link, and that no relay has spoken since; see cancelmarks.go.
	awaitsWelcome bool
	awaitsCheck   bool // it is saved on disk, and is shown so once it is checked
	sharing       sharing
	needsTags     bool // an owner has refused its letter for a reason that may hold only in a bundle
}

// A waitingRow is what is stored of a message's progress.
type waitingRow struct {
	salt  letter.Salt
	ref   wire.Ref   // it always has the id, and keeps the date when the message is sealed again
	toKey wire.KeyID // that it was last sealed to
	stage stage
	key   letter.MessageKey // of its letters to that phone; see secrecy.go

	writtenAt  wire.Date // or zero if it can't be told; see dates.go
	writtenIn  moment    // if it was written before the time was known
	backlog    uint64    // likewise; see letter.Backlog
	byOwnClock bool      // that is not by the relays' time yet
	byGuess    bool      // it rests on a guess at the relays' time
	untimed    bool      // no relay's time shows whether it was in the copy that the store went back to

	left           bool // a letter of it may have left the device
	saved          bool // its letter and all its claims have had receipts from one set of owners
	spoilt         bool // a letter of it to this key was refused or damaged
	lastChance     bool // and not merely for want of its key, so the next such letter ends it
	mayBeCancelled bool // by another copy of the store; see cancelmarks.go
	unspared       bool // its blobs no longer have spares on its account
	inCrowd        bool // it is one of many with nearly the same label; see crowd.go
	isOldMail      bool // it is a copy that was made after its lead was checked; see untaken.go
	givenUp        bool // it was erased, and its letter and id are now those of the notice of that; see blank.go
	owesOwnCopies  bool // nobody has had its name; see owncopies.go

	erasedID wire.ID // that it had before

	after     wire.ID      // of the letter that its own names
	beforeAck *wire.Answer // of that letter, for an owner that lacks it
	ack       *wire.Answer // of its own, for an owner that must take a claim without the letter
	mends     uint64       // the device's breaks that are over for this name once the letter is acknowledged
	askedIn   uint64       // see turns.go

	nearbyAcks []wire.Answer // of its letter and claims, that no owner has had a part in; see kept.go
	where      report.Whereabouts
	searchWait rows.SearchWait
}

func (m *message) Code(c *wire.Coder) {
	c.Fixed(m.salt[:])
	m.ref.Code(c)
	c.Fixed(m.toKey[:])
	wire.Int(c, &m.stage, acknowledged)
	c.Flags(&m.left, &m.saved, &m.spoilt, &m.lastChance, &m.unspared, &m.byOwnClock, &m.mayBeCancelled, &m.byGuess, &m.untimed, &m.givenUp, &m.inCrowd, &m.owesOwnCopies, &m.isOldMail)
	m.key.Code(c)
	m.writtenAt.Code(c)
	c.Fixed(m.after[:])
	codeAnswer(c, &m.beforeAck)
	codeAnswer(c, &m.ack)
	c.Uint(&m.mends)
	c.Uint(&m.askedIn)
	wire.List(c, &m.claims, label.MaxAttachments+1, func(stored **claim, c *wire.Coder) {
		if *stored == nil {
			*stored = new(claim)
		}
		wire.Int(c, &(*stored).state, report.Delivered)
		c.Flags(&(*stored).missed)
	})
	wire.List(c, &m.nearbyAcks, wire.MaxRefs, (*wire.Answer).Code)
	wire.Int(c, &m.where.Place, report.AtRelays)
	if m.where.Place != report.NotCarried {
		c.Time(&m.where.Since)
	}
	if c.More() {
		c.Uint(&m.writtenIn.boot)
		wire.Int(c, &m.writtenIn.uptime, math.MaxInt64)
	}
	if c.More() {
		m.searchWait.Code(c)
	}
	if c.More() {
		c.Uint(&m.backlog)
	}
	if m.givenUp {
		c.Fixed(m.erasedID[:])
	}
}

func codeAnswer(c *wire.Coder, answer **wire.Answer) {
	present := *answer != nil
	c.Flags(&present)
	if present && *answer == nil {
		*answer = new(wire.Answer)
	}
	if present {
		(*answer).Code(c)
	}
}

func (m *message) save(store host.Store) {
	record.Put(store, rows.PositionKey(rows.WaitingTable, m.pos), m)
}

// A sealedRow holds a message's letter. It is there from the start, with blank bytes, so that mail can leave a device
// whose disk has since filled. It has the salt only if the listed row lacks that, since erasing the salt would mean writing the
// letter again, for which a full disk has no room. The store keeps it only once, since the message can be sealed again.
type sealedRow struct {
	salt   letter.Salt
	letter []byte
}

func (r *sealedRow) Code(c *wire.Coder) { c.Fixed(r.salt[:]); c.Bytes(&r.letter) }

// letterOverhead is about what a letter takes beyond its label and its recipient's name.
const letterOverhead = 232

// reserveLetter writes the blank row.
func (m *message) reserveLetter(store host.Store, labelSize int) {
	if m.inCrowd {
		labelSize += letter.SharedOverhead
	}
	m.putLetter(store, make([]byte, labelSize+len(m.row.Peer)+letterOverhead))
}

func (m *message) putLetter(store host.Store, data []byte) {
	row := sealedRow{letter: data}
	if m.row.SaltToSend != m.salt {
		row.salt = m.salt
	}
	record.Put(store, rows.PositionKey(rows.SealedTable, m.pos), &row)
}

// name gives a message the id of its text, and returns the size of its label.
func (m *message) name(from roster.Key, text []byte) (size int) {
	content := m.label(text)
	m.ref.ID = letter.IDOf(from, m.row.Peer, m.salt, content)
	return len(content)
}

func (m *message) label(text []byte) []byte {
	if m.givenUp {
		return m.notice().Bytes()
	}
	return (&label.Label{Sent: m.row.SentMs, Data: text, Fields: m.row.Fields}).Bytes()
}

// copyKey names the sender's copy of the text, which the messages of a post share.
func (m *message) copyKey() []byte { return rows.CopyKey(cmp.Or(m.row.Post, m.row.ID)) }

// text is what the letter carries of the body, as far as the store still has it.
func (m *message) text(store host.Store) []byte {
	if m.row.TextSize() == 0 {
		return nil
	}
	return store.Get(m.copyKey())
}

// insert writes a new message's rows.
func (m *message) insert(store host.Store, text []byte, labelSize int) {
	if len(text) > 0 && store.Get(m.copyKey()) == nil {
		store.Put(m.copyKey(), text)
	}
	m.list(store)
	m.reserveLetter(store, labelSize)
	m.save(store)
}

// list writes the row that listings show, as that of a message which has yet to end.
func (m *message) list(store host.Store) {
	m.row.Delivered, m.row.SaltToSend = false, m.salt
	record.Put(store, rows.PositionKey(rows.OutboxTable, m.pos), &m.row)
}

// state is the message's once its latest rows are on disk.
func (m *message) state() report.State {
	switch {
	case m.givenUp:
		return report.Abandoned
	case m.stage == acknowledged && !slices.ContainsFunc(m.claims, (*claim).open):
		return report.Delivered
	case m.saved:
		return report.Saved
	}
	return report.Queued
}

// body is the claim on the message's large body, or nil.
func (m *message) body() *claim {
	if len(m.claims) == 0 || !m.row.Fields.Has(label.LargeBody) {
		return nil
	}
	return m.claims[0]
}

// holdsBack reports whether the message has a large body that is not saved. Its recipient takes nothing after it
// until it has the body, so a later letter would be saved and yet might never arrive.
func (m *message) holdsBack() bool {
	body := m.body()
	return body != nil && body.shown < report.Saved
}

func (m *message) claimOn(blob wire.Blob) *claim {
	at := slices.IndexFunc(m.claims, func(c *claim) bool { return c.blob == blob })
	if at < 0 {
		return nil
	}
	return m.claims[at]
}
