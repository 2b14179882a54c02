package stick

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestASwapThatIsCutOffLeavesTheOldFileAndNoDraft(t *testing.T) {
	dir, pulled := t.TempDir(), errors.New("the stick is gone")
	path := filepath.Join(dir, "camp.pouches")
	for _, name := range []string{"camp.pouches", ".camp.pouches.part123"} {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err := Swap(path, func(_ io.Reader, next io.Writer) error {
		next.Write(make([]byte, 1<<20))
		return pulled
	})
	data, readErr := os.ReadFile(path)
	if files, _ := os.ReadDir(dir); err != pulled || readErr != nil || len(data) != 0 || len(files) != 1 {
		t.Errorf("the swap gave %v, and left %d bytes among %v", err, len(data), files)
	}
}
