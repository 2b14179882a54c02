package mesh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A choreQueue does the slow work that links bring: checking cards and parcels, and answering
// rounds. It takes the links in turn, and does one chore of each at a time, so each link's answers stay in
// order. Only a few are under way at once, so catching up leaves room for live mail.
type choreQueue struct {
	lines    [lines]line
	nextLine int
	bytes    [pools]int // what waits in each
	onDisk   [pools]int // answers that wait for a sync
	unbilled wire.Frame // the one that is being handled, until a chore is charged for it
	paused   bool
	running  bool // doChores is on the stack
}

// A line is the links of one kind that have chores. A chore that leaves the loop waits for a core and then for the loop
// again, which on a busy relay takes far longer than its work. A cellmate's round has many steps, and the cell is not safe
// until it ends, so it must not stand behind all other relays' chores at each.
type line struct {
	waiting  []*Contact
	underWay int
}

const (
	matesLine = iota
	relaysLine
	othersLine
	lines
)

// Each cellmate has two links. A cell that is replaced has three former relays that hand over.
var mostUnderWay = [lines]int{matesLine: 4, relaysLine: 3, othersLine: 1}

func (m *Mesh) lineOf(c *Contact) int {
	switch p := m.PeerAt(c); {
	case p != nil && p.cell == m.node.Cell():
		return matesLine
	case c.MayHandIn():
		return relaysLine
	}
	return othersLine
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
	choresATurn   = 16 // the host charges a chore that had to wait to no link, so pause often, and see Charge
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
		size, q.unbilled = max(size, sizeOf(q.unbilled)), nil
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
		m.joinLine(c)
	}
	for q.bytes[pool] > poolBytes[pool].all {
		waiting := slices.Concat(q.lines[matesLine].waiting, q.lines[relaysLine].waiting, q.lines[othersLine].waiting)
		greediest := slices.MaxFunc(waiting, func(a, b *Contact) int { return a.pooled[pool] - b.pooled[pool] })
		if greediest.pooled[pool] <= poolBytes[pool].modest {
			break
		}
		m.HangUp(greediest)
	}
	m.doChores()
}

// sizeOf is about the memory that a frame holds. Encoding a parcel to find that out would take 3% of a refill.
func sizeOf(frame wire.Frame) (size int) {
	parcel, isParcel := frame.(*wire.Parcel)
	if !isParcel {
		return len(wire.Append(nil, frame))
	}
	const letterOverhead, cardOverhead = 512, 24
	for i := range parcel.Letters {
		size += len(parcel.Letters[i].Letter.Seal) + letterOverhead
	}
	for _, data := range parcel.Cards {
		size += len(data) + cardOverhead
	}
	return size
}

// dropChores follows the end of a link.
func (m *Mesh) dropChores(c *Contact) {
	for pool := range pools {
		m.chores.bytes[pool] -= c.pooled[pool]
	}
	c.chores, c.pooled = nil, [pools]int{}
}

func (m *Mesh) joinLine(c *Contact) {
	l := &m.chores.lines[m.lineOf(c)]
	l.waiting = append(l.waiting, c)
}

// takeNext finds a link whose next chore may begin, and the line that it has left. The lines take turns.
func (q *choreQueue) takeNext() (*Contact, *line) {
	for range lines {
		q.nextLine = (q.nextLine + 1) % lines
		l := &q.lines[q.nextLine]
		if l.underWay == mostUnderWay[q.nextLine] {
			continue
		}
		if at := slices.IndexFunc(l.waiting, func(c *Contact) bool { return !c.choreRuns }); at >= 0 {
			c := l.waiting[at]
			copy(l.waiting[1:], l.waiting[:at])
			l.waiting = pace.Shift(l.waiting)
			return c, l
		}
	}
	return nil, nil
}

func (m *Mesh) doChores() {
	q := &m.chores
	if q.running || q.paused {
		return
	}
	q.running = true
	defer func() { q.running = false }()
	for range choresATurn {
		c, from := q.takeNext()
		if c == nil {
			return
		}
		if !c.closed {
			m.beginChore(c, from)
		}
	}
	q.paused = true
	m.node.Host.After(timers.Breather, func() {
		q.paused = false
		m.doChores()
	})
}

func (m *Mesh) beginChore(c *Contact, from *line) {
	next := c.chores[0]
	c.chores = pace.Shift(c.chores)
	m.chores.bytes[next.pool] -= next.size
	c.pooled[next.pool] -= next.size
	if len(c.chores) > 0 {
		m.joinLine(c)
	}
	c.choreRuns = true
	from.underWay++
	next.run(func() {
		from.underWay--
		c.choreBytes -= next.size
		if rest := c.takeRest(from == &m.chores.lines[matesLine]); rest > 0 {
			m.node.Host.After(rest, func() {
				c.choreRuns = false
				m.doChores()
			})
		} else {
			c.choreRuns = false
		}
		m.doChores()
	})
}

// Charge notes about how long the link's present chore has taken. The link's next chore waits in proportion, so that
// a cellmate gets half of the loop at most, and any other caller a tenth.
func (c *Contact) Charge(work time.Duration) { c.worked += work }

func (c *Contact) takeRest(isMate bool) time.Duration {
	const ordinary, othersRest = 2 * time.Millisecond, 9 // the pauses between turns pay for so much
	rest := max(c.worked-ordinary, 0)
	if c.worked = 0; !isMate {
		rest *= othersRest
	}
	return rest
}
