//go:build linux

// Package webtest runs the web app in real browsers, at a phone's size, on a network of the shipped programs.
package webtest

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/lab/playground"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/web"
)

var built string

// Main is a TestMain that removes what the tests have built.
func Main(m *testing.M) {
	var err error
	if built, err = os.MkdirTemp("", "webtest"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(built)
	m.Run()
}

var build = sync.OnceValue(func() error {
	ctx := context.Background()
	return errors.Join(playground.Build(ctx, built), web.Build(ctx, filepath.Join(built, "app")))
})

// App returns the folder of the app's files.
func App(t testing.TB) string {
	t.Helper()
	if err := build(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(built, "app")
}

// A Network has a site with the app's first release, and a desk that is online.
type Network struct {
	*playground.Network
	t testing.TB
}

// atOnce limits the networks, since each has eight programs beside its browsers.
var atOnce = make(chan struct{}, 6)

// Start runs a network until the test ends.
func Start(t testing.TB, prepare ...func(*Network)) *Network {
	n := StartWithoutDesk(t, prepare...)
	dt.Check(n.StartDesk())
	return n
}

// StartWithoutDesk is Start for a test that starts the desk itself.
func StartWithoutDesk(t testing.TB, prepare ...func(*Network)) *Network {
	app := App(t)
	atOnce <- struct{}{}
	t.Cleanup(func() { <-atOnce })
	n := &Network{playground.New(t.TempDir(), built), t}
	t.Cleanup(n.Close)
	for _, change := range prepare {
		change(n)
	}
	dt.Check(n.OpenSite())
	dt.Check(n.StartRelays(dt.Context(t)))
	dt.Check(n.Release(dt.Context(t), app))
	return n
}

// Colleague opens a native device until the test ends.
func (n *Network) Colleague(name string) *device.Device {
	return dt.Open(n.t, dt.Must(n.Enrol(dt.Context(n.t), name)), device.Options{})
}

// Link invites a person to the app.
func (n *Network) Link(name string, flags ...string) string {
	return dt.Must(n.Invite(dt.Context(n.t), name, append(flags, "--web")...))
}
