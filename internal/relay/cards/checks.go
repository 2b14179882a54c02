package cards

import (
	"slices"
	"sync"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/roster"
)

// Links' chores overlap, but records are verified in one job at a time. A roster must find room in their lane, and a new
// relay is brought the same cards by all their keepers at once.
type checks struct {
	waiting []*check
	running bool
}

// A check is the records of one frame that the relay lacks.
type check struct {
	from *mesh.Contact
	news []*card.Card
	done func()
}

// checkWaiting joins as many checks as one frame could have filled, and leaves out what earlier jobs have stored.
func (d *Directory) checkWaiting() {
	q := &d.checks
	if q.running || len(q.waiting) == 0 {
		return
	}
	var joined []*check
	good := card.Good
	for records := 0; len(q.waiting) > 0; q.waiting = pace.Shift(q.waiting) {
		c := q.waiting[0]
		c.news = slices.DeleteFunc(c.news, func(news *card.Card) bool { return d.table.has(news.Bytes()) })
		if records += len(c.news); records > wire.MaxBatch && len(joined) > 0 {
			break
		}
		if joined = append(joined, c); !d.Complete() && c.from.MayHandIn() {
			good = goodOnTwoCores
		}
	}
	wide := d.wide
	q.running = true
	d.node.Host.InLane(host.TrustLane, func() { keepGood(joined, good, wide) }, func() {
		for _, c := range joined {
			d.spread(c.from, c.news)
		}
		for _, c := range joined {
			c.done() // the link's next frame may then join the next job
		}
		q.running = false
		d.checkWaiting()
	})
}

// keepGood verifies a true record once. Each frame has a batch of its own, so that a forgery spoils no other link's records.
func keepGood(joined []*check, good func([]*card.Card, *roster.Roster) []*card.Card, r *roster.Roster) {
	passed := make(map[string]bool)
	hasPassed := func(c *card.Card) bool { return passed[string(c.Bytes())] }
	for _, c := range joined {
		for _, news := range good(slices.DeleteFunc(slices.Clone(c.news), hasPassed), r) {
			passed[string(news.Bytes())] = true
		}
		c.news = slices.DeleteFunc(c.news, func(news *card.Card) bool { return !hasPassed(news) })
	}
}

// goodOnTwoCores is for a relay that delivers nothing until it has checked every end.
func goodOnTwoCores(records []*card.Card, r *roster.Roster) []*card.Card {
	half := len(records) / 2
	var first []*card.Card
	var checking sync.WaitGroup
	checking.Go(func() { first = card.Good(records[:half], r) })
	second := card.Good(records[half:], r)
	checking.Wait()
	return slices.Concat(first, second)
}
