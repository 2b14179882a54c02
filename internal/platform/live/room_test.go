package live

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestDevicesAndIdlersLeaveRoomForRelaysAndOperators(t *testing.T) {
	var log bytes.Buffer
	server := start(t, Config{Log: slog.New(slog.NewTextHandler(&log, nil))}, echo)
	server = &puppet{Host: New(server.config), route: server.route, opened: server.opened, closed: server.closed, react: echo}
	defer server.Close()
	must(t, server.Start(func(host.Host) (host.Machine, error) { return server, nil }))
	server.door.prepare()
	const files, reserve = 32, 4
	server.door.maxConnections = files
	listener := listen(t)
	server.route.Addresses = []string{listener.Addr().String()}
	server.Serve(listener)
	admit := func(class host.Class) *Conn {
		conn, l := connect(t, server.route), next(t, server.opened)
		server.Do(func() { l.Allow(class) })
		return conn
	}

	var served []*Conn
	for range files - reserve {
		served = append(served, admit(host.Device))
	}
	for range 2 * reserve {
		admit(host.Device)
		if err := next(t, server.closed).err; err != errFull {
			t.Fatal(err)
		}
		eventually(t, "its file is closed", func() bool { return server.stats.connections.Load() == files-reserve })
	}
	for range 2 * reserve {
		admit(host.Stranger)
	}
	for _, conn := range append(served, admit(host.Relay), admit(host.Relay), admit(host.Stranger)) {
		checkEcho(t, conn)
	}
	server.Close()
	if strings.Count(log.String(), "turning devices away") != 1 {
		t.Errorf("it logged %q", log.String())
	}
}

func TestALinkThatIsClosedAsTheHostFailsIsReallyClosed(t *testing.T) {
	var server *puppet
	ready := make(chan struct{})
	server = start(t, Config{}, func(l host.Link, _ wire.Frame) {
		<-ready
		l.Close()
		server.Fail(errors.New("the store failed"))
	})
	close(ready)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	conn, err := Connect(ctx, nil, server.route)
	must(t, err)
	must(t, conn.Send(&wire.Ping{}))
	if _, err := conn.Receive(); ctx.Err() != nil {
		t.Errorf("the socket stayed open: %v", err)
	}
}

// A phone that has just been revoked must not go on to read what was queued for it.
func TestClosingAnAcceptedLinkStopsWhatTheKernelHolds(t *testing.T) {
	server := start(t, Config{}, echo)
	conn, l := connect(t, server.route), next(t, server.opened)
	const letters = 400
	server.Do(func() {
		l.Allow(host.Device)
		for range letters {
			l.Send(&wire.Deliver{Letter: wire.Letter{Seal: make([]byte, wire.MaxPart)}})
		}
	})
	eventually(t, "the letters are written", func() bool { return server.Stats().BytesSent > letters*wire.MaxPart })
	server.Do(l.Close)
	<-l.(*link).socket.gone
	got := 0
	for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
		got++
	}
	// What had reached the phone's own buffer is beyond recall.
	if got > letters/4 {
		t.Errorf("%d letters were read after Close", got)
	}
}
