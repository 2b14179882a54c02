package answersync

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// digests keeps each shard's digest for each cell. An answer only flags its shard. Hashing waits until someone asks,
// and then takes short turns, in which live mail is served.
type digests struct {
	mailbox.NoObserver
	node *node.Node
	mail *mailbox.Store

	cells []string // the names from which homes follow
	own   int
	days  map[wire.Day]*[wire.Fanout]shardState

	jobs []*job
	scan *scan // of the first job's first shard
	turn host.Alarm
}

type shardState struct {
	byCell map[int]wire.Digest // without those that have no answers
	hashed bool
	// changed says that an answer has come since its hashing last began. A relay takes answers only for its own
	// cell, so the other cells' digests stand.
	changed bool
	// lately counts the answers that have come since a time, which is moved on once it is a comparison's period ago.
	lately int
	since  time.Duration
}

// busyShard is how many answers in the time between two routine surveys make a shard busy. That is about 100 a second in a cell.
const busyShard = 1024

// A job is a list of shards whose digests for one cell must be brought up to date.
type job struct {
	shards []wire.Shard
	cell   int
	done   func()
}

type scan struct {
	next, until mailbox.Cursor
	byCell      map[int]*hasher
}

func (d *digests) followRoster() {
	if d.scan != nil {
		d.state(d.jobs[0].shards[0]).hashed = false
	}
	d.jobs, d.scan = nil, nil
	var cells []string
	for _, cell := range d.node.Roster().Cells {
		cells = append(cells, cell.Name)
	}
	// A burn moves no mailbox, so the relays that fill a replacement have their digests at hand.
	if !slices.Equal(cells, d.cells) || d.own != d.node.Cell() {
		d.cells, d.own, d.days = cells, d.node.Cell(), make(map[wire.Day]*[wire.Fanout]shardState)
	}
}

func (d *digests) state(shard wire.Shard) *shardState {
	if d.days[shard.Day] == nil {
		d.days[shard.Day] = new([wire.Fanout]shardState)
	}
	return &d.days[shard.Day][shard.Group]
}

// AnswerChanged implements mailbox.Observer.
func (d *digests) AnswerChanged(k mailbox.Kept) {
	state := d.state(shardOf(k.Under, k.Answer.To))
	if now := d.node.Host.Now(); now > state.since+timers.FullComparison {
		state.lately, state.since = 0, now
	}
	state.changed = true
	state.lately++
}

// busy reports whether live mail keeps changing a shard. Its digest would be costly, and out of date at once.
func (d *digests) busy(shard wire.Shard) bool {
	day := d.days[shard.Day]
	if day == nil || shard.Day < wire.DayOf(d.node.Keeper.Now()) {
		return false
	}
	state := &day[shard.Group]
	return state.lately >= busyShard && d.node.Host.Now() <= state.since+timers.FullComparison
}

// unhashed stands for the digest of a busy shard. It is taken to differ from any other, so the shard is compared by pages.
var unhashed = wire.Digest{1}

// everyShard lists the shards that may have answers, the newest first.
func (d *digests) everyShard(routine bool) (shards []wire.Shard) {
	days := d.mail.Days()
	// The end of a day moves answers to the pinned ones, and tells no observer.
	known := len(d.days)
	maps.DeleteFunc(d.days, func(day wire.Day, _ *[wire.Fanout]shardState) bool { return !slices.Contains(days, day) })
	if len(d.days) < known {
		delete(d.days, mailbox.Pinned)
	}
	for _, day := range slices.Backward(days) {
		for group := range wire.Fanout {
			shard := wire.Shard{Day: day, Group: group}
			if !routine || !d.busy(shard) {
				shards = append(shards, shard)
			}
		}
	}
	return shards
}

// of is zero for a shard with no answers for the cell.
func (d *digests) of(shard wire.Shard, cell int) wire.Digest {
	day := d.days[shard.Day]
	switch {
	case day == nil:
		return wire.Digest{}
	case cell == d.own && d.busy(shard):
		return unhashed
	}
	return day[shard.Group].byCell[cell]
}

// refresh calls done in a later turn, once each shard has been hashed as it was at some time since the call.
func (d *digests) refresh(shards []wire.Shard, cell int, done func()) {
	d.jobs = append(d.jobs, &job{shards, cell, done})
	d.turn.NoLater(d.node.Host, d.node.Host.Now(), d.work)
}

func (d *digests) work() {
	const seekCost = 16
	for budget := wire.MaxPageAnswers; len(d.jobs) > 0; {
		j := d.jobs[0]
		switch {
		case budget <= 0:
			d.turn.Set(d.node.Host, d.node.Host.Now()+timers.Breather, d.work)
			return
		case len(j.shards) == 0:
			d.jobs = d.jobs[1:]
			j.done()
		case d.scan == nil && d.stands(j.shards[0], j.cell):
			j.shards = j.shards[1:]
		default:
			budget -= seekCost + d.hash(j, budget)
		}
	}
}

func (d *digests) stands(shard wire.Shard, cell int) bool {
	if !slices.Contains(d.mail.Days(), shard.Day) || (cell == d.own && d.busy(shard)) {
		return true
	}
	state := d.state(shard)
	return state.hashed && (!state.changed || cell != d.own)
}

// hash goes on with a job's first shard, and returns how many answers it has read.
func (d *digests) hash(j *job, most int) (read int) {
	shard := j.shards[0]
	state := d.state(shard)
	if d.scan == nil {
		d.scan, state.changed = &scan{byCell: make(map[int]*hasher)}, false
		d.scan.next, d.scan.until = bounds(shard)
	}
	sc, homes, ended := d.scan, homes{roster: d.node.Roster()}, true
	var row wire.KeptAnswer
	d.mail.EachAnswer(shard.Day, sc.next, func(at mailbox.Cursor, k *mailbox.Kept) bool {
		if bytes.Compare(at, sc.until) >= 0 {
			return false
		}
		if read == most {
			sc.next, ended = at, false
			return false
		}
		cell := homes.of(k.Answer.To)
		if sc.byCell[cell] == nil {
			sc.byCell[cell] = new(hasher)
		}
		row = wire.KeptAnswer{Answer: k.Answer, Counts: k.Counts}
		sc.byCell[cell].add(&row)
		read++
		return true
	})
	if ended {
		state.byCell, state.hashed = nil, true
		if len(sc.byCell) > 0 {
			state.byCell = make(map[int]wire.Digest)
		}
		for cell, h := range sc.byCell {
			state.byCell[cell] = h.digest()
		}
		d.scan, j.shards = nil, j.shards[1:]
	}
	return read
}
