package egress

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestANameThatTakesTurnsBetweenAddressesCostsOneHandshakeForEach(t *testing.T) {
	direct(t)
	synctest.Test(t, func(t *testing.T) {
		handshakes := 0
		d := New(Config{Sockets: func(context.Context, string, string) (net.Conn, error) {
			near, _ := net.Pipe()
			return near, nil
		}})
		look := func(host int) error {
			time.Sleep(30 * time.Second)
			resolving(d, netip.MustParseAddrPort(fmt.Sprint("192.0.2.", host, ":1")))
			greet := func(_ context.Context, conn net.Conn, _ string) (net.Conn, error) { handshakes++; return conn, nil }
			connect := ConnectIfMoved[net.Conn]
			if handshakes == 0 {
				connect = func(ctx context.Context, d *Dialer, address string, greet Greeting[net.Conn]) (net.Conn, error) {
					return Connect(ctx, d, []string{address}, greet)
				}
			}
			_, err := connect(t.Context(), d, "relay.test:7443", greet)
			return err
		}
		for turn := range 60 {
			if err := look(1 + turn%3); err != nil && !errors.Is(err, ErrNotMoved) {
				t.Fatal(err)
			}
		}
		if handshakes != 3 {
			t.Errorf("three addresses cost %d handshakes", handshakes)
		}
		if err := look(4); err != nil {
			t.Errorf("a new address gives %v", err)
		}
		for range 2 * metLife / time.Minute {
			look(4)
		}
		if err := look(1); err != nil {
			t.Errorf("an address that the name had left, and that another relay may have now, gives %v", err)
		}
	})
}
