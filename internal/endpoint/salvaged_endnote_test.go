package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The new phone is owed what the salvage lost, and all that follows it.
func TestABackupFromBeforeASalvageRepeatsOnlyWhatIsInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		table      byte
		row, first int // the row that is lost, from the table's end; and the first text that is owed
	}{
		"no damage":              {0, 0, 4},
		"the last text's letter": {rows.LetterTable, 1, 3},
		"the second's letter":    {rows.LetterTable, 3, 1},
		"the second's row":       {rows.OutboxTable, 3, 1},
		"the first's row":        {rows.OutboxTable, 4, 0},
		"the first segment":      {rows.OutSegmentTable, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			acquainted(n, from, to)
			texts, _, cut := queueOffline(n, from, to)
			texts = append(texts, sim.SendSome(from, to, 2, 100)...)
			backup := sim.BackUpAndRestart(from)
			from.Kill()
			damaged := from.Snapshot()
			var keys []string
			for key := range damaged.Disk.Table() {
				if key[0] == c.table {
					keys = append(keys, key)
				}
			}
			slices.Sort(keys)
			if c.row > 0 {
				delete(damaged.Disk.Table(), keys[len(keys)-c.row])
			}
			damaged.Disk.Table()[string(rows.Salvaged.Key())] = []byte{1}
			from.Unwatched, to.Unwatched = true, true
			from.Restore(damaged)
			cut.Heal()
			n.Await("the deliveries", 2*minute, func() bool { return from.Status().Undelivered == 0 })
			if got := restoreForReplacement(t, n, from, to, backup); !slices.Equal(got, texts[c.first:]) {
				t.Errorf("the new phone has %v, want %v", got, texts[c.first:])
			}
		})
	}
}
