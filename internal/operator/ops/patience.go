package ops

import (
	"context"
	"fmt"
	"net/http/httptrace"
	"sync"
	"time"
)

// lookUpTime lets two name servers be tried in vain.
const lookUpTime = 12 * time.Second

// sparingLookUps holds a watchdog back while names are looked up, and then starts its patience again. A dead
// name server costs 5 s each time, which is no fault of a relay's or a mirror's.
func sparingLookUps(ctx context.Context, watchdog *time.Timer, patience time.Duration) (_ context.Context, stop func()) {
	var mu sync.Mutex
	pending, stopped := 0, false
	count := func(n int) {
		mu.Lock()
		defer mu.Unlock()
		switch pending += n; {
		case stopped:
		case pending > 0:
			watchdog.Reset(lookUpTime + patience)
		default:
			watchdog.Reset(patience)
		}
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			DNSStart: func(httptrace.DNSStartInfo) { count(1) },
			DNSDone:  func(httptrace.DNSDoneInfo) { count(-1) },
		}), func() {
			mu.Lock()
			defer mu.Unlock()
			stopped = true
		}
}

// withPatience bounds the talk with a mirror.
func (c Client) withPatience(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(c.patience(), func() { cancel(fmt.Errorf("no answer within %v", c.patience())) })
	ctx, stop := sparingLookUps(ctx, watchdog, c.patience())
	return ctx, func() {
		stop()
		watchdog.Stop()
		cancel(nil)
	}
}
