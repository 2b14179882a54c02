package formats

import (
	"os"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAHalfCopiedLogOfAnyReleaseIsNotTakenForWhole(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		expect := func(what string, want pebblekv.Condition) {
			if got := pebblekv.Inspect(s.path("c01-a/data/store"), pebblekv.Options{FS: vfs.Default}); got != want {
				s.Errorf("%s, the store's condition is %d, not %d", what, got, want)
			}
		}
		expect("as it was left", pebblekv.Complete)
		for _, name := range []string{"commits-a", "commits-b"} {
			dt.Check(os.Truncate(s.path("c01-a/data/store/"+name), 20))
		}
		expect("after a copy that broke off", pebblekv.ShortLog)
		if runtime.GOOS == "linux" {
			for _, name := range []string{"commits-a", "commits-b"} {
				defer dt.Must(os.Create(s.path("c01-a/data/store/" + name))).Close()
			}
			expect("while a copy has written nothing yet", pebblekv.ShortLog)
		}
	})
}
