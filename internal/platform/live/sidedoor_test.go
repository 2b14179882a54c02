package live

import (
	"testing"
	"testing/synctest"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestOnlyARelayPassesALineThatIsFull(t *testing.T) {
	for class, passes := range map[host.Class]bool{host.Relay: true, host.Device: false} {
		server := start(t, Config{}, func(l host.Link, f wire.Frame) {
			l.Allow(class)
			l.Send(f)
		})
		checkEcho(t, connect(t, server.route))
		server.door.queue.common.waiting.Add(1 << 20)
		caller := start(t, Config{}, echo)
		caller.Do(func() { caller.Dial(server.route) })
		opened := false
		select {
		case <-caller.opened:
			opened = true
		case <-caller.closed:
		}
		if opened != passes {
			t.Errorf("after a link of class %d, the next opened: %v", class, opened)
		}
	}
}

func TestACrowdBehindARelaysAddressGainsOnlyAFewHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var door sideDoor
		passed := 0
		for range 1000 {
			door.openTo(source{})
			if door.admits(source{}) {
				passed++
			}
		}
		if passed != sideDoorBurst {
			t.Errorf("%d passed", passed)
		}
	})
}
