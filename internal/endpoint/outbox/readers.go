package outbox

import (
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A phone that does not know the form of a letter to many would leave it waiting, and all later mail behind it. So a key
// is sent that form only once two of its owners have proved that it has said that it reads it. That is stored. A key with no
// such word is sent its letters singly, and is asked about again after a while. A phone can go back to an older
// release, so one owner's word that it has makes the device ask again. If two then say no, the letter is sealed again singly.

// A canvass asks owners about the keys for which crowds' messages wait.
type canvass struct {
	sharer *sharer

	waiting map[string]*gathering // by cell
	cells   []string              // of those, in turn
	asked   map[[8]byte]*request
	flying  int // bytes
	alarm   host.Alarm
}

// A request is one frame's names, with what their owners have said.
type request struct {
	frame    *wire.ReadersRequest
	messages []*message
	keys     []wire.KeyID
	cell     roster.Cell
	size     int

	answers [3]*wire.Readers // by seat
	tries   int
	tried   []*links.Path
	sentAt  time.Duration
	late    host.Alarm
}

func (c *canvass) busy() bool { return len(c.asked)+len(c.cells) > 0 }

func (c *canvass) add(m *message) {
	env := c.sharer.env
	cell := env.CellOf(m.row.Peer).Name
	if c.waiting[cell] == nil {
		c.waiting[cell], c.cells = new(gathering), append(c.cells, cell)
	}
	c.waiting[cell].add(m, env.Now())
	c.alarm.NoLater(env.Host, c.sharer.dueAt(c.waiting[cell], false), c.serve)
}

// doubt follows an unproved word that a letter which has left is too new for its recipient.
func (c *canvass) doubt(m *message) {
	s, now := m.stream, c.sharer.env.Now()
	if m.inCrowd && m.sharing != held && now >= s.trustUntil {
		m.sharing, s.trustUntil = held, now+timers.DoubtReaderAgain
		c.add(m)
	}
}

// unshare seals a stream's mail again from a letter to many on. What is shown as saved stays so, since its owners keep those
// letters too. A blank message has nothing else, so its letter waits for an upgrade.
func (o *Outbox) unshare(m *message) {
	var l wire.Letter
	if o.sentLetterOf(m, &l) && l.Form == wire.Shared && !m.row.Blank {
		o.unseal(m.stream, m.pos)
	}
}

// sentLetterOf reads the letter of a message that has left, and still waits for its ack.
func (o *Outbox) sentLetterOf(m *message, l *wire.Letter) (sound bool) {
	if o.transmitter.sentWith(m.ref) == m && m.stage < acknowledged {
		_, sound = o.storedLetter(m, l)
	}
	return sound
}

// serve asks about names a little faster than their letters can leave.
func (c *canvass) serve() {
	o := c.sharer.outbox
	room := budget.BlindBytes
	if o.parts.Links.Budget().ThinForMail() {
		room = pace.Small
	}
	for passed := 0; passed < len(c.cells) && c.flying < max(room, o.transmitter.window.Flying()/2) && o.transmitter.mayUpload(); {
		if c.flying > 0 && !o.parts.Links.HasRoom(budget.Letters, &c.alarm, c.serve) {
			return
		}
		cell, g := c.cells[0], c.waiting[c.cells[0]]
		c.cells = append(pace.Shift(c.cells), cell)
		if due := c.sharer.dueAt(g, false); due > o.env.Now() {
			c.alarm.NoLater(o.env.Host, due, c.serve)
			passed++
			continue
		}
		some := g.messages[:min(len(g.messages), wire.MostShared)]
		if g.messages, passed = g.messages[len(some):], 0; len(g.messages) == 0 {
			c.cells = c.cells[:len(c.cells)-1]
			delete(c.waiting, cell)
		}
		c.ask(cell, some)
	}
}

func (c *canvass) ask(cell string, messages []*message) {
	o, r := c.sharer.outbox, &request{frame: new(wire.ReadersRequest)}
	for _, m := range messages {
		to := o.parts.Cards.Usable(m.row.Peer)
		if to == nil || o.env.CellOf(to.Name).Name != cell {
			c.sharer.release(m)
			continue
		}
		key := to.KeyID()
		r.messages, r.keys, r.cell = append(r.messages, m), append(r.keys, key), *o.env.CellOf(to.Name)
		r.frame.Name, r.frame.Keys = to.Name, append(r.frame.Keys, wire.KeyStart(key[:]))
	}
	if len(r.messages) == 0 {
		return
	}
	o.env.Host.Random(r.frame.Nonce[:])
	r.size = links.Cost(r.frame)
	c.asked[r.frame.Nonce], c.flying = r, c.flying+r.size
	c.try(r)
}

// try asks through each way in turn, and then makes do with the answers that have come.
func (c *canvass) try(r *request) {
	o := c.sharer.outbox
	set, ways := o.parts.Links, o.parts.Links.Ways(r.cell.Name)
	switch {
	case !o.transmitter.mayUpload():
		c.end(r, false)
		return
	case r.tries >= len(ways), r.heard() >= 2:
		c.end(r, true)
		return
	case r.tries == 0 || set.MayRepeat(r.sentAt, r.size, nil):
		ways[r.tries].Send(r.frame)
		r.tried, r.tries, r.sentAt = append(r.tried, ways[r.tries]), r.tries+1, o.env.Now()
	default:
		set.Probe(ways[r.tries-1])
	}
	c.await(r, math.MaxInt64)
}

// await gives a request the time of the link's queue. That is looked at again now and then, since after a break it may be gone at once.
func (c *canvass) await(r *request, latest time.Duration) {
	env, link := c.sharer.env, c.sharer.outbox.parts.Links.Budget()
	due := min(latest, env.Now()+link.RetryTimeout()+pace.Transfer(2*link.Unanswered(), link.Rate()))
	if look := env.Now() + timers.SlowestRetry; look < due {
		r.late.Set(env.Host, look, func() { c.await(r, due) })
	} else {
		r.late.Set(env.Host, due, func() { c.try(r) })
	}
}

func (r *request) heard() (owners int) {
	for _, f := range r.answers {
		if f != nil {
			owners++
		}
	}
	return owners
}

// ayes counts the owners that say that the name at a place reads the form.
func (r *request) ayes(place int) (owners int) {
	for _, f := range r.answers {
		if f != nil && f.Has(place) {
			owners++
		}
	}
	return owners
}

func (c *canvass) take(p *links.Path, f *wire.Readers) {
	o, r := c.sharer.outbox, c.asked[f.Nonce]
	if r == nil || r.answers[f.Vouch.Seat] != nil {
		return
	}
	var keys []wire.KeyID
	for place, key := range r.keys {
		if f.Has(place) {
			keys = append(keys, key)
		}
	}
	if pair := o.env.Pairs.With(r.cell.Relays[f.Vouch.Seat].Key); pair == nil || !pair.CheckReaders(r.frame, f, keys) {
		return
	}
	p.Earned()
	if r.answers[f.Vouch.Seat] = f; r.heard() == 1 && r.tries == 1 {
		o.parts.Links.MailCleared(r.sentAt, r.size)
	} else if r.heard() == 1 {
		for _, late := range r.tried[:max(slices.Index(r.tried, p), 0)] {
			o.parts.Links.Missed(late) // the letters that follow should not wait for the same relays again
		}
	}
	split := false
	for place := range r.keys {
		split = split || r.ayes(place) == 1
	}
	if r.heard() == 3 || r.heard() == 2 && !split {
		c.end(r, true)
	}
}

// end stores what two owners have said. With no verdict, the messages are asked about afresh when they can leave.
func (c *canvass) end(r *request, verdict bool) {
	o := c.sharer.outbox
	r.late.Stop()
	delete(c.asked, r.frame.Nonce)
	c.flying -= r.size
	for place, m := range r.messages {
		if s := m.stream; r.ayes(place) >= 2 {
			s.reader = r.keys[place]
			s.save(o.env.Store)
		} else if verdict && r.heard() >= 2 {
			s.singlyUntil = o.env.Now() + timers.AskReadersAgain
			if r.heard()-r.ayes(place) >= 2 && m.left {
				s.reader = wire.KeyID{}
				s.save(o.env.Store)
				o.unshare(m)
			}
		} else if verdict {
			m.sharing = alone
		}
		c.sharer.release(m)
	}
	c.sharer.resume()
}
