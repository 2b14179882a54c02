package live

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/scale"
)

const (
	handshakeBurst = 8
	// mostInLine leaves places for visitors, and for the handshakes that have begun. Those are the oldest, and would be displaced first.
	mostInLine = maxHandshakes * 7 / 8
	// A host that lags has little time to spare, so it sets its appointments this much further apart.
	laggingCost  = 6
	tolerableLag = host.PatientQueue / 2

	// The full pace is for handshakes that compute for this long. A new link costs as much again
	// outside TLS, so that leaves half of each core to messages.
	nominalWork = time.Second / 4 / handshakesPerCore
	// A handshake that took longer was held up. Counting it all could all but shut the door.
	longestWork = 8 * nominalWork
)

// A queue paces handshakes. Only a few from each source stand in the common line, and the rest
// wait behind those, so sources take turns and a flood delays only its own.
type queue struct {
	pace    *rate.Limiter
	full    rate.Limit
	common  *line
	longest time.Duration // that a caller may stand in line
	began   time.Time
	poller  *poller
	lag     func() time.Duration // how far the host is behind with its open links

	// These are set if another queue, which shares the pace, goes first.
	ahead *queue
	tenth *rate.Limiter

	mu    sync.Mutex
	work  time.Duration // of a recent handshake
	lines map[source]*line
	all   int // callers in those lines
	book  host.Appointments
}

type line struct {
	front   chan struct{}
	waiting atomic.Int64
}

func newLine() *line { return &line{front: make(chan struct{}, handshakeBurst)} }

func newQueue(perSecond int) *queue {
	full := rate.Limit(perSecond)
	return &queue{pace: rate.NewLimiter(full, handshakeBurst), full: full, common: newLine(), longest: host.LongestQueue, began: time.Now(), lag: func() time.Duration { return 0 }, work: nominalWork, lines: make(map[source]*line)}
}

// yieldTo leaves this queue the turns that another does not take, and a tenth in any case.
func (q *queue) yieldTo(ahead *queue) {
	q.ahead, q.pace, q.tenth = ahead, ahead.pace, rate.NewLimiter(q.full/10, 2)
}

// took fits the pace to what a handshake costs on this machine, at its present load.
func (q *queue) took(work time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.work += (min(work, longestWork) - q.work) / 32
	q.pace.SetLimit(q.full * rate.Limit(nominalWork) / rate.Limit(max(q.work, nominalWork)))
	if q.tenth != nil {
		q.tenth.SetLimit(q.pace.Limit() / 10)
	}
}

// putOff says whether a caller that can wait should come back, and when. Sources take turns, so
// it would stand behind as many from each as there are from its own.
func (q *queue) putOff(from source) (wait time.Duration, busy bool) {
	lag := q.lag()
	q.mu.Lock()
	defer q.mu.Unlock()
	cost, rounds := q.cost(), 1
	if q.ahead != nil && q.ahead.common.waiting.Load() >= handshakeBurst {
		cost *= 10
	}
	if own := q.lines[from]; own != nil {
		rounds += int(own.waiting.Load())
	}
	backlog := cost * time.Duration(min(q.all, len(q.lines)*max(rounds, handshakeBurst)))
	if lag > tolerableLag {
		cost *= laggingCost
	} else if backlog <= max(host.PatientQueue, cost*2*handshakeBurst) {
		return 0, false
	}
	return q.book.Book(time.Since(q.began), backlog, lag, cost, rand.Float64()), true
}

// wait reports whether the handshake may begin. A device that has found another relay meanwhile
// hangs up, so in a storm half of those in line may be gone. They use up none of the pace.
func (q *queue) wait(ctx context.Context, from source, gone func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, q.longest)
	defer cancel()
	own := q.join(from)
	defer q.leave(from)
	return q.atFront(ctx, own, func() bool {
		q.common.waiting.Add(1)
		defer q.common.waiting.Add(-1)
		return q.atFront(ctx, q.common, func() bool { return !gone() && q.awaitTurn(ctx) && q.poller.awaitRound(ctx) })
	})
}

func (q *queue) cost() time.Duration {
	return time.Duration(float64(time.Second) / float64(q.pace.Limit()))
}

// awaitTurn books no turn in advance for a queue that yields, so it finds none while the other has any booked.
func (q *queue) awaitTurn(ctx context.Context) bool {
	if q.ahead == nil {
		return q.pace.WaitN(ctx, q.price()) == nil
	}
	for !q.pace.AllowN(time.Now(), q.price()) {
		if q.tenth.Allow() {
			q.pace.Reserve()
			break
		}
		if !Sleep(ctx, handshakeBurst/2*q.cost()) {
			return false
		}
	}
	return true
}

// price is how many turns a handshake takes. A new link's first frames join those that are already late,
// and its device gives up on them, so a host that lags lets few in. It never shuts the door.
func (q *queue) price() int { return min(1+int(q.lag()/tolerableLag), handshakeBurst) }

// atFront calls try from the front of a line. It refuses at once what it could not get to.
func (q *queue) atFront(ctx context.Context, l *line, try func() bool) bool {
	if float64(l.waiting.Load()) > min(float64(q.pace.Limit())*q.longest.Seconds(), float64(mostInLine/scale.Factor)) {
		return false
	}
	select {
	case l.front <- struct{}{}:
		defer func() { <-l.front }()
		return try()
	case <-ctx.Done():
		return false
	}
}

func (q *queue) join(from source) *line {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lines[from] == nil {
		q.lines[from] = newLine()
	}
	q.all++
	q.lines[from].waiting.Add(1)
	return q.lines[from]
}

func (q *queue) leave(from source) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.all--
	if q.lines[from].waiting.Add(-1) == 0 {
		delete(q.lines, from)
	}
}
