package trust

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAVaultGoesOnWhenOneOfItsFilesIsDeleted(t *testing.T) {
	for _, suffix := range []string{"", ".copy"} {
		path := filepath.Join(t.TempDir(), "trust")
		vault := OpenFile(path)
		if err := errors.Join(vault.Save([]byte("old")), os.Remove(path+suffix), vault.Save([]byte("new"))); err != nil {
			t.Fatal(err)
		}
		for _, file := range []string{path, path + ".copy"} {
			data, _ := os.ReadFile(file)
			if _, value := openCopy(data); string(value) != "new" {
				t.Errorf("%s has %q", file, value)
			}
		}
	}
}
