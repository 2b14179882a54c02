package main

import (
	"os"
	"path/filepath"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAnExportWithRealNamesEmptiesNoTeamOfDrawnOnes(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina := user{t, n.Folder("amina")}
	n.Absent("k54b9-j2v647", "chen")
	list := func(rows string) string {
		path := filepath.Join(t.TempDir(), "list.csv")
		dt.Check(os.WriteFile(path, []byte(rows), 0o600))
		return path
	}
	amina.run(0, "team", "set", "--all", "--from", list("device,team\nk54b9-j2v647,north\nchen,north\n"))
	export := list("name,team\nAmal Yusuf,north\nChen,north\n")
	amina.run(1, "team", "set", "--all", "--from", export).has(t, "people.csv")
	amina.run(1, "team", "set", "north", "--from", export).has(t, "people.csv")
	amina.run(0, "team", "list", "north").has(t, "k54b9-j2v647")
	amina.run(0, "team", "set", "--all", "--from", list("device,team\nk54b9-j2v647,south\nchen,north\n"))
}
