package devicedir_test

import (
	"os"
	"path/filepath"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownAnOldSecretOpensNoLaterMail(t *testing.T) {
	known.Bug(t, "An old passphrase can open later mail", "the old secret opens later mail")
	dir, _ := withMail(t)
	before := t.TempDir()
	copyOver(dir, before)
	dt.Check(hasty(dir, first).Protect(second))
	d := dt.Must(open(hasty(dir, second)))
	dt.Must(d.Send(t.Context(), "chen", []byte("written after the change"), ""))
	dt.Check(d.Close())
	later := dt.Must(listing(hasty(dir, second)))
	for _, name := range []string{"key", "key.copy"} {
		dt.Check(os.Rename(filepath.Join(before, name), filepath.Join(dir, name)))
	}
	if got, _ := listing(hasty(dir, first)); got == later {
		t.Error("with an old copy of the key file, the old secret opens later mail")
	}
}
