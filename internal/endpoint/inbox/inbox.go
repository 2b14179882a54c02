// Package inbox is the recipient's side of the message layer. It takes each message once and in order, and answers
// only what is on its disk.
//
// A letter arrives and is checked (arrive.go), and joins the queue of its sender's name (queue.go). Nearly always it is
// taken at once. Otherwise it waits in a named state (turn.go): for the letter before it, for the owners' replies
// (ask.go, owners.go), for earlier mail (earlier.go), for its body (files.go) or for room. Taking it stores its id
// (known.go) and its message (messages.go, unreadable.go) in one transaction, and the answer follows the sync (answers.go).
//
// Answers have rising serials (serials.go), by which a device finds out that its store went back (history.go). It then
// reports the mail that it has lost (gaps.go, survey.go), and gives no position a second meaning (positions.go).
//
// Neighbours and pouches bring letters too (carried.go). The owners are given the answers to those later (unreported.go).
package inbox

import (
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
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Parts are the other parts of the endpoint that an Inbox calls.
type Parts struct {
	Links  *links.Set
	Cards  *directory.Directory
	Counts *rows.Counts
	Expiry *expiry.Schedule
	Index  *index.Index
	Shelf  *shelf.Shelf
	Grants *grants.Set
}

// Hooks connect an Inbox to the rest of the endpoint.
type Hooks struct {
	WentBack    func()                            // another store has run under the device's key, or under its name
	Changed     func()                            // the device's status may have changed
	Report      func(to string, r label.Report)   // tell a sender what became of its message
	InCamp      func() bool                       // the device has a camp's code
	HasSiblings func() bool                       // its user has another device
	Reported    func(from string, r label.Report) // a recipient has told this device

	Post     func(from string, ref team.Ref) (unlisted, private bool)
	TeamNews func(from string, senderEnded bool, ref team.Ref, changes []byte, question uint64)
	Deal     func(from string, sealed []byte)
	Annotate func(*report.Incoming) // adds what teams say of a message
	Timer    func(*rows.Message)    // a new message that can be read, from a phone that has its name; it may be given a life

	Taking   func(m *rows.Message, by wire.KeyID) // a new message that can be read; it may cease to be automatic
	Alarm    func(m *rows.Message, by wire.KeyID) // a call for help or a word on one, ahead of its turn; Taking follows in that
	Gap      func(from string)
	RollCall func(*rows.Message) report.RollCallMark
}

// An Inbox is a device's received mail.
type Inbox struct {
	env    *env.Env
	links  *links.Set
	cards  *directory.Directory
	counts *rows.Counts
	expiry *expiry.Schedule
	index  *index.Index
	grants *grants.Set
	hooks  Hooks
	legacy Legacy // or nil

	ledger         ledger
	serials        *serials
	history        *History
	answers        *answers
	owners         *owners
	files          *Files
	unreported     unreported
	carriedReplies *recent.Map[carriedReplyKey, carriedReplies]
	arrivals
	waiting
	lost, stranded *survey
	handed         *handedQuestion
	takeover       *stopwatch // see hasTakeoverRunOut

	trail  trail
	runs   runs
	synced uint64 // the last position that is on disk
	taken  uint64 // letters, in this run
	pushed uint64 // the same, with repeats
}

// New opens the inbox. It sends nothing until Start.
func New(env *env.Env, parts Parts, hooks Hooks) *Inbox {
	in := &Inbox{
		env: env, links: parts.Links, cards: parts.Cards, counts: parts.Counts, expiry: parts.Expiry, index: parts.Index, grants: parts.Grants, hooks: hooks,
		ledger:   newLedger(env.Store, env.Identity),
		serials:  loadSerials(env.Store),
		owners:   newOwners(env, parts.Links),
		arrivals: newArrivals(env),
		waiting:  newWaiting(),
		takeover: loadStopwatch(env, []byte{rows.OwnerTable, 'h'}),
		trail:    loadTrail(env.Store),
		synced:   parts.Counts.Inbox(),
	}
	in.history, in.answers, in.files = loadHistory(in), newAnswers(in), newFiles(in, parts.Shelf)
	in.unreported, in.carriedReplies = unreported{in: in, inArrears: make(map[wire.ID][]Way)}, recent.New[carriedReplyKey, carriedReplies](1<<15)
	in.lost, in.stranded = loadLostSurvey(in), &survey{in: in, stranded: true}
	record.Get(env.Store, runsKey, &in.runs)
	return in
}

// Start begins a run in which the device connects.
func (in *Inbox) Start() {
	in.serials.start(in.now(), in.env.Chance, in.counts.Inbox())
	in.history.start()
	in.lost.repeatLater(true)
	in.files.resumeJudging()
	in.followOldNotices(nil)
	in.expiry.AwaitRelays(in.links.ClockOffset, in.revealed)
}

// History is what the device knows of other stores under its name.
func (in *Inbox) History() *History { return in.history }

// Files is the inbox's side of attachments and large bodies.
func (in *Inbox) Files() *Files { return in.files }

// Received takes the frames that are for a recipient, and ignores the rest.
func (in *Inbox) Received(way Way, frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Deliver:
		in.pushed++
		in.files.noteCarrier(f.Letter.From, way)
		in.takeLetter(way, f)
	case *wire.Alarm:
		in.takeAlarm(way, f)
	case *wire.Offer:
		in.takeNotice(way, f)
	case *wire.Reply:
		in.takeHanded(way, f)
		in.takeReply(way, f)
	case *wire.ClaimNotice:
		in.files.noteCarrier(f.From, way)
		in.takeClaimNotice(way, f)
	case *wire.Shown:
		in.takeShown(way, f)
	case *wire.Senders:
		in.takeSenders(way, f)
	case *wire.Twin:
		in.takeTwin(way)
	case *wire.Knock:
		way.Send(f)
	}
}

// TakeWelcome follows a relay's Welcome, which may make it ready and tells the time.
func (in *Inbox) TakeWelcome(way Way) {
	in.history.followTime()
	in.expiry.FollowTime()
	if _, isOwner := way.Owner(); isOwner {
		in.followOwners()
	}
}

// PathsChanged follows a path that has opened or closed.
func (in *Inbox) PathsChanged() {
	in.files.Downloads().PathsChanged()
	in.followOwners()
}

func (in *Inbox) followOwners() {
	in.owners.pathsChanged()
	in.reviewAll()
	in.lost.resume()
	in.stranded.resume()
	in.unreported.resume()
}

// Last is the last position that is on disk.
func (in *Inbox) Last() uint64 { return in.synced }

// Taken counts the letters that this run has taken, whether or not they are on disk.
func (in *Inbox) Taken() uint64 { return in.taken }

// Pushed counts those that have come. A repeat counts too, since more may wait behind it for room in its relay's window.
func (in *Inbox) Pushed() uint64 { return in.pushed }

// now is the relays' time. While that is unknown it is the earlier of the device's clock and a relay's, and within
// the roster's life. Owners do not keep an answer that is dated beyond that, and one relay may lie.
func (in *Inbox) now() wire.Date {
	if agreed, known := in.env.Keeper.Agreed(); known {
		return wire.DateOf(agreed)
	}
	guess := wire.DateOf(in.env.Keeper.Latest())
	if offset := in.links.ClockOffset(); offset < 0 {
		guess = min(guess, wire.DateOf(in.env.Host.Clock().Wall.Add(offset)))
	}
	latest := max(wire.DateOf(in.env.Roster().Expires), wire.DateOf(in.env.Keeper.Told()))
	return max(min(guess, latest), wire.DateOf(in.env.Roster().Issued))
}
