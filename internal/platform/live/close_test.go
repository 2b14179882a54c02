package live

import (
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A relay that stops reading before its burn must not collect letters after it.
func TestLettersThatHaveNotLeftAreDroppedWithTheLink(t *testing.T) {
	for _, way := range []string{"tcp", "tunnel", "proxy"} {
		t.Run(way, func(t *testing.T) {
			stalled := make(chan struct{})
			goOn := sync.OnceFunc(func() { close(stalled) })
			defer goOn()
			relay := start(t, Config{}, func(l host.Link, _ wire.Frame) { <-stalled; l.Allow(host.Relay) })
			config, route := Config{}, relay.route
			switch way {
			case "tunnel":
				_, route = carrier(t, route)
			case "proxy":
				config = throughTLSProxy(t, route.Addresses[0])
			}
			device := start(t, config, echo)
			l := device.dial(t, route)
			letter := &wire.Upload{Letter: wire.Letter{Seal: make([]byte, wire.MaxPart)}}
			var handedOver uint64 // to the kernel
			for still := 0; still < 50; still++ {
				eventually(t, "a backlog", func() (full bool) {
					device.Do(func() {
						l.Allow(host.Relay)
						full = l.Backlog() > 1<<20
						if !full {
							for range 64 {
								l.Send(letter)
							}
							still = 0
						}
					})
					return full
				})
				time.Sleep(2 * time.Millisecond)
			}
			device.Do(func() {
				handedOver = device.Stats().BytesSent - uint64(l.Backlog())
				l.Close()
			})
			goOn()
			next(t, relay.closed)
			if got := relay.Stats().BytesReceived; got >= handedOver {
				t.Errorf("the relay got %d bytes, so all %d that the kernel had taken", got, handedOver)
			}
		})
	}
}
