package chat_test

import (
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// restoredManager has a team whose only other member is never there to confirm its list.
func restoredManager(t *testing.T) *device.Device {
	n, ctx := dt.Start(t, 1), dt.Context(t)
	lost, path, dir := n.Device("amina"), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	n.Absent("chen")
	dt.Must(lost.Teams().Set(ctx, "north", []device.Member{{Name: "chen"}}))
	backup := dt.Must(os.Create(path))
	dt.Check(lost.Folder().Backup(backup, device.Secret{}, device.Secret{}))
	dt.Check(backup.Close())
	dt.Check(lost.Close())
	dt.Check(device.WithBackup(path, func(b *device.Backup) error { return device.Restore(dir, b, device.Secret{}) }))
	return dt.Open(t, dir, device.Options{})
}

func TestARestoredPhoneThatNobodyAnswersCanGoByItsOwnList(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		p := open(t, restoredManager(t), width)
		p.click("#conversations a", "north")
		p.until(`document.querySelector("#text").checkVisibility()`)
		p.press("#text", "The road is flooded")
		p.click("#send", "")
		p.onUnsent("The road is flooded", "Use this list")
		p.click("dialog button", "Use this list")
		p.shows("#messages li:not(.unsent)", "The road is flooded")
	})
}

func TestARollCallCanGoByARestoredPhonesOwnList(t *testing.T) {
	t.Parallel()
	p := open(t, restoredManager(t), phone)
	p.click("nav header button", "Roll calls")
	p.choose("Start a roll call")
	p.click("dialog form .solid", "")
	p.shows("dialog .problem", "may be old")
	p.look("rollcall-old-list")
	p.choose("Use this list")
	p.shows(".respondent", "chen")
}
