package outbox

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	// With fewer unacknowledged letters than this, the loop has time for their answers, and a job would only add a wake-up.
	busyLetters = 8
	// mostUnchecked bounds what a flood of answers can hold in memory.
	mostUnchecked = 512
)

// An answerChecker checks a busy sender's answers off the loop, where their signatures would take a quarter of its time.
// They are still taken in the order in which they came.
type answerChecker struct {
	outbox  *Outbox
	waiting []*heardAnswer
	running bool
}

type heardAnswer struct {
	path   *links.Path
	answer *wire.Answer
	key    roster.Key // of the recipient's card, when the answer came

	checked, signed bool
}

// signedBy uses the job's verdict only if that was about this very key.
func (h *heardAnswer) signedBy(key roster.Key) bool {
	if h.checked && h.key == key {
		return h.signed
	}
	return letter.AnswerSigned(key, h.answer)
}

func (c *answerChecker) add(p *links.Path, a *wire.Answer) {
	o, h := c.outbox, &heardAnswer{path: p, answer: a}
	c.waiting = append(c.waiting, h)
	if m := o.byID[a.Ref.ID]; m != nil {
		if holder := o.parts.Cards.Usable(m.row.Peer); holder != nil {
			h.key = holder.Key
		}
	}
	if h.key == (roster.Key{}) || len(o.byID) < busyLetters || len(c.waiting) > mostUnchecked {
		c.takeAll()
	} else {
		c.start()
	}
}

// start keeps one job under way. The answers that come meanwhile share the next.
func (c *answerChecker) start() {
	if c.running || len(c.waiting) == 0 {
		return
	}
	c.running = true
	batch, signed := c.waiting, make([]bool, len(c.waiting))
	c.outbox.env.Host.Background(func() {
		for i, h := range batch {
			signed[i] = letter.AnswerSigned(h.key, h.answer)
		}
	}, func() {
		for i, h := range batch {
			h.checked, h.signed = true, signed[i]
		}
		for len(c.waiting) > 0 && c.waiting[0].checked {
			c.takeFirst()
		}
		c.running = false
		c.start()
	})
}

// takeAll does not wait for the job.
func (c *answerChecker) takeAll() {
	for len(c.waiting) > 0 {
		c.takeFirst()
	}
}

// takeFirst does not clear the answer's place, which a job may be reading.
func (c *answerChecker) takeFirst() {
	h := c.waiting[0]
	c.waiting = c.waiting[1:]
	c.outbox.takeAnswer(h)
}
