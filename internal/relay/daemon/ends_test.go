package daemon

import (
	"bytes"
	"os"
	"testing"

	"tideline.example/driftwood/internal/protocol/firstboot"
	"tideline.example/driftwood/internal/protocol/wire"
)

// No note and no peer has a stamp that the store lacks.
func TestARelayThatLostItsLastCommitsSaysSo(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.restartAll(func(*seat) {})
	c.save(c.join(0), 1, 3)
	for _, s := range c.seats {
		s.stop()
	}
	victim := c.seats[1]
	must(t, os.Remove(victim.path(stampFile)))
	path := victim.path(dataDir, storeDir, "commits-b")
	log, err := os.ReadFile(path)
	must(t, err)
	salt := log[:16]
	log[bytes.LastIndex(log, salt)+len(salt)] ^= 1
	must(t, os.WriteFile(path, log, 0o600))
	victim.start(nil)
	victim.awaitStatus("answers", func(status *wire.Status) bool {
		if status.LostStore.IsZero() {
			t.Error("it calls its store whole")
		}
		return true
	})
}

func TestARelayThatHasRunNeedsNeitherItsTicketNorItsFirstRoster(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	s := c.seats[0]
	if NeedsNoRoster(s.config.Dir) {
		t.Error("a new relay needs no roster")
	}
	runs := func(status *wire.Status) bool { return status.Version == 1 }
	s.start(nil)
	s.awaitStatus("runs", runs)
	s.stop()
	must(t, os.Remove(s.path(startFile)))
	if !NeedsNoRoster(s.config.Dir) {
		t.Error("it needs a roster again")
	}
	must(t, os.WriteFile(s.path(firstboot.File), []byte("network = 'a'\nsecret = 'b'\n"), 0o600))
	s.start(nil)
	s.awaitStatus("runs again", runs)
}
