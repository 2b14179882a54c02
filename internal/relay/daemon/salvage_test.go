package daemon

import (
	"bytes"
	"os"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/storedir"
)

func TestAMergeTakesWhatItCanReadOfADiskWithABadSector(t *testing.T) {
	const letters = 100
	for name, c := range map[string]struct {
		files    string
		restarts bool
	}{"the log": {"commits-[ab]", false}, "a table": {"*.sst", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cell, _ := savedAlone(t)
			cell.restartAll(func(*seat) {})
			cell.save(cell.join(3), 4, letters)
			if c.restarts {
				cell.restartAll(func(*seat) {})
				cell.join(letters)
			}
			cell.restartAll(func(s *seat) { s.takeDisk("old") })
			cell.republish()
			cell.restartAll(func(s *seat) {
				var path string
				var written []byte
				for _, p := range s.files("old", storeDir, c.files) {
					if data, _ := os.ReadFile(p); len(bytes.TrimRight(data, "\x00")) > len(written) {
						path, written = p, bytes.TrimRight(data, "\x00")
					}
				}
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				must(t, err)
				defer file.Close()
				_, err = file.WriteAt(make([]byte, 4096), int64(len(written))/8192*4096)
				must(t, err)
				outcomes, err := Merge(t.Context(), s.config, []string{s.path("old", storeDir)}, storedir.Assurance{Whole: true})
				if err != nil || len(outcomes) != 1 || outcomes[0].Whole {
					t.Errorf("the merge gives %v, %v", outcomes, err)
				}
			})
			for _, s := range cell.seats {
				s.awaitStatus("has the letters that could be read, and still misses the disk", func(status *wire.Status) bool {
					return status.Queued > letters/4 && !status.LostStore.IsZero()
				})
			}
		})
	}
}
