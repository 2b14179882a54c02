package savefile

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestAFileHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	dir := t.TempDir()
	midway := readerFunc(func([]byte) (int, error) {
		if _, err := os.Stat(filepath.Join(dir, "survey.csv")); err == nil {
			t.Error("half of the file has the name")
		}
		return 0, io.EOF
	})
	path, err := Write(dir, "survey.csv", io.MultiReader(strings.NewReader("half"), midway, strings.NewReader(" and half")))
	saved, _ := os.ReadFile(path)
	if left, _ := os.ReadDir(dir); err != nil || string(saved) != "half and half" || len(left) != 1 {
		t.Errorf("it has saved %q, left %v, and says %v", saved, left, err)
	}
}
