package durable

import (
	"errors"
	"io"
	"os"
	"testing"
)

func TestAFileThatTheDiskHasNotKeptIsAnError(t *testing.T) {
	for name, wear := range map[string]func(*os.File) error{
		"other bytes": func(f *os.File) error { _, err := f.WriteAt([]byte{0}, 3); return err },
		"fewer bytes": func(f *os.File) error { return f.Truncate(3) },
	} {
		file, err := os.CreateTemp(t.TempDir(), "")
		if err != nil {
			t.Fatal(err)
		}
		err = Fill(file, func(w io.Writer) error {
			_, err := io.WriteString(w, "the only key")
			return errors.Join(err, wear(file))
		})
		if !errors.Is(err, ErrNotKept) {
			t.Errorf("with %s on the disk it gives %v", name, err)
		}
	}
}
