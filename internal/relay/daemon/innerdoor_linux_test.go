package daemon

import (
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/ownnet"
	"tideline.example/driftwood/roster/rostertest"
)

func TestARelayKeepsItsInnerDoorWhereTheRosterSays(t *testing.T) {
	if !ownnet.Enter(t) { // no other test may have those ports
		return
	}
	c := newCell(t)
	s := c.seats[0]
	above := func(ports uint16) string {
		return net.JoinHostPort("127.0.0.1", strconv.Itoa(int(netip.MustParseAddrPort(s.Addresses[0]).Port()+ports)))
	}
	answers := func(address string) bool {
		conn, err := live.Connect(t.Context(), nil, host.Route{Key: s.Key, Addresses: []string{address}})
		if err == nil {
			conn.Close()
		}
		return err == nil
	}
	publish := func(innerDoor uint16) {
		next := rostertest.Next(c.bundle, time.Now().Truncate(time.Second))
		next.InnerDoor = innerDoor
		c.bundle = c.authority.Sign(next)
		conn, err := s.connect(c.enroller)
		must(t, err)
		defer conn.Close()
		must(t, conn.Send(&wire.Roster{Data: c.bundle.Bytes()}))
		s.awaitStatus("has the roster", func(status *wire.Status) bool { return status.Version == c.bundle.Roster.Version })
	}
	squatter, err := net.Listen("tcp", above(1001))
	must(t, err)
	s.start(nil)

	publish(1001)
	squatter.Close()
	eventually(t, "the inner door opens once its port is free", func() bool { return answers(above(1001)) })
	publish(2001)
	eventually(t, "it moves", func() bool { return answers(above(2001)) && !answers(above(1001)) })
	publish(0)
	eventually(t, "it closes", func() bool { return !answers(above(2001)) })
}

func TestARelayLeavesItsInnerPortToAnotherThatTheRosterPutsThere(t *testing.T) {
	if !ownnet.Enter(t) {
		return
	}
	c := newCell(t)
	s := c.seats[0]
	contested := net.JoinHostPort("127.0.0.1", strconv.Itoa(int(netip.MustParseAddrPort(s.Addresses[0]).Port()+1001)))
	isFree := func() bool {
		listener, err := net.Listen("tcp", contested)
		return err == nil && listener.Close() == nil
	}
	publish := func(others ...string) {
		next := rostertest.Next(c.bundle, time.Now().Truncate(time.Second))
		next.InnerDoor = 1001
		next.Cells[0].Relays[1].Addresses = append(others, c.seats[1].Addresses...)
		c.bundle = c.authority.Sign(next)
		conn, err := s.connect(c.enroller)
		must(t, err)
		defer conn.Close()
		must(t, conn.Send(&wire.Roster{Data: c.bundle.Bytes()}))
		s.awaitStatus("has the roster", func(status *wire.Status) bool { return status.Version == c.bundle.Roster.Version })
	}
	s.start(nil)
	publish()
	eventually(t, "the inner door opens", func() bool { return !isFree() })
	publish(contested)
	eventually(t, "the port is given up", isFree)
}
