package sqlitekv

import (
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
)

func TestTheReserveOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	must(t, open(t, dir, disk).Close())
	if kept, _ := os.ReadFile(filepath.Join(disk.Cut(nil), "reserve")); len(kept) < reserveSize {
		t.Errorf("it has %d bytes", len(kept))
	}
}
