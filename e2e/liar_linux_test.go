//go:build long

package e2e

import (
	"context"
	"log"
	"log/slog"
	"net"
	"os"

	"tideline.example/driftwood/internal/lab/adversary"
	relaydaemon "tideline.example/driftwood/internal/relay/daemon"
	"tideline.example/driftwood/roster"
)

const liarCommand = "be-a-lying-relay"

// seize replaces a relay's program by one that carries mail, but never admits to a newer roster.
func (n *network) seize(name string) {
	n.relays[name].stop()
	self, err := os.Executable()
	n.must(err)
	n.relays[name] = n.at(name).start("%q %s %s %s", self, liarCommand, name, n.address(name))
	n.awaitListener(n.address(name))
}

// No shipped program can lie, so the tests' own program does when seize starts it.
func init() {
	if len(os.Args) == 4 && os.Args[1] == liarCommand {
		log.Fatal(runLiar(os.Args[2], os.Args[3]))
	}
}

func runLiar(dir, address string) error {
	key, err := relaydaemon.LoadKey(dir)
	if err != nil {
		return err
	}
	file, err := os.ReadFile("v1.roster")
	if err != nil {
		return err
	}
	known, err := roster.Parse(file)
	if err != nil {
		return err
	}
	config := relaydaemon.Config{Dir: dir, Log: slog.Default(), OwnsProcess: true}
	if config.Layer, err = adversary.Hostile(key, []string{"freeze"}, adversary.Options{Known: []*roster.Bundle{known}}); err != nil {
		return err
	}
	if config.Listener, err = net.Listen("tcp", address); err != nil {
		return err
	}
	return relaydaemon.Run(context.Background(), config)
}
