// Package outbox takes a message from Send to its delivery.
//
// The Outbox keeps the books, all of which are stored. It accepts messages (accept.go, post.go, keys.go, body.go) into
// a stream for each name (stream.go, message.go). It dates and seals them as they are about to leave (dates.go,
// seal.go), takes their recipients' answers (answers.go), and reports how far each has come (progress.go). When a name
// passes to another phone, it first asks what the old one took (inquiry.go). Neighbours and pouches carry letters too
// (carry.go), and what a neighbour acknowledges is kept until the owners know of that (kept.go). A message can be erased before
// it is delivered (erase.go, blank.go). A person's further devices get copies of it (further.go).
//
// The transmitter stores nothing. It schedules (transmitter.go) the uploads of letters (upload.go) and of their copies
// (copy.go), and checks receipts (receipts.go). It tries again when those are late (retry.go, offer.go), or when links
// or the roster change (events.go). Sends take turns (rota.go), each cell has its own account (cells.go), and a call for help
// also goes ahead of its letter (alarms.go). The claimer does the same for attachments and large bodies (claims.go).
//
// A text to many goes up once (crowd.go).
package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/expiry"
	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Freshness is what sending needs to know of the roster's standing.
type Freshness interface {
	// Vouched reports whether receipts may be counted.
	Vouched() bool
	// Searched reports whether mail may be called saved on them. If not, CountReceipts follows once it may.
	// Nothing that lets mail leave should wait for it, since a phone's wake may end sooner.
	Searched() bool
	// WaitedOut reports the same of one letter that has all its receipts, by the wait that it has stored.
	WaitedOut(wait *rows.SearchWait, letter wire.Ref) bool
	// MayUpload reports whether the roster and the clock allow letters to leave.
	MayUpload() bool
}

// Parts are the other parts of the endpoint that an Outbox uses.
type Parts struct {
	Links  *links.Set
	Cards  *directory.Directory
	Counts *rows.Counts
	Expiry *expiry.Schedule
	Index  *index.Index
	Shelf  *shelf.Shelf
	Grants *grants.Set
	Fresh  Freshness
	People People

	// LeastCrowd, unless it is zero, is the fewest names whose letters are sealed together. A simulation has few devices.
	LeastCrowd int
	// Ended follows a message that is delivered, cancelled or abandoned, in the same transaction.
	Ended func(pos uint64, row *rows.Message)
	// MakeWay comes before a user's message to a name, and enters what was accepted for that name earlier. It may be nil.
	MakeWay func(name string) error
	// LeaveMark has the device's own relays keep its ack of an id.
	LeaveMark func(wire.ID)
	// Restates reports whether the device would say a message again, so that cancelling it would be a lie.
	Restates func(label.Fields) bool
	// GaveUp follows the end of a long text that may be on its way to a neighbour.
	GaveUp func(name string)
	// Moved follows any change to what waits for a name. It must not change the outbox.
	Moved  func(name string)
	InCamp func() bool
	// LacksHome reports whether a name's cell is down.
	LacksHome func(name string) bool
	// MembersClock is the time by some other device of the camp.
	MembersClock func() (now wire.Date, heard bool)
	// Breaks counts the times that the device has found that it went back, or replaces another.
	Breaks func() uint64
	// BreakUndated reports whether it has yet to hear the time since the last of those.
	BreakUndated func() bool
}

// An Outbox is a device's sent mail.
type Outbox struct {
	env   *env.Env
	parts Parts

	transmitter *transmitter
	claimer     *claimer
	inquirer    *inquirer
	sharer      *sharer
	crowding    crowding
	dater       dater
	sealing     sealing
	marks       markSearch
	bodies      bodies
	boxes       *recent.Map[string, *box] // by recipient

	streams map[string]*stream
	active  []*stream            // those with messages that are not delivered
	waiting map[uint64]*message  // by position, until their end is on disk
	byID    map[wire.ID]*message // those whose letters are not acknowledged
	unsaved int                  // of the waiting
	notices int                  // of the waiting, those that are given up

	postsLeft map[proof.MessageID]bool // see hasLeft
	// endedUnchecked has, by address, the last lead that was delivered before its check.
	endedUnchecked map[string]uint64
	erasedUnsaved  map[uint64]*erasedLead // by position

	synced  uint64 // the last position that is on disk
	loaded  uint64 // the last position at the start
	run     uint64 // see turns.go
	stopped bool

	nextPolls host.Alarm // see repeatPollsUpTo
}

// New returns an Outbox. Load must be called before anything else but Salvage.
func New(env *env.Env, parts Parts) *Outbox {
	o := &Outbox{
		env: env, parts: parts, synced: parts.Counts.Outbox(), loaded: parts.Counts.Outbox(),
		bodies:  bodies{env: env, shelf: parts.Shelf, known: make(map[bodyID]*sealedBody)},
		boxes:   recent.New[string, *box](keptBoxes),
		streams: make(map[string]*stream), waiting: make(map[uint64]*message), byID: make(map[wire.ID]*message),

		endedUnchecked: make(map[string]uint64), erasedUnsaved: make(map[uint64]*erasedLead),
	}
	o.transmitter = &transmitter{env: env, links: parts.Links, fresh: parts.Fresh, outbox: o, halted: true, cells: make(map[string]*cell)}
	o.dater = dater{env: env, links: parts.Links, members: parts.MembersClock, resume: o.Resume}
	o.claimer, o.sharer = newClaimer(o), newSharer(o)
	o.inquirer = &inquirer{env: env, links: parts.Links, outbox: o, asked: make(map[uint64]*inquiry)}
	return o
}

// Load reads the messages that are not delivered yet.
func (o *Outbox) Load() {
	var loaded []*message
	record.Each(o.env.Store, rows.WaitingTable, func(row, value []byte) {
		m := &message{pos: record.Number(row)}
		record.Read(value, m)
		loaded = append(loaded, m)
	})
	for _, m := range loaded {
		m.row, _ = o.rowAt(m.pos)
		m.left = m.left || m.stage > written // the last run may have sent it before it could note that
		o.holdForWelcome(m)
		o.track(m)
	}
	for _, m := range loaded {
		o.blankIfDue(m)
	}
	o.startOverdueLives(loaded)
	o.takeTurns()
	for _, s := range o.active {
		o.inherit(s)
	}
	o.loadKept()
	o.searchForMarks()
	for _, s := range o.active {
		o.address(s)
		for _, m := range s.enclosed {
			o.claimer.start(m)
		}
	}
	o.env.Host.After(0, o.takeBackReturned) // by then the shelf has been told which files are back
}

// Last is the last position that is on disk.
func (o *Outbox) Last() uint64 { return o.synced }

// Waiting counts the messages that are not saved, and those that are not delivered.
func (o *Outbox) Waiting() (unsaved, undelivered int) { return o.unsaved, len(o.waiting) - o.notices }

// Owes reports whether any letter to a name is not delivered.
func (o *Outbox) Owes(name string) bool {
	return o.streams[name] != nil && len(o.streams[name].queue) > 0
}

// WritesTo reports whether the device has written to the name in this run, or has mail waiting for it.
func (o *Outbox) WritesTo(name string) bool { return o.streams[name] != nil }

// Saving reports whether any message is not saved yet, and has no known reason to wait.
func (o *Outbox) Saving() bool {
	return slices.ContainsFunc(o.active, func(s *stream) bool {
		if s.reason != "" {
			return false
		}
		// What was saved for a former phone will have to be saved again.
		return s.standing == replaced || s.savingLetters() || slices.ContainsFunc(s.enclosed, o.claimer.saving)
	})
}

// RepeatBytes is what copies, offers and repeated uploads have cost the link.
func (o *Outbox) RepeatBytes() uint64 { return o.transmitter.repeatBytes }

// List returns at most limit sent messages after a position.
func (o *Outbox) List(after uint64, limit int) (sent []report.Outgoing) {
	for more := true; more; {
		more = false
		o.parts.Expiry.Page(rows.OutboxTable, after, o.synced, limit-len(sent), func(pos uint64, row *rows.Message) {
			if after = pos; o.isListed(pos, row) {
				sent = append(sent, o.describeRow(pos, row))
			} else {
				more = true
			}
		})
	}
	return sent
}

// Find returns one sent message.
func (o *Outbox) Find(pos uint64) (report.Outgoing, bool) {
	if e := o.erasedUnsaved[pos]; e != nil {
		return e.sent, true
	}
	row, found := o.rowAt(pos)
	if !found || pos > o.synced || o.parts.Expiry.Hides(rows.OutboxTable, pos, &row) || !o.isListed(pos, &row) {
		return report.Outgoing{}, false
	}
	return o.describeRow(pos, &row), true
}

func (o *Outbox) rowAt(pos uint64) (row rows.Message, found bool) {
	found = record.Get(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), &row)
	return row, found
}

// Received takes a relay's frame if it is for the sender's side of the device, and ignores it otherwise.
func (o *Outbox) Received(p *links.Path, frame wire.Frame) {
	if isOfKeyLetter(frame) {
		return
	}
	switch f := frame.(type) {
	case *wire.Welcome:
		o.takeWelcome()
	case *wire.Shown:
		o.takeShown(p)
	case *wire.Receipts:
		o.transmitter.takeReceipts(p, f)
	case *wire.BundleAnswers:
		o.transmitter.takeBundleAnswers(p, f)
	case *wire.Readers:
		o.sharer.canvass.take(p, f)
	case *wire.Syncing:
		o.transmitter.takeSyncing(f)
	case *wire.Rejected:
		o.transmitter.takeRejection(f)
	case *wire.Want:
		o.transmitter.takeWant(p, f)
	case *wire.Delivered:
		o.takeAnswer(p, &f.Answer)
	case *wire.Reply:
		o.inquirer.takeReply(p, f)
		o.takeMarks(p, f)
	case *wire.ClaimStatus:
		o.claimer.takeStatus(p, f)
	case *wire.Staged:
		o.claimer.uploads.TakeStaged(p, f)
	}
}
