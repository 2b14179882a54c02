package main

import (
	"path/filepath"
	"strings"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAStandbysStandDownFailsForThoseWhoWereAddedAfterItsBackup(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	desk, standby, amina := user{t, n.Folder("desk")}, user{t, t.TempDir()}, user{t, n.Folder("amina")}
	n.Absent("chen")
	amina.start("run").await("running")
	backup := filepath.Join(t.TempDir(), "desk.backup")
	id := strings.TrimSpace(desk.run(0, "rollcall", "start", "--to-file", file(t, []byte("amina")), "Are you safe?", "--wait", "delivered").out)
	desk.run(0, "backup", "--out", backup)
	desk.run(0, "rollcall", "remind", id, "--to-file", file(t, []byte("chen")))

	standby.run(0, "restore", backup)
	contains(t, standby.run(4, "rollcall", "close", id, "Stand down").remarks, "1 who are unknown")
}
