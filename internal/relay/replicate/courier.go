package replicate

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// A courier offers one peer all that it should have from this relay. Repair, filling a
// replacement and moving a mailbox are the same round: find queues by comparing or by listing,
// send a manifest of their letters, and then send parcels of what the peer lacks.
type courier struct {
	owner *Replicator
	node  *node.Node
	mail  *mailbox.Store
	peer  *mesh.Peer

	round    *round             // of mail, which waits while there is one of ends
	ends     *round             // see cards.go
	awaiting []func(wire.Frame) // answers come in order
	deadline host.Alarm
	next     host.Alarm
	flaws    int // rounds in a row that left something lacking
	pastSent int // how many past rosters the peer has been sent, under this roster and on this link

	confirmed   uint64   // the version under which the peer had all that a round offered
	onLostStore bool     // and it kept some of that in a store that replaces a lost one
	recount     *recount // the last question whether it has that still; see confirmations.go
	finished    uint64   // the version under which the peer last offered all that it holds

	notedHandOver uint64 // the version under which the peer stored that this relay, which is removed, has settled

	sawStamp bool // see witness.go
	wasApart bool // the link has been down since the ends were last offered; see outage.go

	heard wire.Finished  // the peer's last
	told  *wire.Finished // what the last round on this link came to
	owing wire.Owing     // the last that it was sent since the courier restarted

	cardsOffered cardComparison // by the last round on this link, and under this roster
	firstCards   firstCardOffer
	answers      answerOffer
	changes      changes
	comparedAt   time.Duration // when all the mail was last compared
}

type round struct {
	version   uint64
	startedAt time.Duration
	steps     []func() // each starts when all before it is answered
	asked     int      // requests that await their answers
	brisk     bool     // the last answer came soon
	busy      bool     // a survey, a read or a pause is under way

	groups []wire.Compare
	spans  []span
	owed   []offered
	cards  []cards.Listed

	cardsCompared cardComparison

	lacking  spanSet         // queues that the peer did not take whole
	suspects map[string]bool // the senders of those, whose letters are checked before more are sent
	behind   bool            // the peer answered under an older roster
	ahead    bool            // or under a newer one
	vouches  bool            // this relay lacked no record when the round began to compare them
	hasSlots bool            // nor any further device's card

	onLostStore bool // the peer answered for waiting mail from a store that replaces a lost one
}

const (
	requestsInFlight = 6
	parcelsInFlight  = 16
	parcelBytes      = 128 << 10 // small, since live mail may wait for one to be read or sent
	cardsAtOnce      = wire.MaxListed
)

func (c *courier) toMate() bool { return c.peer.Cell() == c.node.Cell() }

func (c *courier) handingOff() bool { return c.owner.handOffs[c.peer.Cell()] }

// suppliesCards reports whether the peer relies on this relay for ends. A new cell gets them from
// the cell before it in the roster, or from the relays that it replaces.
func (c *courier) suppliesCards() bool {
	n, p := c.node, c.peer
	neighbour := n.Seated() && p.Cell() == (n.Cell()+1)%len(n.Roster().Cells)
	return c.toMate() || neighbour || p.Cell() == c.owner.ownHeir()
}

func (c *courier) abandon() {
	c.round, c.ends, c.awaiting, c.told = nil, nil, nil, nil
	c.firstCards, c.wasApart = firstCardOffer{}, true
	c.deadline.Stop()
	c.next.Stop()
	c.changes.end()
}

// restart begins again with a peer for which any round under way is out of date.
func (c *courier) restart() {
	c.changes.end()
	c.ends, c.pastSent, c.cardsOffered = nil, 0, cardComparison{}
	c.forgetConfirmation()
	c.answers.copied, c.owing = 0, wire.Owing{}
	c.sendNotes()
	c.askToWitness()
	c.owner.blobs.Restart(c.peer)
	c.answers.due = newLinkOrRoster
	if c.suppliesCards() || c.handingOff() || c.wasApart || !c.owner.cards.ShowsSlots() { // in an upgrade, each offers its slots to all
		c.offerEnds()
	}
	c.startRound()
	c.offerFirstCards()
}

// PassOnNotes gives the peers the notes that have been made for their names since their links opened.
func (r *Replicator) PassOnNotes() {
	for _, p := range r.mesh.Peers() {
		if p.Open() {
			r.couriers[p].sendNotes()
		}
	}
}

// sendNotes comes ahead of all else, so whatever the peer then confirms from its disk shows that it has been given them.
func (c *courier) sendNotes() {
	if c.peer.Version() == c.node.Version() {
		for notes := range slices.Chunk(c.mail.NotesFor(c.peer.Cell()), wire.MaxBatch) {
			c.peer.Contact().Send(&wire.StrandedNotes{Items: notes})
		}
	}
}

func (c *courier) startRound() {
	c.round = nil
	c.next.Stop()
	if c.peer.Version() == 0 {
		return
	}
	rd := &round{version: c.node.Version(), startedAt: c.node.Host.Now(), suspects: make(map[string]bool)}
	retry := func() { rd.spans = rd.lacking.take() }
	switch {
	case c.toMate():
		// The ends are compared just before Finished, or a cellmate that missed a revocation would be ready before it had heard.
		rd.steps = []func(){func() { c.findMail(rd) }, retry, retry, c.offerEnds, func() { c.tellFinished(rd) }}
	case c.peer.Version() == rd.version && c.handingOff():
		rd.steps = []func(){func() { rd.spans = wholeOfEach(c.mail.BoundFor(c.peer.Cell())) }, retry, retry}
	}
	if rd.steps == nil {
		c.offerAnswers()
		return
	}
	c.round = rd
	c.sendPastRosters()
	c.advance()
}

// findMail finds the letters that a cellmate may lack.
func (c *courier) findMail(rd *round) {
	c.owner.listChanges()
	if c.changes.kept && rd.startedAt < c.comparedAt+timers.FullComparison {
		rd.spans = c.changes.take()
		return
	}
	c.mail.AgeAll()
	c.owner.listChanges()
	c.changes.begin()
	c.comparedAt = rd.startedAt
	c.answers.due = max(c.answers.due, routine)
	c.compare(rd, wire.MailTable)
}

// sendPastRosters lets the peer check the void records, and the mail under them, that follow.
func (c *courier) sendPastRosters() {
	past := c.owner.cards.PastRosters()
	if c.pastSent != len(past) {
		for _, data := range past {
			c.peer.Contact().Send(&wire.PastRoster{Data: data})
		}
	}
	c.pastSent = len(past)
}

// tellFinished lets a cellmate be ready. One that refused some mail, for a full disk say, must
// still serve the rest, but is not settled.
func (c *courier) tellFinished(rd *round) {
	if !rd.behind {
		c.tell(rd.version, !rd.lacking.empty() || c.owner.blobs.Owes(c.peer))
	}
}

// tell sends a cellmate Finished. Mail that this relay still owes to another cell counts as lacking too: no round
// offers it to a cellmate, so a fault of this cell may have left it with one copy until it has moved.
func (c *courier) tell(version uint64, lacking bool) {
	r := c.owner
	c.told = r.finished(version, lacking)
	word := *c.told
	if r.owesOtherCells() {
		word.Lacking, r.toldOfDebt = true, true
	}
	c.peer.Contact().Send(&word)
}

// foremost is the round whose turn it is, or nil.
func (c *courier) foremost() *round { return cmp.Or(c.ends, c.round) }

// runs reports whether a round has been neither ended nor replaced.
func (c *courier) runs(rd *round) bool { return rd == c.round || rd == c.ends }

func (c *courier) advance() {
	for rd := c.foremost(); rd != nil && !rd.busy && rd.asked < parcelsInFlight; rd = c.foremost() {
		switch {
		case len(rd.owed) > 0:
			c.sendParcel(rd)
		case rd.asked >= requestsInFlight && !c.fillsTheLink(rd):
			return
		case len(rd.spans) > 0:
			c.sendManifest(rd)
		case len(rd.cards) > 0:
			c.sendCards(rd)
		case len(rd.groups) > 0:
			c.compareGroup(rd)
		case rd.asked > 0:
			return
		case len(rd.steps) > 0:
			step := rd.steps[0]
			rd.steps = rd.steps[1:]
			step()
		case rd == c.ends:
			c.endOffer(rd)
		default:
			c.endRound(rd)
		}
	}
}

// fillsTheLink reports whether a round may go past requestsInFlight, with which a replacement would idle for part of each round
// trip and each sync. On a slow link more would keep live mail waiting, and a cell's former relays all offer the same letters.
func (c *courier) fillsTheLink(rd *round) bool { return rd.brisk && c.toMate() }

func (c *courier) endRound(rd *round) {
	c.round = nil
	c.offerAnswers()
	c.offerFirstCards()
	if rd.behind || rd.ahead {
		c.changes.end()
	}
	flawless := rd.lacking.empty() && !rd.behind && !rd.ahead
	for _, s := range rd.lacking.take() {
		c.changes.note(s)
	}
	now, wait := c.node.Host.Now(), timers.Round
	if flawless {
		c.flaws, c.confirmed, c.onLostStore = 0, rd.version, rd.onLostStore
		c.owner.checkSettled()
	} else {
		// A peer that never takes anything must not keep this relay busy.
		penalty := (now - rd.startedAt) * time.Duration(min(c.flaws, 4))
		wait = pace.Backoff(timers.FirstRoundRetry, c.flaws, timers.Round) + min(penalty, timers.LongestRoundPenalty)
		c.flaws++
		if !c.toMate() {
			c.forgetConfirmation()
		}
	}
	if c.toMate() || (c.handingOff() && (c.confirmed != rd.version || c.onLostStore)) {
		c.next.Set(c.node.Host, now+c.node.Chance.Jitter(wait), c.startRound)
	}
}

// ask sends a request. Answers to a round that has been replaced are passed over.
func (c *courier) ask(rd *round, request wire.Frame, take func(wire.Frame)) {
	rd.asked++
	askedAt := c.node.Host.Now()
	c.request(request, func(answer wire.Frame) {
		rd.asked--
		rd.brisk = c.node.Host.Now()-askedAt < timers.BriskAnswer
		if c.runs(rd) {
			take(answer)
		}
	})
}

func (c *courier) request(request wire.Frame, take func(wire.Frame)) {
	c.peer.Contact().Send(request)
	c.awaiting = append(c.awaiting, take)
	if !c.deadline.IsSet() {
		c.expectAnswer()
	}
}

// askBehind calls back once the peer has stored all that the link has brought it. The version is the peer's, or 0 if
// it does not know this relay.
func (c *courier) askBehind(answered func(version uint64)) {
	c.request(new(wire.Manifest), func(answer wire.Frame) {
		if holdings, ok := answer.(*wire.Holdings); ok {
			answered(holdings.Version)
		}
	})
}

func (c *courier) expectAnswer() {
	h := c.node.Host
	c.deadline.Set(h, h.Now()+timers.SilentPeer, func() {
		if c.peer.Slow() {
			c.expectAnswer()
		} else {
			c.owner.mesh.HangUp(c.peer.Contact())
		}
	})
}

func (c *courier) answered(answer wire.Frame) {
	if len(c.awaiting) == 0 {
		return
	}
	take := c.awaiting[0]
	c.awaiting = pace.Shift(c.awaiting)
	c.deadline.Stop()
	if len(c.awaiting) > 0 {
		c.expectAnswer()
	}
	take(answer)
	c.advance()
}

// noteVersion makes sure that only answers under the round's own version end custody.
func (rd *round) noteVersion(version uint64) {
	rd.behind = rd.behind || version < rd.version
	rd.ahead = rd.ahead || version > rd.version
}
