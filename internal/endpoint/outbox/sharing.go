package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// When a crowd's message is next to be sealed in its stream, it waits here for others like it. Nothing of that is stored,
// and anything may happen to it meanwhile. So each is looked at again in the turn that seals it.

// A sharing is a message's standing with the sharer.
type sharing uint8

const (
	free  sharing = iota
	held          // the sharer will seal it, or release it
	alone         // it is to be sealed singly
)

const (
	// mostAhead bounds the letters that are sealed before they can leave. After a crash each of those would have to be offered.
	mostAhead = 8 * wire.MostShared
	// leastShares is the fewest letters that are worth a tree.
	leastShares = 4
)

// A sharer seals crowds' messages together.
type sharer struct {
	env     *env.Env
	outbox  *Outbox
	canvass canvass

	open    map[likeness]*batch // that may grow
	batches []*batch            // all that wait, the oldest first
	sealing int                 // messages whose boxes are being made
	alarm   host.Alarm
}

// A likeness is the same for messages whose labels have much in common.
type likeness struct {
	salt                     letter.Salt
	text, fields, fieldBytes int
}

func likenessOf(m *message) likeness {
	like := likeness{salt: m.salt, text: m.row.TextSize(), fields: len(m.row.Fields)}
	for _, field := range m.row.Fields {
		like.fieldBytes += len(field.Value)
	}
	return like
}

// A gathering is messages that wait for more like them.
type gathering struct {
	messages        []*message
	since, joinedAt time.Duration
}

func (g *gathering) add(m *message, now time.Duration) {
	if len(g.messages) == 0 {
		g.since = now
	}
	g.messages, g.joinedAt = append(g.messages, m), now
}

// dueAt is when a gathering is to wait no longer: at once if it is full, and otherwise after a lull, or several in all.
// Cards and owners' answers come in bursts, which are further apart on a longer link. If more are sure to come, no lull counts.
func (h *sharer) dueAt(g *gathering, moreToCome bool) time.Duration {
	const mostLulls = 8
	if len(g.messages) >= wire.MostShared {
		return 0
	}
	lull := min(max(h.outbox.parts.Links.Budget().RoundTrip()/4, timers.LeastLull), timers.LongestLull)
	if moreToCome {
		return g.since + mostLulls*lull
	}
	return min(g.joinedAt+lull, g.since+mostLulls*lull)
}

// A batch is the messages that are to be under one signature.
type batch struct {
	likeness
	gathering
	priority priority

	ephemeral [32]byte
	boxes     []*letter.Box // nil where one could not be made
}

func newSharer(o *Outbox) *sharer {
	h := &sharer{env: o.env, outbox: o, open: make(map[likeness]*batch)}
	h.canvass = canvass{sharer: h, waiting: make(map[string]*gathering), asked: make(map[[8]byte]*request)}
	return h
}

// mayShare leaves out what has been sealed before, and what has claims, since those cost each name more than its letter.
func (h *sharer) mayShare(m *message) bool {
	return m.inCrowd && m.sharing != alone && h.env.Roster().LettersToMany && !m.left && !m.spoilt && !m.row.Blank && len(m.claims) == 0
}

// takes reports whether the sharer has taken a message that is next to be sealed.
func (h *sharer) takes(m *message) bool {
	if !h.mayShare(m) {
		return false
	}
	s := m.stream
	switch to := h.outbox.parts.Cards.Usable(s.to); {
	case to == nil:
		return false
	case m.sharing == held:
	case s.reader == to.KeyID():
		h.join(m)
	case h.env.Now() < s.singlyUntil:
		return false
	default:
		h.canvass.add(m)
	}
	m.sharing = held
	return true
}

// release gives a message back to its stream.
func (h *sharer) release(m *message) {
	if m.sharing == held {
		m.sharing = free
	}
	if !m.stream.empty() {
		h.outbox.sealNext(m.stream)
	}
}

func (h *sharer) join(m *message) {
	like := likenessOf(m)
	b := h.open[like]
	if b == nil {
		b = &batch{likeness: like, priority: ordinary}
		h.open[like], h.batches = b, append(h.batches, b)
	}
	b.add(m, h.env.Now())
	b.priority = min(b.priority, m.stream.priority())
	if len(b.messages) == wire.MostShared {
		delete(h.open, like)
	}
	h.alarm.NoLater(h.env.Host, h.dueAt(&b.gathering, h.canvass.busy()), h.serve)
}

// resume follows uploads, which may have made room.
func (h *sharer) resume() {
	if len(h.batches) > 0 {
		h.alarm.NoLater(h.env.Host, h.env.Now(), h.serve)
	}
	if len(h.canvass.cells) > 0 {
		h.canvass.alarm.NoLater(h.env.Host, h.env.Now(), h.canvass.serve)
	}
}

// serve starts on the batches that are due, for as long as few letters wait for the link.
func (h *sharer) serve() {
	h.batches = slices.DeleteFunc(h.batches, func(b *batch) bool {
		if h.sealing+h.outbox.transmitter.waitingIn(b.priority, b.messages[0].row.Post) >= mostAhead {
			return false
		}
		if due := h.dueAt(&b.gathering, h.canvass.busy()); due > h.env.Now() {
			h.alarm.NoLater(h.env.Host, due, h.serve)
			return false
		}
		if h.open[b.likeness] == b {
			delete(h.open, b.likeness)
		}
		h.makeBoxes(b)
		return true
	})
}

// makeBoxes does that off the loop, and then seals the batch.
func (h *sharer) makeBoxes(b *batch) {
	cards := make([]*card.Card, len(b.messages))
	for i, m := range b.messages {
		cards[i] = h.outbox.parts.Cards.Usable(m.row.Peer)
	}
	h.env.Host.Random(b.ephemeral[:])
	h.sealing, b.boxes = h.sealing+len(cards), make([]*letter.Box, len(cards))
	h.env.Host.Background(func() {
		for i, to := range cards {
			if to != nil {
				b.boxes[i], _ = letter.NewBox(h.env.Identity, to, b.ephemeral) // sealing it singly says what is wrong
			}
		}
	}, func() {
		h.letLeave(h.seal(b), len(cards))
		for _, m := range b.messages {
			h.release(m)
		}
	})
}

// isNext reports whether the message is what sealNext would seal now, and to that key.
func (h *sharer) isNext(m *message, box *letter.Box) bool {
	s, to := m.stream, h.outbox.parts.Cards.Usable(m.row.Peer)
	return s.standing == addressed && s.after(s.sealed) == m && !h.outbox.isHeldBack(m) && h.mayShare(m) &&
		to != nil && to.KeyID() == box.Route().ToKey && s.reader == to.KeyID()
}

// seal stores the letters of those messages that can still have them, and returns those.
func (h *sharer) seal(b *batch) (sealed []*message) {
	o := h.outbox
	if !o.transmitter.mayUpload() {
		return nil
	}
	now, guessed, ok := o.dater.now(o.parts.BreakUndated())
	if !ok {
		return nil
	}
	said, seconded := o.dater.seconded()
	var shares []letter.Share
	for i, m := range b.messages {
		if b.boxes[i] == nil {
			m.sharing = alone
			continue
		}
		if seconded && !m.stream.empty() {
			o.checkDates(m.stream, said)
		}
		if !h.isNext(m, b.boxes[i]) {
			continue
		}
		content := m.label(m.text(o.env.Store))
		if letter.IDOf(o.key(), m.row.Peer, m.salt, content) != m.ref.ID { // the disk has damaged its text
			m.sharing = alone
			continue
		}
		sealed, shares = append(sealed, m), append(shares, letter.Share{Box: b.boxes[i], Salt: m.salt, Label: content})
	}
	if len(sealed) < min(leastShares, o.leastCrowd()) {
		for _, m := range sealed {
			m.sharing = alone
		}
		return nil
	}
	for i, m := range sealed {
		route := shares[i].Box.Route()
		shares[i].Letter, shares[i].Key = o.headerFor(m, route, now, guessed), o.keyFor(m, route, now)
	}
	letter.SealShared(o.env.Identity.Key, b.ephemeral, shares)
	for i, m := range sealed {
		o.keepLetter(m, shares[i].Letter, letter.RefOf(shares[i].Letter))
		m.stream.guessed = m.stream.guessed || guessed
		m.stream.save(o.env.Store)
	}
	return sealed
}

// letLeave is noteSealed for a batch. All its letters have their turns before the first leaves, or that would go alone.
func (h *sharer) letLeave(sealed []*message, count int) {
	x, eras := h.outbox.transmitter, make([]int, len(sealed))
	for i, m := range sealed {
		eras[i] = m.stream.era
	}
	h.env.Store.Sync(func() {
		for i, m := range sealed {
			if s := m.stream; s.era == eras[i] && !s.empty() {
				s.durable = max(s.durable, m.pos)
				h.outbox.parts.Moved(s.to)
				x.review(s)
			}
		}
		h.sealing -= count
		x.flush()
		h.resume()
	})
}
