package main

import (
	"os"
	"path/filepath"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAStaffListThatWouldUndoAnUnseenRemovalSetsNoTeamUntilItIsRepeated(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	n.Absent("chen", "dara")
	staff := filepath.Join(t.TempDir(), "staff.csv")
	dt.Check(os.WriteFile(staff, []byte("Device,Team\nchen,north\ndara,north;east\n"), 0o600))
	amina.run(0, "team", "set", "north", "chen", "dara", "--manager", "bilal")
	amina.run(0, "send", "bilal", "You manage north")
	bilal.receive(0)
	bilal.run(0, "team", "remove", "north@amina", "chen")

	amina.run(1, "team", "set", "--all", "--from", staff).has(t, "nothing was changed", "north@amina: chen has been removed")
	amina.run(1, "team", "list", "east").has(t, "no such team")
	amina.run(0, "team", "set", "--all", "--from", staff).has(t, "east@amina")
	amina.run(0, "team", "list", "north").has(t, "chen", "dara")
}
