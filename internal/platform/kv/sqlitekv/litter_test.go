package sqlitekv

import (
	"io/fs"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
)

func TestADeletionThatIsCutShortLeavesNoFileWithoutARow(t *testing.T) {
	t.Parallel()
	dir, text := create(t), noise("itext", 40<<10)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	must(t, db.Commit([]kv.Write{text}))
	var left []string
	disk.Before(func(op, _ string) error {
		if op != "read" {
			left = append(left, spoiled(t, dir, "store", unchanged), disk.Cut(nil)) // by a kill, and by a power cut
		}
		return nil
	})
	db.writing.Lock() // which keeps its upkeep out
	must(t, db.commitWrites([]kv.Write{{Key: text.Key}}, 0))
	disk.Before(nil)
	db.writing.Unlock()
	for step, dir := range left {
		after, files := open(t, dir, durabletest.Hasty{}), 0
		after.keepUp()
		must(t, filepath.WalkDir(after.BulkDir, func(_ string, entry fs.DirEntry, err error) error {
			if !entry.IsDir() {
				files++
			}
			return err
		}))
		if rows := len(contents(t, after)); files != rows || !after.Damage().At.IsZero() {
			t.Errorf("step %d leaves %d files for %d rows", step, files, rows)
		}
	}
}
