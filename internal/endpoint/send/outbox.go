// Package send takes a message from Send to its delivery. It has two halves.
//
// The Outbox does the bookkeeping, all of which is stored: it numbers messages into streams and
// segments (stream.go, chains.go), seals them to the recipient's card (seal.go), and records and
// reports how far each has come (progress.go). It sends one text to many (post.go), lets messages
// leave or cancels them (release.go), and follows a restore or a replacement at either end
// (breaks.go, recount.go).
//
// The Transmitter stores nothing. It schedules (transmitter.go) the uploads of letters (upload.go)
// and of their copies (copy.go), checks receipts and acks (receipts.go), and tries again when they
// are late (retry.go) or when links or the roster change (events.go).
//
// Attachments and large bodies have the same two halves: enclosure.go and body.go, and the Claimer.
package send

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/expiry"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An Outbox is a device's sent mail.
type Outbox struct {
	env         *env.Env
	links       *links.Set
	cards       *directory.Directory
	counts      *rows.Counts
	expiry      *expiry.Schedule
	index       *index.Index
	transmitter *Transmitter

	chains   *chains
	releases *releaser
	marks    breakMarks
	recounts *Recounter
	blobs    *enclosures

	synced  uint64 // the last position that is on disk
	run     uint64 // above that of every earlier start that has asked about mail which still waits
	streams map[string]*stream
	active  []*stream // with messages that are not delivered

	cancelling map[uint64]bool // by position, until that is on disk

	unsaved, undelivered int
}

// New returns the two halves. Vouched reports whether the device has a good freshness proof.
// Load must be called before anything else.
func New(env *env.Env, links *links.Set, cards *directory.Directory, counts *rows.Counts, expiry *expiry.Schedule, index *index.Index, shelf *shelf.Shelf, fresh Freshness) (*Outbox, *Transmitter) {
	o := &Outbox{
		env: env, links: links, cards: cards, counts: counts, expiry: expiry, index: index,
		synced:  counts.Outbox(),
		streams: make(map[string]*stream),
		chains:  newChains(env),

		cancelling: make(map[uint64]bool),
	}
	o.transmitter = &Transmitter{env: env, links: links, cards: cards, outbox: o, chains: o.chains, fresh: fresh, halted: true, silentCells: make(map[string]bool)}
	o.releases = &releaser{env: env, links: links, proceed: o.transmitter.proceed}
	o.blobs = &enclosures{outbox: o, shelf: shelf}
	o.recounts = &Recounter{
		env: env, links: links, cards: cards, chains: o.chains, blobs: o.blobs, transmitter: o.transmitter, ended: o.FollowCard,
		streams: make(map[string]*stream), claims: make(map[wire.ClaimID][]*doubtfulClaim),
		retired: make(map[wire.SegmentID]*retiredSegment),
	}
	o.blobs.claims = newClaimer(o.transmitter, o.blobs)
	o.transmitter.claims = o.blobs.claims
	return o, o.transmitter
}

// Load reads the messages that are not delivered yet. Breaks counts the times that the device has
// found that it was restored, or replaces another.
func (o *Outbox) Load(breaks func() uint64) {
	o.marks = breakMarks{o.env, breaks}
	var positions []uint64
	record.Each(o.env.Store, rows.PendingTable, func(row, _ []byte) { positions = append(positions, record.Number(row)) })
	for _, pos := range positions {
		m := pending{pos: pos}
		record.Get(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), &m.Message)
		o.track(o.streamTo(m.Peer), m)
	}
	claimsOnly := o.blobs.load(positions)
	o.takeTurns()
	for _, s := range o.active {
		o.address(s)
	}
	for _, s := range claimsOnly {
		o.FollowCard(s.to)
	}
}

// Recounts is the part that asks how far a replaced phone had got.
func (o *Outbox) Recounts() *Recounter { return o.recounts }

// Last is the last position that is on disk.
func (o *Outbox) Last() uint64 { return o.synced }

// Waiting counts the messages that are not saved, and those that are not delivered.
func (o *Outbox) Waiting() (unsaved, undelivered int) {
	return o.unsaved + o.blobs.ahead[report.Saved], o.undelivered + o.blobs.ahead[report.Delivered]
}

// Owes reports whether any message to a name is not delivered.
func (o *Outbox) Owes(name string) bool {
	return o.streams[name] != nil && len(o.streams[name].messages) > 0
}

// Saving reports whether any message is not saved yet, and has no known reason to wait.
func (o *Outbox) Saving() bool {
	return o.blobs.claims.saving() || slices.ContainsFunc(o.active, func(s *stream) bool {
		// A recount may find that what was saved is owed to a replacement phone.
		return s.reason == "" && (s.shown[report.Saved] < s.numbered || s.recount != nil)
	})
}

// Send queues a message, and calls done once it is on disk or refused. It keeps body. Messages that are
// given the same post, unless that is zero, must have the same body.
func (o *Outbox) Send(post proof.MessageID, to string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	listed := post != proof.MessageID{}
	if use, found := o.useFor(terms.Key, to, listed); found {
		o.repeat(use, to, body, terms, done)
		return
	}
	keys, err := o.keysFor(to, listed, body, terms)
	if err := cmp.Or(err, o.mayAccept(body, terms, 1), roster.CheckName(to)); err != nil {
		done(report.Outgoing{}, err)
		return
	}
	p, copied := parcelOf(body, terms), o.index.HasPost(post)
	p.post, p.fields = post, o.marks.date(p.fields)
	s := o.streamTo(to)
	m := o.enter(s, p)
	if !copied && !m.Fields.Has(label.LargeBody) {
		o.keepCopy(cmp.Or(post, m.ID), body)
	}
	if terms.Key != "" {
		o.remember(&m, to, body, terms, keys...)
	}
	o.index.EndDraft(to, terms)
	o.releases.release(s, func() {
		o.synced = m.pos
		if listed { // it may have no conversation to tell of it
			o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: o.describe(m)})
		}
		done(s.describe(&m), nil)
	})
}

func (o *Outbox) mayAccept(body []byte, terms report.Terms, recipients int) error {
	_, badID := rows.ParseShownID(terms.ReplyTo)
	switch {
	case len(body) > report.MaxBody:
		return report.ErrTooLarge
	case len(terms.Key) > report.MaxKey:
		return report.ErrLongKey
	case terms.ExpiresIn != 0 && (terms.ExpiresIn < time.Second || terms.ExpiresIn > label.LongestLife):
		return report.ErrBadLife
	case terms.ReplyTo != "" && badID != nil:
		return badID
	case terms.Location != nil && terms.Location.Check() != nil:
		return label.ErrBadLocation
	}
	fields := parcelOf(nil, terms).fields
	if err := o.blobs.mayAttach(terms.Attachments, fields); err != nil {
		return err
	}
	if o.blobs.isSealed(body) {
		return o.MayAccept(0, recipients)
	}
	return o.MayAccept(len(body), recipients)
}

// MayAccept says why the device can take no message of a size now.
func (o *Outbox) MayAccept(size, recipients int) error {
	// A write that the disk refuses holds up every later one. Letters are stored twice, and have a copy.
	const rowsOfOne = 1024
	text := 3 * int64(size) * int64(recipients)
	if size > wire.MaxPart {
		text = shelf.RoomToMake(size) // for all of them
	}
	room := text + 3*rowsOfOne*int64(recipients-1) + 1

	switch {
	case !o.env.Keeper.Gate().Accept:
		return report.ErrExpired
	case o.cards.Revoked():
		return report.ErrRevoked
	case o.env.Store.Failing() != nil:
		return fmt.Errorf("%w (it takes no writes: %w)", report.ErrNoRoom, o.env.Store.Failing())
	case !o.env.Store.Take(room):
		return report.ErrNoRoom
	}
	return nil
}

// enter numbers a message and stores it, in one turn of the loop and so in one transaction.
// Release must follow in the same turn.
func (o *Outbox) enter(s *stream, p parcel) pending {
	m := pending{o.counts.NextOutbox(), rows.Message{Peer: s.to, SentMs: max(o.env.Host.Clock().Wall.UnixMilli(), 0), Size: len(p.body), Post: p.post, PostID: p.postID}}
	o.env.Host.Random(m.Salt[:])
	text, fields, held := o.blobs.split(p.body, p.fields)
	m.Fields = o.marks.mark(s, fields)
	o.chains.putLetters(s, text)
	m.Last = s.numbered
	o.track(s, m)
	o.blobs.enclose(s, &m)
	held()
	if !s.addressed || !s.segments[len(s.segments)-1].sealed {
		o.address(s)
	}
	// Once its segment is sealed, the id follows from the key and need not be sent.
	m.Last = s.numbered // a replacement phone may have been owed earlier messages
	m.ID = cmp.Or(p.id, s.segmentOf(m.Last).idOf(&m))
	s.noteLetter(&m)
	o.index.Add(rows.OutboxTable, m.pos, &m.Message)
	s.messages[len(s.messages)-1] = m
	o.chains.guardAll(s)
	record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
	o.env.Store.Put(rows.PositionKey(rows.PendingTable, m.pos), []byte{1})
	return m
}

func (o *Outbox) track(s *stream, m pending) {
	if len(s.messages) == 0 {
		s.place, o.active = len(o.active), append(o.active, s)
	}
	s.messages = append(s.messages, m)
	o.undelivered++
	if m.Last > s.saved {
		o.unsaved++
	}
}

// List returns at most limit sent messages after a position.
func (o *Outbox) List(after uint64, limit int) (sent []report.Outgoing) {
	rows.Page(o.env.Store, rows.OutboxTable, after, o.synced, limit, func(pos uint64, m *rows.Message) {
		sent = append(sent, o.describe(pending{pos, *m}))
	})
	return sent
}

// Find returns one sent message.
func (o *Outbox) Find(pos uint64) (report.Outgoing, bool) {
	m := pending{pos: pos}
	if pos > o.synced || !record.Get(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), &m.Message) {
		return report.Outgoing{}, false
	}
	return o.describe(m), true
}

// describe relies on this: every stream with a message that is not delivered is in memory.
func (o *Outbox) describe(m pending) report.Outgoing {
	if o.cancelling[m.pos] {
		m.Cancelled, m.Lost, m.ExpiresMs = false, false, 0
		return m.Outgoing(m.pos, report.Queued)
	}
	if s := o.streams[m.Peer]; s != nil && !m.Cancelled {
		sent := s.describe(&m)
		o.blobs.describe(&sent, &m)
		return o.onWall(o.withFate(sent, &m))
	}
	return o.onWall(o.withFate(m.Outgoing(m.pos, report.Delivered), &m))
}
