package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func TestRelaysWithoutTheirVolumesSaySoUntilTheyReturn(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.restartAll(func(*seat) {})
	c.save(c.join(0), 1, 3)

	c.restartAll(func(s *seat) { must(t, os.Rename(s.path(dataDir), s.path("volume"))) })
	for _, s := range c.seats {
		s.awaitStatus("says that it lost its store", func(status *wire.Status) bool { return status.Settled && !status.LostStore.IsZero() })
	}
	c.restartAll(func(s *seat) {
		must(t, errors.Join(os.RemoveAll(s.path(dataDir)), os.Rename(s.path("volume"), s.path(dataDir))))
	})
	for _, s := range c.seats {
		s.awaitStatus("is whole again", func(status *wire.Status) bool { return status.Queued == 3 && status.LostStore.IsZero() })
	}

	// A folder of the first release has no stamp.
	c.restartAll(func(s *seat) { must(t, errors.Join(os.RemoveAll(s.path(dataDir)), os.Remove(s.path(stampFile)))) })
	c.seats[0].awaitStatus("says that it lost its store", func(status *wire.Status) bool { return status.Settled && !status.LostStore.IsZero() })
}

func TestAnotherNetworksStoreIsRefused(t *testing.T) {
	t.Parallel()
	for _, part := range []string{dataDir, filepath.Join(dataDir, storeDir)} {
		ours, theirs := newCell(t).seats[0], newCell(t).seats[0]
		for _, s := range []*seat{ours, theirs} {
			s.start(nil)
			s.awaitStatus("runs", func(*wire.Status) bool { return true })
			s.stop()
		}
		must(t, errors.Join(os.RemoveAll(ours.path(part)), os.Rename(theirs.path(part), ours.path(part))))
		if err := Run(t.Context(), Config{Dir: ours.config.Dir, Listener: listen(t)}); !errors.Is(err, roster.ErrOtherNetwork) {
			t.Errorf("with another network's %s: %v", part, err)
		}
	}
}
