package mesh

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A choreQueue does the slow work that links bring: checking cards and parcels, and answering
// rounds. It does one chore at a time and takes the links in turn. So catching up leaves room for
// live mail, and each link's answers stay in order.
type choreQueue struct {
	waiting  []*Contact
	bytes    [pools]int // what waits in each
	onDisk   [pools]int // answers that wait for a sync
	unbilled wire.Frame // the one that is being handled, until a chore is charged for it
	encoded  []byte     // room to measure it in
	busy     bool       // a chore, or a pause, is under way
	running  bool       // doChores is on the stack
}

type chore struct {
	size int
	pool pool
	run  func(done func())
}

// A pool is the memory that the chores of one kind of link share.
type pool int

const (
	strangersPool pool = iota
	knownPool
	pools
)

func (c *Contact) pool() pool {
	if c.role == Stranger {
		return strangersPool
	}
	return knownPool
}

const (
	choresATurn   = 16 // the host charges a chore that had to wait to no link, so pause often
	choreOverhead = 1 << 10
)

// poolBytes bound what waits for one link, and for all. A link that keeps to its modest part is never closed for
// the others, since every relay of a large network may be handing mail to one cell.
var poolBytes = [pools]struct{ link, all, modest int }{
	strangersPool: {1 << 20, 4 << 20, 0},
	knownPool:     {32 << 20, 64 << 20, 4 << 20},
}

// Enqueue runs a chore after the link's earlier ones. Size is the memory that it holds meanwhile, and counts as
// no less than the frame that brought it. A link with too much waiting is closed.
func (m *Mesh) Enqueue(c *Contact, size int, run func(done func())) {
	q, pool := &m.chores, c.pool()
	if c.closed {
		return
	}
	if q.unbilled != nil {
		q.encoded = wire.Append(q.encoded[:0], q.unbilled)
		size, q.unbilled = max(size, len(q.encoded)), nil
	}
	size += choreOverhead
	c.choreBytes += size
	if c.choreBytes > poolBytes[pool].link {
		m.HangUp(c)
		return
	}
	c.chores = append(c.chores, chore{size, pool, run})
	c.pooled[pool] += size
	q.bytes[pool] += size
	if len(c.chores) == 1 {
		q.waiting = append(q.waiting, c)
	}
	for q.bytes[pool] > poolBytes[pool].all {
		greediest := slices.MaxFunc(q.waiting, func(a, b *Contact) int { return a.pooled[pool] - b.pooled[pool] })
		if greediest.pooled[pool] <= poolBytes[pool].modest {
			break
		}
		m.HangUp(greediest)
	}
	m.doChores()
}

// dropChores follows the end of a link.
func (m *Mesh) dropChores(c *Contact) {
	for pool := range pools {
		m.chores.bytes[pool] -= c.pooled[pool]
	}
	c.chores, c.pooled = nil, [pools]int{}
}

func (m *Mesh) doChores() {
	q := &m.chores
	if q.running {
		return
	}
	q.running = true
	for budget := choresATurn; !q.busy && len(q.waiting) > 0; budget-- {
		if budget == 0 {
			q.busy = true
			m.node.Host.After(timers.Breather, m.resumeChores)
			break
		}
		c := q.waiting[0]
		q.waiting = pace.Shift(q.waiting)
		if c.closed {
			continue
		}
		next := c.chores[0]
		c.chores = pace.Shift(c.chores)
		q.bytes[next.pool] -= next.size
		c.pooled[next.pool] -= next.size
		if len(c.chores) > 0 {
			q.waiting = append(q.waiting, c)
		}
		q.busy = true
		next.run(func() {
			c.choreBytes -= next.size
			m.resumeChores()
		})
	}
	q.running = false
}

func (m *Mesh) resumeChores() {
	m.chores.busy = false
	m.doChores()
}
