package child

import (
	"crypto/rand"
	"path/filepath"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestASignersJobThatIsRepeatedSignsNothingNew(t *testing.T) {
	cells, _ := rostertest.Cells(rand.Reader, 1)
	job := &SignerJob{Dir: t.TempDir(), Life: time.Hour, Plan: signer.Plan{
		Enrollers: []roster.Key{roster.KeyOf(rostertest.NewKey(rand.Reader))},
		Cells:     []signer.PlanCell{{Name: cells[0].Name, Relays: cells[0].Relays[:]}},
	}}
	job.Out = filepath.Join(job.Dir, "roster")
	for _, job.Version = range []uint64{1, 2, 2} {
		if err := job.run(); err != nil {
			t.Fatal(err)
		}
		job.Last = job.Out
		if b, err := readBundle(job.Out); err != nil || b.Roster.Version != job.Version {
			t.Fatalf("the job for version %d signed another, or failed: %v", job.Version, err)
		}
	}
}
