package main

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestAMirrorKeepsItsRosterOnceTheDiskWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roster.Roster{Issued: rostertest.Epoch}
		r.Cells, _ = rostertest.Cells(rand.Reader, 1)
		b, path := rostertest.New(rand.Reader, "tideline").Sign(r), filepath.Join(t.TempDir(), "absent", "kept.roster")
		go keepNewest(t.Context(), ops.NewMirror(b), path, slog.Default())
		synctest.Wait()
		if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if kept, err := os.ReadFile(path); !bytes.Equal(kept, b.Bytes()) {
			t.Errorf("the roster is not kept: %v", err)
		}
	})
}
