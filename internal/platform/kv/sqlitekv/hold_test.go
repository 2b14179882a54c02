package sqlitekv

import (
	"testing"

	"tideline.example/driftwood/internal/platform/durable/durabletest"
)

func TestALogThatIsCutDuringAHoldRefusesNoRoom(t *testing.T) {
	t.Parallel()
	dir := create(t)
	disk := durabletest.New(t, dir)
	db := open(t, dir, disk)
	db.writing.Lock() // so that only the test changes the log
	defer db.writing.Unlock()
	actual := db.logLength.Swap(2 << 20)
	disk.Before(func(string, string) error {
		db.logLength.Store(actual)
		return nil
	})
	if !db.Hold(4 << 20) {
		t.Error("an empty disk has no room")
	}
}
