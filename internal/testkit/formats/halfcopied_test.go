package formats

import (
	"bytes"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/known"
)

var logNames = []string{"commits-a", "commits-b"}

func TestAHalfCopiedLogOfAnyReleaseIsNotTakenForWhole(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		store := s.path("c01-a/data/store/")
		expect := func(what string, want pebblekv.Condition) {
			if got := pebblekv.Inspect(store, pebblekv.Options{FS: vfs.Default}); got != want {
				s.Errorf("%s, the store's condition is %d, not %d", what, got, want)
			}
		}
		expect("as it was left", pebblekv.Complete)
		if runtime.GOOS == "linux" && !pebblekv.WasInUse(vfs.Default, store) {
			copier := dt.Must(os.OpenFile(s.path("c01-a/data/store/commits-b"), os.O_WRONLY, 0))
			expect("while a copy has it open", pebblekv.ShortLog)
			dt.Check(copier.Close())
		}
		for what, size := range map[string]int{"broke off": 20, "had written nothing": 0, "had only set the size": 256 << 10} {
			for _, name := range logNames {
				s.write("c01-a/data/store/"+name, make([]byte, size))
			}
			expect("after a copy that "+what, pebblekv.ShortLog)
		}
	})
}

// runUntilAll runs the relays until something holds of each.
func (s *site) runUntilAll(what string, holds func(ops.RelayState) bool) {
	defer s.runRelays(nil)()
	ctx, b := dt.Context(s), s.roster("newest.roster")
	for fails := func(r ops.RelayState) bool { return !r.Up || !holds(r) }; ; time.Sleep(20 * time.Millisecond) {
		if !slices.ContainsFunc(ops.Client{Dial: s.dial, Patience: dt.Patience}.Survey(ctx, b).Seats(0), fails) {
			return
		} else if ctx.Err() != nil {
			s.Fatalf("not every relay %s", what)
		}
	}
}

func hasLostItsStore(r ops.RelayState) bool { return !r.Status.LostStore.IsZero() }

// move renames a part of each relay's folder.
func (s *site) move(from, to string) {
	for _, relay := range relayNames {
		dt.Check(os.RemoveAll(s.path(relay + "/" + to)))
		dt.Check(os.Rename(s.path(relay+"/"+from), s.path(relay+"/"+to)))
	}
}

// standIn leaves every relay with a stand-in, and its own store back in the data folder.
func (s *site) standIn() {
	s.move("data/store", "away")
	s.runUntilAll("misses its store", hasLostItsStore)
	s.move("away", "data/store")
}

func TestTheRestOfACopyThatBrokeOffIsRead(t *testing.T) {
	eachSiteWithATeam(t, func(s *site) {
		s.standIn()
		for _, name := range logNames {
			s.move("data/store/"+name, name)
			for _, relay := range relayNames {
				s.write(relay+"/data/store/"+name, nil)
			}
		}
		s.runUntilAll("misses its store", hasLostItsStore)
		for _, name := range logNames {
			s.move(name, "data/store/"+name)
		}
		s.runRelays(nil)
		s.expect(s.device("bilal"), 1, received, halfReceived, saved)
	})
}

func TestTheOperatorsWordMakesAStoreWhole(t *testing.T) {
	eachSiteWithATeam(t, func(s *site) {
		s.standIn()
		for _, relay := range relayNames { // with no end file, a log of an odd size is in doubt
			dt.Check(os.RemoveAll(s.path(relay + "/data/store/commits-end")))
			s.write(relay+"/data/store/commits-b", append(s.read(relay+"/data/store/commits-b"), 0))
		}
		s.runUntilAll("misses its store", hasLostItsStore)
		s.move("stand-in/own", "merge")
		s.runUntilAll("has its store", func(r ops.RelayState) bool { return !hasLostItsStore(r) && r.Status.Queued > 0 })
	})
}

func TestKnownACopyThatSetsTheSizeFirstIsNotTakenForWhole(t *testing.T) {
	known.Bug(t, "A broken-off copy of a 2.0.0 store can pass for whole", "passes for whole")
	eachSite(t, func(s *site, _ string) {
		log := s.read("c01-a/data/store/commits-b")
		clear(log[bytes.LastIndex(log, log[:16]):]) // each record starts with the same salt
		s.write("c01-a/data/store/commits-b", log)
		if pebblekv.Inspect(s.path("c01-a/data/store"), pebblekv.Options{FS: vfs.Default}) == pebblekv.Complete {
			s.Error("a log with zeros for its last commit passes for whole")
		}
	})
}
