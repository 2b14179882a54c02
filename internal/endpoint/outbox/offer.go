package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An offer lists letters without their bodies. An owner that holds a letter nearly always has those before it, or their answers.
// So a few letters stand for a long backlog, and the rest are offered only while answers keep coming.

const (
	// longestRun is the most letters in a row that one offer lists.
	longestRun = 24
	// answerBytes is about what one answer costs, and wantBytes an owner's Want.
	answerBytes, wantBytes = 120, 256
)

// An offer is a stream's latest, with what the owners have said to it.
type offer struct {
	at        time.Duration
	nonce     uint64
	positions []uint64
	run       int    // how many of those are the first letters of the queue
	upTo      uint64 // the last letter that had left, and was not in flight
	refund    int    // what a poll has cost, until it brings news

	followUp host.Alarm

	lacking   [3]uint64 // by seat, the first saved letter that the owner has proved that it lacks
	rewoundTo uint64    // where uploads have been turned back to since, so that a second owner's want repeats nothing
	wants     int
}

// rewound reports whether uploads have been turned back to a letter since the offer.
func (f *offer) rewound(pos uint64) bool { return f.rewoundTo <= pos }

// sample picks at most n of some letters, evenly, with the first and the last.
func sample(letters []*message, n int) []*message {
	if len(letters) <= n {
		return letters
	}
	picked := make([]*message, n)
	for i := range picked {
		picked[i] = letters[i*(len(letters)-1)/(n-1)]
	}
	return picked
}

// sampleSize weighs an offer's bytes against those of letters that would go up again without need.
func (x *transmitter) sampleSize() int {
	if x.links.Budget().Thin() {
		return 4
	}
	return 8
}

func (x *transmitter) routeOf(m *message) wire.Route {
	id := x.env.Identity
	return wire.Route{From: id.Name, FromKey: id.KeyID(), To: m.row.Peer, ToKey: m.toKey}
}

// sendOffer returns what it has cost the link. So many of the letters, run, are the first that wait.
func (x *transmitter) sendOffer(s *stream, p *links.Path, letters []*message, run int) (cost int) {
	frame := &wire.Offer{Route: x.routeOf(letters[0])}
	s.offer = &offer{at: x.env.Now(), run: run, upTo: s.sent, rewoundTo: s.sent + 1}
	if len(s.flights) > 0 {
		s.offer.upTo = s.flights[0].pos - 1
	}
	for _, m := range letters {
		frame.Refs, s.offer.positions = append(frame.Refs, m.ref), append(s.offer.positions, m.pos)
		x.outbox.parts.People.Polled(&m.row)
	}
	frame.Unsaved = letters[len(letters)-1].pos > s.confirmed
	if letters[0].pos <= s.confirmed {
		frame.Nonce = 1 + x.env.Chance.Uint64N(1<<28-1) // four bytes, and too many for a relay to have asked for
	}
	s.offer.nonce = frame.Nonce
	p.Allow(2 * answerBytes * (len(letters) - 1)) // the first owner's answers pay for themselves, and the others' repeat them
	return x.repeat(p, frame) + budget.PacketOverhead
}

// poll asks the owners what has become of saved letters. An ack comes by itself, unless a relay
// fails on its way back, and the owners may have lost the letters.
func (x *transmitter) poll(s *stream) {
	w, ways := &s.wait, x.ways(s)
	if !w.hurried {
		w.polls++
	}
	s.via, w.latest, w.hurried = newerWay(ways, s.via, w.latest.at, ways[w.polls%len(ways)]), try{at: x.env.Now()}, false
	letters := sample(s.between(0, s.sent), 2)
	isFirst := s.offer == nil && x.isFreshFromLastRun(letters[len(letters)-1])
	cost := x.sendOffer(s, s.via, letters, 1)
	if isFirst {
		cost = x.links.Budget().CostAtStart(cost)
	}
	s.offer.refund = cost
	x.links.Budget().Charge(budget.Background, cost)
}

// newerWay prefers a path that has opened since the last try, to another relay, to the one whose turn it is. The paths
// that were tried before it may all have been stalled, or have led to a liar.
func newerWay(ways []*links.Path, last *links.Path, triedAt time.Duration, inTurn *links.Path) *links.Path {
	for _, p := range ways {
		if last != nil && p.Welcomed() && p.Since() > triedAt && p.Relay().Key != last.Relay().Key {
			return p
		}
	}
	return inTurn
}

// isFreshFromLastRun reports whether a message's ack is likely to come soon, and has no way to this run until it is asked for.
func (x *transmitter) isFreshFromLastRun(m *message) bool {
	const fresh = time.Hour
	return m.pos <= x.outbox.loaded && x.env.Host.Clock().Wall.Sub(time.UnixMilli(m.row.SentMs)).Abs() < fresh
}

// rewardPoll lets a poll that brought news pay for two more. So polls are quick while they are of
// use, and otherwise keep to their share of the link.
func (x *transmitter) rewardPoll(f *offer) {
	if f != nil && f.refund > 0 {
		x.links.Budget().Charge(budget.Background, -2*f.refund)
		f.refund = 0
	}
}

// awaitRestOfAnswers follows an ack that the latest offer may have brought. The next offer should know what the others say.
func (x *transmitter) awaitRestOfAnswers(s *stream, p *links.Path) {
	last, link := s.offer, x.links.Budget()
	linkTime := pace.Transfer(3*answerBytes*len(last.positions), link.Rate())
	if len(s.between(0, last.positions[last.run-1])) > 0 || x.env.Now() > last.at+4*link.RetryTimeout()+linkTime {
		return
	}
	x.env.After(&last.followUp, pace.Transfer(2*answerBytes, link.DownRate())+link.RoundTrip()/8, func() {
		if s.offer == last && s.standing == addressed && x.mayUpload() {
			x.followOffer(s, p)
		}
	})
}

// followOffer goes on through the backlog when an offer's whole run has proved to be acknowledged. If the acks have sums, samples
// close in on the last letter that the recipient has taken. Otherwise each needs its own ack, and each run is longer than the last.
func (x *transmitter) followOffer(s *stream, p *links.Path) {
	last := s.offer
	rest := s.between(0, min(last.upTo, s.sent))
	if len(rest) == 0 {
		return
	}
	run := min(len(rest), 4*last.run, longestRun)
	hasClaims := func(m *message) bool { return len(m.claims) > 0 }
	if before := rest[0].beforeAck; before == nil || before.RunSum == (wire.ID{}) || slices.ContainsFunc(rest[:run], hasClaims) {
		x.sendOffer(s, p, rest[:run], run)
		return
	}
	if unanswered, _ := slices.BinarySearch(last.positions, rest[0].pos); unanswered < len(last.positions) {
		rest = rest[:search(rest, last.positions[unanswered])]
	}
	x.sendOffer(s, p, sample(rest, x.sampleSize()), 1)
}

// A chase looks for acks that were lost. It is apart from the stream's phase, which steady sending never leaves.
type chase struct {
	before uint64 // a letter at this position is acknowledged, so those before it should be
	tries  int
	alarm  host.Alarm
}

// chaseAcks follows a sign that the recipient has all letters before a position.
func (x *transmitter) chaseAcks(s *stream, before uint64) {
	if len(s.between(0, before-1)) == 0 {
		return
	}
	if s.chase == nil {
		s.chase = new(chase)
		x.awaitAcks(s, before)
	}
	s.chase.before = max(s.chase.before, before)
}

// awaitAcks gives the acks of the letters before a position a while, since they may only have taken a slower way.
func (x *transmitter) awaitAcks(s *stream, before uint64) {
	c, link := s.chase, x.links.Budget()
	wait := timers.Poll.Wait(link.RetryTimeout(), c.tries, 0) + link.Wait(budget.Retries)
	x.env.After(&c.alarm, wait, func() {
		const mostTries = 8 // the polls go on after that
		missing := s.between(0, min(before-1, s.sent))
		switch {
		case len(s.between(0, c.before-1)) == 0 || c.tries == mostTries || s.standing != addressed || !x.mayUpload():
			s.endChase()
			return
		case len(missing) == 0:
			c.tries = 0
		case link.Wait(budget.Retries) == 0:
			ways, run := x.ways(s), min(len(missing), longestRun)
			link.Charge(budget.Retries, x.sendOffer(s, ways[c.tries%len(ways)], missing[:run], run))
			c.tries++
		}
		x.awaitAcks(s, min(c.before, s.sent+1))
	})
}

func (t *transfer) endChase() {
	if t.chase != nil {
		t.chase.alarm.Stop()
		t.chase = nil
	}
}

// takeWant answers an owner that lacks letters. Saved ones mostly go again only for two owners: one alone is being
// repaired, or lying.
func (x *transmitter) takeWant(p *links.Path, f *wire.Want) {
	s := x.outbox.streams[f.To]
	if s == nil || s.offer == nil || f.From != x.env.Identity.Name || !x.mayUpload() {
		return
	}
	last := s.offer
	if last.wants < len(last.lacking) {
		last.wants++
		p.Allow(wantBytes + wire.RefSize*len(last.positions))
	}
	saved, unsaved := x.firstWanted(s, f.Refs)
	for _, v := range f.Vouches {
		pair := x.env.Pairs.With(x.env.CellOf(s.to).Relays[v.Seat].Key)
		if last.lacking[v.Seat] == 0 && last.nonce != 0 && pair != nil && pair.CheckWant(f, last.nonce, v.Proof) {
			last.lacking[v.Seat] = saved
		}
	}
	switch byOne, byTwo := last.lackedBy(1), last.lackedBy(2); {
	case byTwo != 0 && !last.rewound(byTwo):
		x.rewardPoll(last)
		x.replaceLost(s, last.afterHeld(byTwo))
	case byOne != 0 && !last.rewound(byOne) && x.mayFillGap(s):
		x.replaceLost(s, last.afterHeld(byOne))
	case unsaved != 0 && !last.rewound(unsaved):
		x.rewind(s, max(last.afterHeld(unsaved), s.confirmed+1))
	}
	x.proceed(s)
}

// replaceLost uploads saved letters again. Owners that have lost those may have lost their bodies too, and no mail behind
// such a body is saved until they have vouched for it again.
func (x *transmitter) replaceLost(s *stream, from uint64) {
	for _, m := range s.enclosed {
		if body := m.body(); body != nil && body.open() && m.pos >= from {
			body.receipts, body.current = receipts{}, false
			body.doubt()
		}
	}
	x.rewind(s, from)
}

// mayFillGap allows saved letters to go again for one owner, when new mail can't be saved without that owner. It does so
// ever more seldom, so that a liar can't use it to fill the link.
func (x *transmitter) mayFillGap(s *stream) bool {
	now := x.env.Now()
	if !s.wait.metGap || len(s.unconfirmed()) == 0 || now < s.gapFill.notBefore {
		return false
	}
	if s.gapFill.behind != s.saved {
		s.gapFill = gapFill{behind: s.saved}
	}
	s.gapFill.notBefore = now + pace.Backoff(timers.SlowestRetry, s.gapFill.count, timers.Refusal.Longest)
	s.gapFill.count++
	return true
}

// A gapFill counts the times that saved letters have gone again for one owner, with nothing new saved since.
type gapFill struct {
	behind    uint64 // the last saved letter
	count     int
	notBefore time.Duration
}

// firstWanted finds the first confirmed letter of the latest offer that is among some refs, and the first other. Zero stands for none.
func (x *transmitter) firstWanted(s *stream, refs []wire.Ref) (saved, unsaved uint64) {
	for _, pos := range slices.Backward(s.offer.positions) {
		m := s.after(pos - 1)
		switch {
		case m == nil || m.pos != pos || !slices.Contains(refs, m.ref):
		case pos <= s.confirmed:
			saved = pos
		default:
			unsaved = pos
		}
	}
	return saved, unsaved
}

// lackedBy is the first saved letter that so many owners lack, or zero.
func (f *offer) lackedBy(owners int) uint64 {
	lacking := slices.DeleteFunc(slices.Clone(f.lacking[:]), func(pos uint64) bool { return pos == 0 })
	if len(lacking) < owners {
		return 0
	}
	slices.Sort(lacking)
	return lacking[owners-1]
}

// afterHeld is where uploads must start again for an owner whose first want is at a position. It may lack any of the letters
// that the offer skipped before that one.
func (f *offer) afterHeld(wanted uint64) uint64 {
	if at := slices.Index(f.positions, wanted); at > 0 {
		return f.positions[at-1] + 1
	}
	return wanted
}
