package live

import (
	"context"
	"net"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestPatienceFollowsTheNearestDevices(t *testing.T) {
	const office, lte, satellite = time.Millisecond, 48 * time.Millisecond, 700 * time.Millisecond
	var h Host
	connect := func(devices int, trip time.Duration) (links []*link) {
		for range devices {
			links = append(links, &link{host: &h})
			links[len(links)-1].noteTrip(trip)
		}
		return links
	}
	expect := func(what string, want time.Duration) {
		t.Helper()
		if got := h.distances.patience(); got != want {
			t.Errorf("%s: the patience is %v, not %v", what, got, want)
		}
	}
	expect("no devices", leastPatience)
	far := connect(100, satellite)
	near := connect(8, office)
	expect("a few in the office", mostPatience)
	near = append(near, connect(40, lte)...)
	expect("many on a mobile network", 3*time.Millisecond)
	for _, l := range near {
		l.end()
	}
	expect("those have left", mostPatience)
	for range 100 {
		far[0].notePreference(&wire.Prefer{RetryTimeout: office})
	}
	expect("one says again and again that it is near", mostPatience)
	for _, l := range far {
		l.notePreference(&wire.Prefer{RetryTimeout: 20 * time.Millisecond})
	}
	expect("only their handshakes were slow", leastPatience)
}

// A farConn holds up each write for a round trip.
type farConn struct{ net.Conn }

func (c farConn) Write(p []byte) (int, error) {
	time.Sleep(tripShare * mostPatience * 4)
	return c.Conn.Write(p)
}

func TestOnlyDevicesHandshakesMakeAHostPatient(t *testing.T) {
	server := start(t, Config{Crowded: true}, echo)
	far := start(t, Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := egress.Default().DialContext(ctx, network, address)
		return farConn{conn}, err
	}}, echo)
	for _, class := range []host.Class{host.Relay, host.Device} {
		const links = 8
		for range links {
			far.Do(func() { far.Dial(server.route) })
		}
		for range links {
			l := next(t, server.opened)
			server.Do(func() { l.Allow(class) })
		}
		if patient := server.distances.patience() > leastPatience; patient != (class == host.Device) {
			t.Errorf("after callers of class %d the patience is %v", class, server.distances.patience())
		}
	}
}
