package live

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakesTakeTurnsWithTheRoundsOfAStarvedHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, rounds = 100, 3
		q, p := newQueue(1000), &poller{roundEnds: make(chan struct{}, 1)}
		q.poller = p
		admitted := func(behind []*polled) int {
			var count atomic.Int64
			var calling sync.WaitGroup
			p.relays = []*polled{{queuedAt: elapsed() - time.Second}}
			p.noteLag()
			for range callers {
				calling.Go(func() {
					if q.wait(t.Context(), elsewhere, stillThere) {
						count.Add(1)
					}
				})
			}
			p.relays = behind
			for range rounds {
				time.Sleep(time.Second)
				p.noteLag()
			}
			calling.Wait()
			return int(count.Load())
		}
		if count := admitted([]*polled{{queuedAt: elapsed()}}); count < rounds || count > 1+rounds*doorCores() {
			t.Errorf("%d handshakes began in %d rounds", count, rounds)
		}
		if count := admitted(nil); count != callers {
			t.Errorf("only %d began once the host had caught up", count)
		}
	})
}
