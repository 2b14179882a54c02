package daemon

import (
	"os"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/firstboot"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func TestANewServerProvesItsKeyAndTakesOnlyItsOwnNetworksRoster(t *testing.T) {
	t.Parallel()
	c, other := newCell(t), newCell(t)
	s, client := c.seats[0], ops.Client{Patience: retryTimeout}
	ticket := firstboot.Ticket{Network: c.bundle.Fingerprint(), Secret: "seven quiet herons"}
	file, err := toml.Marshal(ticket)
	must(t, err)
	must(t, os.WriteFile(s.path(firstboot.File), file, 0o600))
	s.config.Roster = nil
	s.start(nil)
	taken := func(b *roster.Bundle) bool {
		_, err := client.Publish(t.Context(), b, s.Addresses...)
		return err == nil
	}

	if _, err := client.FetchKey(t.Context(), s.Addresses, firstboot.Ticket{Network: ticket.Network, Secret: "another server's"}, nil); err == nil {
		t.Error("a key was fetched with the wrong secret")
	}
	if taken(c.bundle) {
		t.Error("it took a roster before the operator had its key")
	}
	if key, err := client.FetchKey(t.Context(), s.Addresses, ticket, nil); err != nil || key != s.Key {
		t.Errorf("fetched %s: %v", key, err)
	}
	s.stop()
	s.start(nil)
	if taken(other.bundle) || !taken(c.bundle) {
		t.Error("it took another network's roster, or not its own")
	}
	s.awaitStatus("runs as a relay", func(status *wire.Status) bool { return status.Version == 1 && status.LostStore.IsZero() })
	if key, err := client.FetchKey(t.Context(), s.Addresses, ticket, nil); err != nil || key != s.Key {
		t.Errorf("an operator who has lost the key fetched %s: %v", key, err)
	}
}
