package live

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
)

func TestOnlyVisitorsWaitInTheLastLine(t *testing.T) {
	h := New(Config{})
	defer h.Close()
	for _, c := range []struct {
		class            host.Class
		invited, visitor bool
	}{
		{host.Stranger, false, true}, {host.Stranger, true, false},
		{host.Visitor, false, true}, {host.Visitor, true, true},
		{host.Device, false, false}, {host.Relay, false, false},
	} {
		var p poller
		l := &polled{link: &link{host: h, invited: c.invited}, readable: true}
		l.Allow(c.class)
		p.queue(l)
		if slices.Contains(p.visitors, l) != c.visitor || !p.hasWork() {
			t.Errorf("%+v: the lines have %d relays, %d devices and %d visitors", c, len(p.relays), len(p.devices), len(p.visitors))
		}
	}
}
