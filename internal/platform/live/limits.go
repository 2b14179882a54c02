package live

import (
	"errors"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Why a host closes a link by itself.
var (
	errNotReading = errors.New("the peer reads too slowly")
	errFull       = errors.New("the open files that are left are kept for relays and operators")
	errCrowded    = errors.New("closed to make room for others")
)

const classes = host.Relay + 1

// An allowance is what the links of one class may cost. Any of them may carry a roster, which is
// the largest frame, so frames are limited by the memory that a class holds, not one by one.
type allowance struct {
	backlog     int64         // unsent bytes of one link
	buffers     int64         // unsent bytes and unfinished frames of the whole class
	share       share         // of one link in the loop's time
	perFrame    time.Duration // charged on top of the time taken, for work that a frame leaves behind
	framesATurn int
	turnLength  time.Duration // after which a turn ends if anyone else is waiting for the loop
	bytesAStep  int           // decoded at once: frames that wait are in no account, and may be 24 times their bytes
}

// Strangers may hold 16 MiB in all: half here, and a quarter each in rosters and in a relay's chores
// that wait their turn.
//
// A relay's turn is long enough for a whole read, so relays share the loop by their bytes. Shared by time, a link that
// brings many acks would have little left for its uploads.
var allowances = [classes]allowance{
	host.Stranger: {2 * wire.MaxFrame, 8 << 20, share{1, 20 * time.Millisecond}, 50 * time.Microsecond, 8, tick / 2, 1 << 10},
	host.Device:   {8 << 20, 96 << 20, share{50, 200 * time.Millisecond}, 0, 256, tick / 2, readSize},
	host.Relay:    {32 << 20, 128 << 20, share{80, time.Second}, 0, 1024, 4 * tick, readSize},
}

// Strangers who have used up their own burst also draw on this, together.
var allStrangers = share{10, 50 * time.Millisecond}

const maxStrangers = 2048

// maxVisitors bounds the memory that a whole network's visits can take, at 20 kB each. A visit needs only seconds.
const maxVisitors = 4096

// A share is a fraction of time, with a burst that may be spent at once.
type share struct {
	percent time.Duration
	burst   time.Duration
}

// A meter is the moment at which all that was charged to it will have been earned.
type meter time.Duration

// charge returns how long the spender must now pause.
func (m *meter) charge(s share, now, cost time.Duration) time.Duration {
	*m = max(*m, meter(now-cost)) + meter(cost*100/s.percent)
	return max(time.Duration(*m)-now-s.burst*100/s.percent, 0)
}

// charge bills a link for a turn, and returns how long its reader must pause.
func (h *Host) charge(l *link, frames int, cost time.Duration) time.Duration {
	a, now := &allowances[l.class], elapsed()
	// A turn that outlasts the burst was held up, by a stall of the machine for instance. At a
	// stranger's share, one second of that would silence it for a hundred.
	cost = min(cost, a.share.burst) + time.Duration(frames)*a.perFrame
	pause := l.meter.charge(a.share, now, cost)
	if l.class == host.Stranger && pause > 0 {
		pause = max(pause, h.strangerMeter.charge(allStrangers, now, cost))
	}
	return pause
}

// trimBuffers closes the greediest links of any class that holds too much memory.
func (h *Host) trimBuffers() {
	for class := range classes {
		for h.held[class].Load() > allowances[class].buffers && !h.stopped.Load() {
			var greediest *link
			var most int64
			for l := range h.links {
				if held := l.account.total(); l.class == class && held > most {
					greediest, most = l, held
				}
			}
			if greediest == nil {
				break
			}
			h.stats.shed.Add(1)
			greediest.fail(errCrowded)
			h.runLater()
		}
	}
}
