package live

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

func TestAVisitThatTheOutletLosesIsRepeatedAsTheKernelWouldAndOpensNoSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var tries []time.Duration
		p := &puppet{closed: make(chan closure, 2), Host: New(Config{
			Outlet: func(string, int) (func(), bool) {
				tries = append(tries, time.Since(began))
				return nil, false
			},
			Sockets: func(context.Context, string, string) (net.Conn, error) {
				t.Error("a socket was opened")
				return nil, net.ErrClosed
			},
		})}
		must(t, p.Start(func(host.Host) (host.Machine, error) { return p, nil }))
		defer p.Close()
		route := host.Route{Addresses: []string{"192.0.2.1:443"}, Limit: 5 * time.Second}
		p.Do(func() {
			p.Probe(route.Addresses[0], []byte("?"), nil)
			p.Dial(route).Close()
			p.Dial(route)
		})
		ended := next(t, p.closed)
		if want := []time.Duration{0, 0, 0, time.Second, 3 * time.Second}; !slices.Equal(tries, want) {
			t.Errorf("first packets were offered at %v", tries)
		}
		if took := time.Since(began); took != route.Limit || !errors.Is(ended.err, os.ErrDeadlineExceeded) {
			t.Errorf("it ended after %v: %v", took, ended.err)
		}
	})
}

func TestAVisitThatLeavesTheOutletOpensAndIsThenOver(t *testing.T) {
	ended := make(chan bool, 1)
	outlet := func(string, int) (func(), bool) { return func() { ended <- true }, true }
	server, client := start(t, Config{}, echo), start(t, Config{Outlet: outlet}, echo)
	client.dial(t, server.route)
	next(t, ended)
}
