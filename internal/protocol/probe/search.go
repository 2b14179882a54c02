package probe

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	packetHeaders = 28  // IPv4 and UDP
	leastPiece    = 320 // a burn's update fits

	// A larger update is left to TLS, which does not pay for each byte twice.
	largestUpdate = 16 << 10
	shortTries    = 2
	fetchRounds   = 3
	leastRound    = 3 * time.Second

	// Each probe that waits for its answer holds a socket, for leastWait even if all are in use. If all
	// answers have lately been slow it does so for longer, or a short queue would have the rest thrown away.
	mostWaiting = 148
	leastWait   = 2500 * time.Millisecond

	// So many fetches that fail show that relays are lying.
	suspiciousAfter = 3
)

// An Outcome is what a search has learnt of one relay.
type Outcome int

const (
	// NothingNewer is the relay's own claim.
	NothingNewer Outcome = iota
	// Unproven means that it claimed a newer roster, which was not good, or is too long for datagrams.
	Unproven
	// Unbrought means that the roster which it claimed did not come.
	Unbrought
)

// Config is what a Search needs of its device.
type Config struct {
	Host host.Host
	Rank func() uint64 // of the newest roster that has been verified
	Rate func() int    // bytes a second that the search may send
	// Room, if set, is when the link's queue will be short enough for a request for a piece.
	Room func() time.Duration
	// Coming, if set, is until when a long update that is on its way by a link has that to itself.
	Coming func() time.Duration
	// Removed, if set, reports whether a relay has left the roster. It is sent nothing more (P3).
	Removed func(roster.Key) bool
	// Take verifies and stores an update, and reports whether it was newer.
	Take func(update []byte) bool
	// Short, if set, reports whether a relay is known to answer short questions.
	Short func(roster.Key) bool
	// Asked is called as each question leaves, with what it takes on the link.
	Asked func(relay roster.Relay, bytes int)
	// Fetched, if set, is the same for each request for a piece.
	Fetched func(relay roster.Relay, bytes int)
	// Trust, if set, says whether a relay's claim is fetched at all, and whether it has brought nothing before.
	Trust func(roster.Relay) (fetch, doubted bool)
	// Timed is given the time in which each question was answered.
	Timed func(roster.Relay, time.Duration)
	// Learnt is given the time of the question. It is not called for a relay that stays silent.
	Learnt func(relay roster.Relay, outcome Outcome, asOf time.Duration)
}

// A Search asks relays whether they have a newer roster, and fetches it from those that say so.
//
// The smallest claim is fetched first. So a liar that would delay the honest relay must claim no more
// than it does, and can waste no more than that.
type Search struct {
	Config
	questions []question
	claims    []*claim      // the smallest first
	waiting   []*sent       // unanswered, the oldest first
	freeAt    time.Duration // when the link will have sent the last datagram
	fetchTurn bool          // questions and pieces take turns while both wait
	sending   host.Alarm
	failed    int               // rounds of fetching, since the search last rested
	trips     [16]time.Duration // of the latest answers
	pieceAt   time.Duration     // when the latest piece came
	spoilt    uint64            // the rank at which pieces from several relays last made no roster
	rush
	lead
}

type question struct {
	relay   roster.Relay
	try     int
	renewed bool // see renewLike
}

type sent struct {
	host.Timer
	at time.Duration
}

type claim struct {
	question
	rank          uint64
	pieces        [][]byte // nil for one that has not come
	size          int
	piece         int // bytes in each but the last
	next          int // piece to ask for in this round
	round         int
	doubted       bool          // see onTrial
	askedAt, trip time.Duration // of the question
	wakeAt        time.Duration // when the round is over, if it waits
	window
}

// Ask adds a question. Each try goes to another of the relay's addresses.
func (s *Search) Ask(relay roster.Relay, try int) {
	if !s.Pending(relay.Key) {
		if s.Host.Now() > s.freeAt+rushRest {
			s.failed, s.rush = 0, rush{}
			clear(s.trips[:])
		}
		s.questions = append(s.questions, question{relay: relay, try: try})
		s.flush()
	}
}

// Pending reports whether a relay's question waits for the link, or its claim is being fetched.
func (s *Search) Pending(relay roster.Key) bool {
	return slices.ContainsFunc(s.questions, func(q question) bool { return q.relay.Key == relay }) || s.claimed(relay)
}

func (s *Search) claimed(relay roster.Key) bool {
	return slices.ContainsFunc(s.claims, func(c *claim) bool { return c.relay.Key == relay })
}

// Busy reports whether datagrams are waiting for the link.
func (s *Search) Busy() bool { return len(s.questions) > 0 || s.dueClaim() != nil }

// Fetching reports whether some relay's claim is yet to be proved or refuted.
func (s *Search) Fetching() bool { return len(s.claims) > 0 }

// flush sends one datagram if the link is free, and sets the alarm for the next.
func (s *Search) flush() {
	now := s.Host.Now()
	s.renewClaims()
	s.endRounds()
	s.endDrought()
	s.skipRemoved()
	if s.Room != nil && s.dueClaim() != nil && !s.suspicious() {
		s.freeAt = max(s.freeAt, min(s.Room(), now+time.Second))
	}
	// Once liars are suspected, every relay is asked before any more is fetched, since the honest one's update
	// may be the smallest.
	if c := s.dueClaim(); now >= s.freeAt && c != nil && (s.fetchTurn && !s.suspicious() || len(s.questions) == 0) {
		s.fetchTurn = false
		s.askForPiece(c)
	} else if now >= s.freeAt && len(s.questions) > 0 {
		q := s.questions[0]
		s.fetchTurn, s.questions = true, s.questions[1:]
		s.askForSize(q)
	}
	if s.Busy() {
		s.sending.NoLater(s.Host, s.freeAt, s.flush)
	}
	for _, c := range s.claims {
		if c.waits(now) {
			s.sending.NoLater(s.Host, c.wakeAt, s.flush)
		} else if until := s.heldUntil(c); until > now {
			s.sending.NoLater(s.Host, min(until, now+time.Second), s.flush) // the hold may end sooner
		}
	}
}

// renewClaims asks again about each claim that was made before the latest roster came, by whatever way. Its update
// builds on the older one, so its pieces would fill the link for nothing. And that roster may not be the newest.
func (s *Search) renewClaims() {
	s.claims = slices.DeleteFunc(s.claims, func(c *claim) bool {
		stale := c.rank != s.Rank()
		if stale {
			s.questions = append(s.questions, c.question)
		}
		return stale
	})
}

// skipRemoved drops removed relays' questions and claims as their turns come.
func (s *Search) skipRemoved() {
	if s.Removed == nil {
		return
	}
	for len(s.questions) > 0 && s.Removed(s.questions[0].relay.Key) {
		s.questions = s.questions[1:]
	}
	for c := s.dueClaim(); c != nil && s.Removed(c.relay.Key); c = s.dueClaim() {
		s.drop(c)
	}
}

func (s *Search) suspicious() bool { return s.failed >= suspiciousAfter }

// dueClaim gives a liar that withholds its pieces no second round before the others have had their first.
func (s *Search) dueClaim() (due *claim) {
	for _, c := range s.claims {
		if !c.waits(s.Host.Now()) && s.heldUntil(c) <= s.Host.Now() && (due == nil || s.suspicious() && c.round < due.round) {
			due = c
		}
	}
	return due
}

// endRounds asks again for the pieces that are late, and gives up after a few rounds.
func (s *Search) endRounds() {
	for _, c := range slices.Clone(s.claims) {
		if !c.waits(s.Host.Now()) || s.Host.Now() < c.wakeAt {
			continue
		}
		c.round++
		if len(c.pieces) == 1 { // a crowded link loses one piece of several all the time
			s.failed++
		}
		c.out = nil
		c.next = s.missingFrom(c, 0)
		if c.round == fetchRounds || c.onTrial() && c.round == doubtedRounds {
			s.drop(c)
			s.Learnt(c.relay, Unbrought, c.askedAt)
		}
	}
}

func (s *Search) drop(c *claim) {
	s.claims = slices.DeleteFunc(s.claims, func(other *claim) bool { return other == c })
}

func (s *Search) askForSize(q question) {
	rank, askedAt := s.Rank(), s.Host.Now()
	// Later tries are long, in case the relay has since gone back to an older release.
	short := q.try < shortTries && rank <= largestShortNumber && s.Short != nil && s.Short(q.relay.Key)
	s.Asked(q.relay, QuestionBytes(short))
	s.send(q, s.seal(q, wire.Probe{Rank: rank}, 0, short), func(answer wire.ProbeAnswer) {
		s.Timed(q.relay, s.Host.Now()-askedAt)
		// On a full link answers are late, and a repeat may be waiting for its turn already.
		s.questions = slices.DeleteFunc(s.questions, func(repeat question) bool { return repeat.relay.Key == q.relay.Key })
		switch {
		case rank != s.Rank():
			s.Ask(q.relay, q.try)
		case s.claimed(q.relay.Key): // an earlier answer has come
		case answer.Size == 0:
			s.Learnt(q.relay, NothingNewer, askedAt)
		case answer.Size > largestUpdate:
			s.Learnt(q.relay, Unproven, askedAt)
		default:
			s.takeClaim(&claim{question: q, rank: rank, size: answer.Size, askedAt: askedAt, trip: s.Host.Now() - askedAt})
		}
	})
}

func (s *Search) takeClaim(c *claim) {
	fetch := true
	if s.Trust != nil {
		fetch, c.doubted = s.Trust(c.relay)
	}
	if !fetch {
		return
	}
	c.piece = min(max(s.Rate(), leastPiece), maxPiece)
	c.pieces = make([][]byte, (c.size+c.piece-1)/c.piece)
	s.claims = append(s.claims, c)
	slices.SortStableFunc(s.claims, func(a, b *claim) int { return a.size - b.size })
	s.flush()
}

func (s *Search) askForPiece(c *claim) {
	if next := s.missingFrom(c, c.next); next < len(c.pieces) { // another claim may have got that far meanwhile
		c.next = next
	}
	number, offset := c.next, c.next*c.piece
	size := min(c.piece, c.size-offset)
	rushed := s.rushes()
	e := s.seal(c.question, wire.Probe{Rank: c.rank, Offset: offset}, size, false)
	if s.Fetched != nil {
		s.Fetched(c.relay, packetHeaders+len(e.request))
	}
	s.send(c.question, e, func(answer wire.ProbeAnswer) {
		if rushed {
			s.awaitRush()
		}
		// A claim that was given up still counts, since its piece may have waited a minute in a queue.
		if answer.Size == c.size && len(answer.Piece) >= size && c.rank == s.Rank() && c.pieces[number] == nil {
			c.pieces[number] = answer.Piece[:size]
			s.notePiece(c)
			s.noteAnswer(c, number)
			s.takeIfWhole(c)
			s.flush()
		} else if answer.Size != c.size {
			s.renewLike(c)
		}
	})
	if rushed {
		s.hurry(size)
	}
	c.out = append(c.out, number)
	c.next = s.missingFrom(c, number+1)
	// The piece crosses the link twice: once as padding.
	c.wakeAt = s.freeAt + (s.freeAt - s.Host.Now()) + max(leastRound, 2*c.trip)
}

// takeIfWhole also tries the pieces of other claims of the same size in place of those that were lost.
// Honest relays all serve the same bytes, and if one has lied, that try just fails.
func (s *Search) takeIfWhole(c *claim) {
	pieces := slices.Clone(c.pieces)
	for _, other := range s.claims {
		for i := range pieces {
			if pieces[i] == nil && other.isLike(c) {
				pieces[i] = other.pieces[i]
			}
		}
	}
	update, own := bytes.Join(pieces, nil), len(c.came) == len(c.pieces)
	if len(update) < c.size {
		return
	}
	taken := s.Take(update)
	if !taken && !own {
		s.spoilt = c.rank
		c.next = s.missingFrom(c, 0)
	}
	if !taken && (!own || !slices.Contains(s.claims, c)) {
		return
	}
	s.drop(c)
	if !taken && c.rank == s.Rank() {
		s.failed++
		s.Learnt(c.relay, Unproven, c.askedAt)
		return
	}
	s.flush()
}

// An exchange is a request, and what opens its answer.
type exchange struct {
	request []byte
	open    func(datagram []byte, answer *wire.ProbeAnswer) bool
}

func (s *Search) seal(q question, p wire.Probe, piece int, short bool) exchange {
	if short {
		request, read := newShortSealer(q.relay.Key).question(p.Rank, s.Host.Random)
		return exchange{request, func(datagram []byte, answer *wire.ProbeAnswer) (ok bool) {
			answer.Size, ok = read(datagram)
			return ok
		}}
	}
	sealer := newSealer(q.relay.Key)
	request := sealer.request(p, piece, s.Host.Random)
	return exchange{request, func(datagram []byte, answer *wire.ProbeAnswer) bool { return sealer.open(datagram, request, answer) }}
}

func (s *Search) send(q question, e exchange, answered func(wire.ProbeAnswer)) {
	request := e.request
	s.freeAt = s.Host.Now() + time.Duration(packetHeaders+len(request))*time.Second/time.Duration(max(s.Rate(), 1))
	if len(s.waiting) == mostWaiting {
		s.waiting[0].Stop()
		s.waiting = s.waiting[1:]
	}
	probe := &sent{at: s.Host.Now()}
	probe.Timer = s.Host.Probe(Address(q.relay, q.try), request, func(datagram []byte) {
		var answer wire.ProbeAnswer
		if e.open(datagram, &answer) {
			probe.Stop()
			s.waiting = slices.DeleteFunc(s.waiting, func(other *sent) bool { return other == probe })
			copy(s.trips[1:], s.trips[:])
			s.trips[0] = s.Host.Now() - probe.at
			answered(answer)
		}
	})
	s.waiting = append(s.waiting, probe)
	if len(s.waiting) == mostWaiting {
		s.freeAt = max(s.freeAt, s.waiting[0].at+min(max(2*slices.Min(s.trips[:]), leastWait), 2*leastWait))
	}
}

// Address is where a relay is sent a datagram. It starts with those that need no name server, whose answer would cost more than the probe.
func Address(relay roster.Relay, try int) string {
	var numeric, named []string
	for _, address := range relay.Addresses {
		if _, err := netip.ParseAddrPort(address); err == nil {
			numeric = append(numeric, address)
		} else {
			named = append(named, address)
		}
	}
	return append(numeric, named...)[try%len(relay.Addresses)]
}
