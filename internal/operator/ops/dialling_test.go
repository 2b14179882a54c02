package ops_test

import (
	"context"
	"net"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/roster"
)

func TestAWrittenOffRelayIsNeverDialled(t *testing.T) {
	n, c := start(t, 2)
	first, seized := n.Bundle, n.Relays["c01-a"]
	burn := n.Burn("c01-a", "c01-b")
	dir := t.TempDir()
	memory := func() *ops.Memory { return &ops.Memory{Dir: dir, Failed: func(err error) { t.Error(err) }} }
	unasked := ops.Unasked(burn)
	if err := unasked.WriteOff([]string{seized.Name}); err != nil {
		t.Fatal(err)
	}
	memory().Reconcile(unasked)

	c.Memory = memory()
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == seized.Addresses[0] {
			t.Errorf("%s was dialled", seized.Name)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	if _, err := c.Review(t.Context(), burn, first); err != nil {
		t.Error(err)
	}
	publish(t, c, burn)
	c.Newest(t.Context(), first)
	c.Survey(t.Context(), first)
	watchUntil(t, c, first, func(s *ops.Survey) bool { return s.Bundle.Rank() == 2 && s.Settled() })
}

func TestAnAddressThatIsShutIsNamed(t *testing.T) {
	n, c := start(t, 1)
	stopped := n.Relays["c01-c"]
	stopped.Stop()
	b := n.Sign(func(r *roster.Roster) {
		r.Cells[0].Relays[0].Addresses = append(r.Cells[0].Relays[0].Addresses, stopped.Addresses[0])
	})
	shut := c.ShutAddresses(t.Context(), c.Survey(t.Context(), b)).Warnings(b.Roster)
	if len(shut) != 1 || !strings.HasPrefix(shut[0], "c01-a does not answer at "+stopped.Addresses[0]) {
		t.Errorf("got %q", shut)
	}
}

func TestARoutersWordThatItHasNoRouteIsNoExcuse(t *testing.T) {
	n, c := start(t, 1)
	const withdrawn = "127.0.0.1:1"
	b := n.Sign(func(r *roster.Roster) {
		r.Cells[0].Relays[0].Addresses = append(r.Cells[0].Relays[0].Addresses, withdrawn)
	})
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == withdrawn {
			return nil, syscall.ENETUNREACH
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	if shut := c.ShutAddresses(t.Context(), c.Survey(t.Context(), b)).Warnings(b.Roster); len(shut) != 1 || !strings.Contains(shut[0], withdrawn) {
		t.Errorf("got %v", shut)
	}
}

func TestARelayThatAnswersOnlyAtItsInnerDoorIsShut(t *testing.T) {
	n, c := start(t, 1)
	b := n.Sign(func(r *roster.Roster) { r.InnerDoor = 1 })
	s, relay := c.Survey(t.Context(), b), b.Roster.Cells[0].Relays[0]
	host, port, _ := net.SplitHostPort(relay.Addresses[0])
	outer, _ := strconv.Atoi(port)
	c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		switch address {
		case relay.Addresses[0]:
			<-ctx.Done()
		case net.JoinHostPort(host, strconv.Itoa(outer+1)):
			address = relay.Addresses[0]
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	c.Patience = ops.DefaultPatience // all of which the shut port takes
	if shut := c.ShutAddresses(t.Context(), s); !shut.Covers(relay) {
		t.Errorf("got %v", shut)
	}
}

func TestARelayOnAPortThatBrowsersRefuseIsNamed(t *testing.T) {
	n, c := start(t, 1)
	r := n.Sign(func(r *roster.Roster) {
		r.Web.Site, r.Cells[0].Relays[1].Addresses = "https://app.example.org", []string{"127.0.0.1:993"}
	}).Roster
	shown := c.Certificates(t.Context(), r)
	if said := strings.Join(shown.Warnings(r), "\n"); !strings.Contains(said, "browsers refuse the port of c01-b,") || shown.Usable("127.0.0.1:993") {
		t.Errorf("the warnings are %q", said)
	}
}

func TestAForgottenSpareIsNotCounted(t *testing.T) {
	n, c := start(t, 1)
	first := n.Bundle
	n.Burn("c01-a") // which starts a spare, and is never published
	n.Bundle = first
	watchUntil(t, c, first, func(s *ops.Survey) bool { return s.Spares() == 1 })
	b := n.Sign(func(r *roster.Roster) { r.FormerSpares = []roster.KeyStart{n.Relays["c01-a2"].Key.Start()} })
	publish(t, c, b)
	watchUntil(t, c, b, func(s *ops.Survey) bool { return s.Settled() && s.LacksSpares() })
}
