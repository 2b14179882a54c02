package devicedir_test

import (
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/app/devicedir"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// openWhileUnreadable tries to open a folder while every look at one name in it fails.
func openWhileUnreadable(t *testing.T, f devicedir.Folder, name string) {
	path, aside := filepath.Join(f.Dir, name), filepath.Join(t.TempDir(), name)
	absent := os.Rename(path, aside)
	if err := os.Symlink(name, path); err != nil {
		t.Skip(err)
	}
	if _, err := listing(f); err == nil {
		t.Error("it opened")
	}
	os.Remove(path)
	if absent == nil {
		dt.Check(os.Rename(aside, path))
	}
}

func TestAFailedLookForAWipeIsNoOrderToWipe(t *testing.T) {
	t.Parallel()
	f := hasty(released(t, "bilal"), devicedir.Secret{})
	want := dt.Must(listing(f))
	openWhileUnreadable(t, f, "wiping")
	if got, err := listing(f); got != want {
		t.Errorf("the device has %.200q, %v", got, err)
	}
}

func TestAConversionThatCannotReadAFileGoesOnLater(t *testing.T) {
	t.Parallel()
	want := dt.Must(listing(hasty(released(t, "bilal"), devicedir.Secret{})))
	for _, name := range []string{"identity", "card", "mail.db"} {
		t.Run(name, func(t *testing.T) {
			f := hasty(released(t, "bilal"), devicedir.Secret{})
			openWhileUnreadable(t, f, name)
			if got, err := listing(f); got != want {
				t.Errorf("the device has %.200q, %v", got, err)
			}
		})
	}
}
