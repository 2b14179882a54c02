package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A relay may send as much new mail as it has, and answers to the device's requests. It may also send what it
// could not know to be useless. Beyond that it is granted a little of the downlink, for rosters and notices. A
// relay that overruns its grant is keeping mail and rosters from the device, and its path is closed.
//
// It is banned only if the excess must be its own doing. And no ban keeps a device from its last way in for
// longer than the link needs to recover.

type grant struct {
	read     int64 // of the link's bytes, as last seen
	readAt   time.Duration
	latest   int           // bytes in the last read
	spent    int           // bytes that nothing has paid for yet
	owedFrom time.Duration // none of those had come by then
	doubtful int           // useless bytes for which an honest relay may not be to blame
	repeats  int           // bytes that were excused, since the relay was last penalised for them
	timeout  time.Duration // the retry timeout from before those bytes, since a flood lengthens it

	fetching      map[uint64]chunkRange // by handle: what was asked for, and may still come
	unwanted      int                   // the bytes of such chunks, for downloads that have stopped
	unwantedUntil time.Duration
	lent          int // what unwanted has paid since the relay last brought something new

	overrun host.Alarm
}

type chunkRange struct{ from, until int }

// A ban keeps a home relay from being dialled.
type ban struct {
	overruns    int // in a row
	bannedUntil time.Duration
	restUntil   time.Duration // stands in for bannedUntil while no other home relay serves the device
}

const (
	// The grant is a quarter of the link's rate only up to slowGrant bytes a second. A slow link's rate can be
	// overestimated several times, since small exchanges hide in the noise of its round trip.
	slowGrant = 1000
	// answersBytes is the most that honest answers to one request come to, but for a name's records.
	answersBytes = 512
	// carriedBytes is the most that an entry relay passes on from one owner for one request (relay/ingress/credit.go).
	carriedBytes = 3 << 10
	// slotsBytes is the most that three relays can name of one address.
	slotsBytes = 3 * wire.MostSlots * 10
	// noticeBytes is what the notice costs that may have had the device ask for a copy.
	noticeBytes = 400
	// leastOverrun is what any relay may send unpaid.
	leastOverrun = 3 * wire.MaxPart
)

// Allow pays for what a relay has sent, or will send.
func (g *grant) Allow(bytes int) {
	g.spent = max(g.spent-bytes, -2*wire.MaxPart)
	g.settled()
}

// settled ends the time to pay, once nothing is owed. Otherwise that time could run out just as the next bytes are
// read, and before the frames in them have been looked at.
func (g *grant) settled() {
	if g.spent <= leastOverrun {
		g.overrun.Stop()
	}
}

// noteSent allows for a request's answers.
func (p *Path) noteSent(frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Upload, *wire.Offer, *wire.OfferClaim, *wire.Ask, *wire.Lookup:
		p.addDoubtful(carriedBytes)
		p.Allow(answersBytes)
	case *wire.Bundle:
		p.addDoubtful(carriedBytes * len(f.Letters))
		p.Allow(answersBytes * len(f.Letters))
	case *wire.FreshnessRequest, *wire.ReadersRequest:
		p.Allow(answersBytes)
	case *wire.SlotsRequest:
		p.addDoubtful(slotsBytes * len(f.Addresses))
		p.Allow(answersBytes)
	case *wire.RollRequest:
		relays := 3 * len(p.set.env.Roster().Cells)
		answer := relays / 8
		if f.Itemised {
			answer += relays * wire.ShortTag
		}
		p.Allow(answersBytes + wire.MaxRolls*answer)
	case *wire.Fetch:
		p.noteFetch(f)
	}
}

// noteFetch allows for the chunks that may be on their way when a download stops, turns away or starts afresh.
func (p *Path) noteFetch(f *wire.Fetch) {
	asked, open := p.fetching[f.Handle]
	if now := p.set.env.Now(); !open || f.Stop || f.Blob != nil || f.Until <= f.From {
		if now > p.unwantedUntil {
			p.unwanted, p.lent = 0, 0
		}
		p.unwanted += max(asked.until-asked.from, 0) * wire.ChunkSize * 9 / 8
		p.unwantedUntil, asked.from = now+timers.LongestQueue, f.From
	}
	if p.fetching == nil {
		p.fetching = make(map[uint64]chunkRange)
	}
	p.fetching[f.Handle] = chunkRange{asked.from, f.Until}
	if f.Stop {
		delete(p.fetching, f.Handle)
	}
}

// NoteChunks takes chunks that have come. A relay sends them in order, so no earlier one is on its way.
func (p *Path) NoteChunks(f *wire.Chunks) {
	if asked, open := p.fetching[f.Handle]; open {
		p.fetching[f.Handle] = chunkRange{max(asked.from, f.First), asked.until}
	}
}

// excusable leaves out any padding.
func excusable(frame wire.Frame) int { return min(Cost(frame), 2*wire.MaxPart) }

// A Use is what the inbox made of a frame. One that it says nothing of is left unpaid.
type Use uint8

const (
	NewLetter Use = iota // a letter that the device did not have
	Needed               // true, and asked for or news
	Copy                 // a letter that another way has just brought or that was asked for, or a notice of a true one
	Stale                // a letter that the device answered long ago, which this relay may not know
	Unchecked            // a letter that the device cannot check, for which the relay may not be to blame
)

// Account pays a relay for a frame, as far as it was of use.
func (p *Path) Account(frame wire.Frame, use Use) {
	l := p.set
	switch use {
	case NewLetter:
		delivered, isLetter := frame.(*wire.Deliver)
		l.Pushed(p, isLetter && len(delivered.Letter.Seal) <= pace.SmallSealed)
	case Needed:
		p.Allow(min(Cost(frame), 4*wire.MaxPart))
	case Copy:
		p.Allow(excusable(frame) + noticeBytes)
		l.Repeated(p)
	case Stale:
		l.excuseRepeat(p, excusable(frame))
		l.Repeated(p)
	case Unchecked:
		p.addDoubtful(excusable(frame))
	}
}

func (g *grant) addDoubtful(bytes int) { g.doubtful = min(g.doubtful+bytes, 1<<30) }

// excuseRepeat is for a letter that the device has already, from a relay that it has not told so.
//
// The lead was asked to push all that it holds, so its letter is paid for, and the standbys' copies too. But a lead
// that has many loses its place, or a liar could fill the link with old mail. A standby may be pushing what comes
// before a letter that it was asked for, so it is not paid, and not blamed either.
func (l *Set) excuseRepeat(p *Path, cost int) {
	if p != l.mailLead() {
		p.addDoubtful(cost)
		return
	}
	for _, each := range l.ranked {
		each.Allow(cost)
	}
	if p.repeats += cost; p.repeats >= leastOverrun {
		p.repeats = 0
		l.Missed(p)
	}
}

// meter charges a path for what it has brought since it was last heard.
func (p *Path) meter() {
	l := p.set
	now, read := l.env.Now(), p.link.BytesRead()
	if p.spent > 0 {
		p.spent = max(p.spent-int((now-p.readAt).Seconds()*float64(max(min(l.budget.BestRate()/4, slowGrant), l.budget.BestRate()/32))), 0)
	}
	if p.spent <= 0 {
		p.timeout, p.owedFrom = min(l.budget.RetryTimeout(), timers.LongestTrip), p.readAt
	}
	p.latest = int(read - p.read)
	l.budget.Hear(p.latest)
	p.spent, p.read, p.readAt = p.spent+p.latest, read, now
	if now <= p.unwantedUntil && p.spent > leastOverrun/2 {
		paid := min(p.unwanted, p.spent)
		p.spent, p.unwanted, p.lent = p.spent-paid, p.unwanted-paid, p.lent+paid
	}
	// The frames that these bytes hold may still turn out to be new mail.
	if p.overruns() && !p.overrun.IsSet() {
		l.env.After(&p.overrun, p.timeout, func() { p.enforceGrant() })
	}
}

func (p *Path) overruns() bool { return p.excess() > 0 }

// excess is what the relay has sent beyond its grant. It allows for one window of repeats, which a relay
// that has just lost the lead had in flight. Each recent ban halves that allowance, since a flood drives up
// the estimates from which the window is worked out.
func (p *Path) excess() int {
	window := int(2 * p.timeout.Seconds() * float64(p.set.budget.BestRate()))
	return p.spent - leastOverrun - window>>p.recentBans()
}

func (p *Path) recentBans() int {
	if s := p.seat; s != nil && p.set.env.Now() < s.bannedUntil+timers.LongestBan {
		return s.overruns
	}
	return 0
}

func (p *Path) enforceGrant() {
	l, now := p.set, p.set.env.Now()
	if !p.overruns() {
		return
	}
	// What an owner has saved up ends with the link, so a new one is all that an honest relay needs.
	blamed := p.excess() > p.doubtful
	if blamed {
		l.env.Log.Warn("a relay sends far more than it was asked for", "relay", p.relay.Name)
	} else {
		l.env.Log.Info("a relay passes on much that is of no use", "relay", p.relay.Name)
	}
	if s := p.seat; s != nil {
		// A fast link's rate is often underrated, but the bytes cannot have taken longer than they did.
		took := min(pace.Transfer(p.spent, l.budget.BestRate()), now-p.owedFrom)
		rest := min(timers.RestPerFlood*took, timers.LongestBan)
		bans := p.recentBans()
		s.ban = ban{overruns: bans, bannedUntil: now + rest}
		if blamed {
			// The first time may be chance, such as a long roster that three relays sent at once.
			length := pace.Backoff(timers.FirstBan, 2*bans, timers.LongestBan)
			s.ban = ban{overruns: bans + 1, bannedUntil: now + length, restUntil: now + min(max(rest, timers.FirstBan), length)}
		}
	}
	l.Fail(p)
}

// banEnd is when a home relay may be dialled again.
func (l *Set) banEnd(s *seat) time.Duration {
	if slices.ContainsFunc(l.ranked, (*Path).AtHome) {
		return s.bannedUntil
	}
	return s.restUntil
}

// Earned notes that a relay has brought something new, which pays for all that it has sent, and for
// the others' copies of it.
func (p *Path) Earned() {
	earned := max(p.spent, p.latest)
	for _, other := range p.set.ranked {
		if other != p {
			other.Allow(earned)
		}
	}
	p.spent, p.latest = min(p.spent, 0), 0
	// Bytes are charged before their frames are looked at, so the chunks of a stopped download may be yet to come.
	p.unwanted, p.lent = p.unwanted+p.lent, 0
	p.settled()
}
