package egress

import (
	"context"
	"net"
	"sync"
	"time"
)

// An app's own dialer may go straight to the peer. A dial to a blocked one must then end at its limit, or the kernel's
// repeats fill a thin link. But it may also go through Tor or a proxy, and need longer than any limit. So the limit
// follows the time that the dialer has taken, and after a timeout one dial at a time has none, to find that out.
type appDials struct {
	mu       sync.Mutex
	lastTook time.Duration // by the latest dial that succeeded
	timedOut bool          // one has met its limit since
	probing  bool          // one is running without its limit
}

func (a *appDials) dial(ctx context.Context, dial DialFunc, t target) (net.Conn, error) {
	a.mu.Lock()
	probe := t.limit > 0 && a.timedOut && !a.probing
	a.probing = a.probing || probe
	limit := max(t.limit, 2*a.lastTook)
	a.mu.Unlock()

	began := time.Now()
	if t.limit > 0 && !probe {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	conn, err := dial(ctx, "tcp", t.address)
	took := time.Since(began)

	a.mu.Lock()
	defer a.mu.Unlock()
	a.probing = a.probing && !probe
	if err == nil {
		a.lastTook, a.timedOut = took, false
	} else if t.limit > 0 && took >= limit {
		a.timedOut = true
	}
	return conn, err
}
