package tally

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAProcessThatHasEndedOrMissedASecondStillCounts(t *testing.T) {
	dir := t.TempDir()
	for name, lines := range map[string]string{
		"killed": `{"at":100,"n":1}` + "\n" + `{"at":101,"n":2}` + "\n" + `{"at":102,"n`,
		"late":   `{"at":101,"n":10}` + "\n" + `{"at":103,"n":30}` + "\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name+Suffix), []byte(lines), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	first, all, err := All([]string{dir})
	if err != nil || first != 100 || len(all) != 4 || all[0]["n"] != 1 || all[1]["n"] != 12 || all[2]["n"] != 12 || all[3]["n"] != 32 {
		t.Errorf("from %d: %v, %v", first, all, err)
	}
	if latest, err := Latest(dir); err != nil || latest["n"] != 32 {
		t.Errorf("the latest are %v, %v", latest, err)
	}
}
