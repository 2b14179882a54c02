package rollcall

import (
	"iter"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A call is a roll call that this device's name has started, or has been asked in.
type call struct {
	header
	caller       string
	source       string // the name whose message first told of it, unless it was started here
	question     string
	closingText  string
	closedMs     int64    // zero while it is not closed
	undated      bool     // it was started here, and its times have yet to be set by the relays'
	guessed      bool     // its times are by a phone's clock
	recovered    bool     // its caller knows it only from the answers
	unconfirmed  bool     // and none of those has a warrant
	rumoured     bool     // so it is not listed; see weigh
	restored     bool     // its caller's store has gone back since its start
	uncounted    bool     // and no witness has yet said how many people the lost store had asked
	lateHelp     bool     // a call for help has come since it was closed
	deleted      bool     // only a trace of it is kept
	keySum       [16]byte // of the key that makes its start safe to repeat
	counts       [states]int
	census       census
	unplaced     int     // of its rows
	further      int     // of its rows, those of people's further devices
	began        reading // by its caller's own clock, to measure its age
	carried      reading // by the relays that last answered a pouch
	uses         []use
	watch        watch
	warrant      warrant
	reminders    []tag // that an answerer has taken
	era          era
	withheld     bool       // the user has cancelled the post of its closing text, so that goes to nobody new
	erasedHelps  []answerID // the calls for help that the user had seen when she deleted it; at an answerer, the last that it has sent since
	answersCalls bool       // it is an answerer's trace, which still tells the caller of her calls for help
	answered     bool       // and she had answered on this device
	lastWord     lastWord   // in such a trace
	putAway      bool       // it has ended, and the user has dealt with its calls for help so far
	alerts       int        // how often it has had something urgent for the user
	outageMs     int64      // when relays found the last outage of its caller's cell that it has allowed for
	eraOfOutage  bool       // its era began with one
	unalarming   bool       // some device has said that it keeps this caller's questions from its user, or this one does
	named        bool       // the form named its caller when the user last touched her call for help
	changes      uint64     // the number of the last to any of its rows
	owners       []ownerID  // the relays that kept its caller's mail, when it last looked

	// These are not stored.
	id        id
	mine      bool
	oldRules  bool // release 3.0.0 gave its rows their states
	feeds     []*feed
	listing   *listing           // nil until it is needed
	folds     *folds             // likewise
	hindrance endpoint.Hindrance // as last announced
	outage    int                // the last of this run that it has allowed for
	expiring  host.Alarm
	graceEnds time.Duration // see answerByCall
	cameAt    time.Duration // when its question did, in this run
	helpDue   bool          // see Call

	concernsChanged bool            // since the feeds last followed them
	doubtedBeside   map[string]bool // by then, for each person who says that she is safe and has a concern
}

// codeStart lists what release 3.0.0 stored.
func (c *call) codeStart(w *wire.Coder) {
	c.header.Code(w)
	w.Name(&c.caller)
	w.Name(&c.source)
	w.String(&c.question, MaxText)
	w.String(&c.closingText, MaxText)
	w.Count(&c.closedMs)
	w.Flags(&c.undated, &c.recovered, &c.deleted, &c.restored, &c.lateHelp, &c.guessed, &c.uncounted, &c.unconfirmed, &c.rumoured)
	w.Fixed(c.keySum[:])
	for state := range c.counts {
		wire.Int(w, &c.counts[state], math.MaxInt32)
	}
}

func (c *call) Code(w *wire.Coder) {
	c.codeStart(w)
	if !w.More() {
		c.oldRules = true
		c.census.count, c.began.wallMs, c.guessed = c.asked, c.startMs, c.undated
		return
	}
	c.census.Code(w)
	wire.Int(w, &c.unplaced, math.MaxInt32)
	c.began.Code(w)
	wire.List(w, &c.uses, mostKeys, (*use).Code)
	c.watch.Code(w)
	if w.More() {
		c.carried.Code(w)
	}
	if w.More() {
		c.warrant.Code(w)
		wire.List(w, &c.reminders, mostKeys, (*tag).Code)
	}
	if w.More() {
		c.era.Code(w)
	}
	if w.More() {
		w.Flags(&c.withheld)
		wire.List(w, &c.erasedHelps, MaxPeople, func(id *answerID, w *wire.Coder) { w.Fixed(id[:]) })
	}
	if w.More() {
		w.Flags(&c.putAway)
		c.watch.round.Code(w)
	}
	if w.More() {
		wire.Int(w, &c.alerts, math.MaxInt32)
	}
	if w.More() {
		w.Count(&c.outageMs)
		w.Flags(&c.eraOfOutage)
	}
	if w.More() {
		wire.Int(w, &c.further, math.MaxInt32)
	}
	if w.More() {
		wire.List(w, &c.owners, 3, func(o *ownerID, w *wire.Coder) { w.Fixed(o[:]) })
	}
	if w.More() {
		w.Flags(&c.unalarming, &c.answersCalls, &c.answered)
		w.Uint(&c.changes)
	}
	if w.More() {
		w.Flags(&c.named)
		c.lastWord.Code(w)
	}
}

// alert notes something that the user must not miss.
func (c *call) alert() { c.alerts = min(c.alerts, math.MaxInt32-1) + 1 }

// alertToHelp follows a call for help that has come, or that stands again.
func (c *call) alertToHelp() {
	c.alert()
	c.lateHelp, c.putAway = c.lateHelp || c.closedMs != 0, false
}

// A peer is the other end of a call. A caller has one for each row of its table, and an answerer has one, for the caller.
// It holds its own copy of each answer, so deleting messages changes no state.
type peer struct {
	key       wire.KeyID // of the phone that last held the name
	pos       uint64     // in the outbox, of the last message to it
	delivered bool       // that message was
	cancelled bool       // it was taken back, or given up
	answers   answers    // of whichever end is asked
	seen      bool       // by whichever end is asked
	unsure    bool       // there may be a later answer than these
	withdrawn bool       // the user has cancelled the question to her, or her own latest answer

	// At the caller:
	address   string // that it belongs to, if it is a further device
	state     State  // under which it is counted
	askedAt   uint64 // the position of the first question to its present phone
	reached   bool
	revoked   bool
	unasked   bool
	unplaced  bool     // see census.go
	inherited bool     // she was added while the table lacked people, and may be one of those
	newcomer  bool     // she is unplaced, and her phone has shown that it was not asked before
	witness   bool     // a lost store would have told her phone of anyone whom it added
	opens     bool     // the question that she is owed is that of a start
	reminder  tag      // or of this reminder
	mailWaits bool     // the inbox knows of mail from her that it has yet to take
	last      uint64   // the position of the last question that is for her to read
	lastKeyed bool     // that one is a start's, or has a tag
	first     uint64   // the position of the first question that is for her to read
	copies    []uint64 // those of the quiet notes that were queued behind it
	closing   uint64   // the position of the message that tells her of the end
	unclosed  bool     // the user has cancelled that, so for her the call goes on
	wordless  bool     // the user has then closed it for her with no text
	unalarmed bool     // her device has said that it keeps this caller's questions from her
	vouched   bool     // it has been sent her acceptances; see vouch.go
	alarmedMs int64    // when the row last came to need help, or to be in doubt; see overlay.go
	change    uint64   // the number of its last; see feed.go

	// At an answerer:
	deliveredAway bool       // her last answer was delivered while this device had no relay
	invited       bool       // to answer briefly, by a caller that has shown no sign of a loss since
	askedAgain    bool       // and this device has yet to reply
	byCall        bool       // her last answer goes with a call to the duty desk
	owesAhead     bool       // and the copies of the table have yet to be told of it
	helps         []answerID // hers that stood at the caller, when it last said

	// These are not stored.
	name       string
	stored     bool
	wasDoubted bool // as it is stored
}

func (p *peer) Code(c *wire.Coder) {
	c.Fixed(p.key[:])
	c.Uint(&p.pos)
	wire.List(c, (*[]answer)(&p.answers), mostKept, (*answer).Code)
	c.Flags(&p.seen, &p.unsure, &p.reached, &p.revoked, &p.unasked, &p.unplaced, &p.delivered, &p.cancelled, &p.withdrawn,
		&p.newcomer, &p.witness, &p.mailWaits, &p.inherited, &p.askedAgain, &p.opens, &p.lastKeyed, &p.invited)
	wire.Int(c, &p.state, states-1)
	c.Uint(&p.askedAt)
	codeIDs(c, &p.helps)
	if c.More() {
		c.Uint(&p.first)
		wire.List(c, &p.copies, mostCopies, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
	}
	if c.More() {
		c.Uint(&p.last)
	} else {
		p.last = p.pos
	}
	if c.More() {
		p.reminder.Code(c)
	}
	if c.More() {
		c.Uint(&p.closing)
		c.Flags(&p.unclosed, new(bool), &p.wordless, &p.deliveredAway) // the second is of release 4.0.0
	}
	if c.More() {
		c.Name(&p.address)
	}
	if c.More() {
		c.Flags(&p.byCall, &p.unalarmed)
		wire.Int(c, &p.alarmedMs, lastMs)
		c.Uint(&p.change)
	}
	if c.More() {
		c.Flags(&p.owesAhead, &p.vouched)
	}
}

// counting is the answer that gives her her state, or nil. Whoever took a phone that was then revoked or replaced may have
// given its "safe", so only the phone that holds her name ends a call for help.
func (p *peer) counting() *answer {
	counting := p.answers.counting()
	if counting != nil && (counting.help || (counting.by == p.key && !p.revoked)) {
		return counting
	}
	for i, a := range slices.Backward(p.answers) {
		if a.help {
			return &p.answers[i]
		}
	}
	return counting
}

// doubt says why the answer that counts may not be her latest.
func (p *peer) doubt() Doubt {
	if counting := p.answers.counting(); counting != nil && counting.by != p.key && !p.revoked && !p.answers.contested() {
		return NewPhone
	}
	return p.doubtForOthers()
}

// doubtForOthers says why this device may hide a call for help. That its answer is a replaced phone's is no cause, so her
// other device's "safe" counts as it did while that phone was only revoked.
func (p *peer) doubtForOthers() Doubt {
	switch {
	case p.answers.contested():
		return OrderUnknown
	case p.unsure:
		return MailLost
	case p.mailWaits:
		return MailWaiting
	}
	return NoDoubt
}

// mayHaveLostHelp reports whether the row has a doubt that does not end when her waiting mail is taken.
func (p *peer) mayHaveLostHelp() bool { return p.doubt() != NoDoubt && p.doubt() != MailWaiting }

// judge says what one device's row stands for, by its own answers. A table then weighs that against all else; see safe.go.
func (p *peer) judge() State {
	switch counting := p.counting(); {
	case counting != nil && counting.help:
		return Help
	case p.revoked:
		return Revoked
	case counting != nil && p.doubt() == NoDoubt:
		return Safe
	case p.seen:
		return Seen
	case p.reached:
		return Reached
	}
	return NotReached
}

func callKey(i id) []byte { return record.Key(rows.RollCallTable, i[:]) }

func peerKey(i id, name string) []byte {
	return append(record.Key(rows.RollCallPeerTable, i[:]), name...)
}

// peer returns a new one, which is not stored, if the call has none of that name.
func (s *Set) peer(c *call, name string) *peer {
	p := &peer{name: name}
	p.stored = record.Get(s.Env.Store, peerKey(c.id, name), p)
	p.wasDoubted = p.mayHaveLostHelp()
	return p
}

// peers yields a call's, from a name on. The store must not be written meanwhile.
func (s *Set) peers(c *call, from string) iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		prefix := peerKey(c.id, "")
		for key, p := range record.Values[peer](s.Env.Store, prefix, peerKey(c.id, from)) {
			p.name, p.stored, p.wasDoubted = string(key[len(prefix):]), true, p.mayHaveLostHelp()
			if !yield(p) {
				return
			}
		}
	}
}

// savePeer is the only place where a state or a count changes.
func (s *Set) savePeer(c *call, p *peer) {
	if p.stored {
		c.counts[p.state] = max(c.counts[p.state]-1, 0)
	} else if p.address != "" {
		c.further++
	}
	before, state := p.state, p.judge()
	if c.mine && ((state == Help && (before != Help || !p.stored)) || (p.mayHaveLostHelp() && (!p.wasDoubted || !p.stored))) {
		p.alarmedMs, _ = s.nowMs()
	}
	c.changes++
	p.state, p.stored, p.wasDoubted, p.change = state, true, p.mayHaveLostHelp(), c.changes
	c.counts[p.state]++
	if c.listing != nil {
		c.listing.put(p.listed())
	}
	record.Put(s.Env.Store, peerKey(c.id, p.name), p)
	s.refold(c, p.listed())
	s.feedRow(c, p, before)
	s.save(c)
}

// judgeOldRows makes the stored states and counts agree with today's rules.
func (s *Set) judgeOldRows() {
	for _, c := range s.calls {
		if !c.mine || !c.oldRules {
			continue
		}
		for _, p := range slices.Collect(s.peers(c, "")) {
			if p.state != p.judge() {
				s.savePeer(c, p)
			}
		}
	}
}

// save passes over a call that was erased while a look-up for it was under way.
func (s *Set) save(c *call) {
	if s.byID[c.id] == c {
		record.Put(s.Env.Store, callKey(c.id), c)
		s.touch(c)
	}
}

// hasRoomForRow comes before a write that can wait, since one that the disk refuses holds up every later one.
func (s *Set) hasRoomForRow() bool {
	return s.Env.Store.Failing() == nil && s.Env.Store.Take(3*MaxText)
}
