package egress

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// hostTurn is how long a connection may take to open before it gives way to one for another port of its host.
const hostTurn = 3 * time.Second

// TakingTurns is for a browser's dial. Firefox opens one WebSocket at a time to a host, so one to a port that is dropped
// holds up the others for 20 s. Each dial therefore goes to the back of the line once, which costs a slow link one turn.
func TakingTurns(dial DialFunc) DialFunc {
	var lines hostLines
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		try := func(mayYield bool) (_ net.Conn, yielded bool, _ error) {
			turn, yield := context.WithCancel(ctx)
			defer yield()
			defer lines.join(&hostCall{address: address, mayYield: mayYield, yield: yield})()
			conn, err := dial(turn, network, address)
			return conn, err != nil && turn.Err() != nil && ctx.Err() == nil, err
		}
		conn, yielded, err := try(true)
		if yielded {
			conn, _, err = try(false)
		}
		return conn, err
	}
}

type hostLines struct {
	mu    sync.Mutex
	calls []*hostCall // that have yet to open, oldest first
}

type hostCall struct {
	address  string
	mayYield bool
	yield    func()
	timer    *time.Timer // runs once it is the first of its host, and holds up another
}

func (l *hostLines) join(call *hostCall) (leave func()) {
	l.change(call, func() { l.calls = append(l.calls, call) })
	return func() {
		l.change(call, func() { l.calls = slices.DeleteFunc(l.calls, func(c *hostCall) bool { return c == call }) })
	}
}

// change also starts the turn of whichever call is then first at that call's host.
func (l *hostLines) change(call *hostCall, edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit()
	host, _, _ := net.SplitHostPort(call.address)
	line := slices.DeleteFunc(slices.Clone(l.calls), func(c *hostCall) bool {
		other, _, _ := net.SplitHostPort(c.address)
		return other != host || host == ""
	})
	holdsUp := slices.ContainsFunc(line, func(c *hostCall) bool { return c.address != line[0].address })
	if holdsUp && line[0].mayYield && line[0].timer == nil {
		line[0].timer = time.AfterFunc(hostTurn, line[0].yield)
	}
}
