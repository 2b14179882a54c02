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
	"tideline.example/driftwood/internal/relay/daemon"
	"tideline.example/driftwood/internal/relay/storedir"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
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
		if _, noEnd := os.Stat(s.path("c01-a/data/store/commits-end")); runtime.GOOS == "linux" && noEnd != nil {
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
	s.awaitAll(what, holds)
}

func (s *site) awaitAll(what string, holds func(ops.RelayState) bool) {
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

// putBackLate has every relay run without its store, and then puts that back in the data folder.
func (s *site) putBackLate() {
	s.move("data/store", "away")
	s.runUntilAll("misses its store", hasLostItsStore)
	s.move("away", "data/store")
}

// merge reports whether every relay has found its other store whole.
func (s *site) merge(trusted bool) (whole bool) {
	whole = true
	for _, relay := range relayNames {
		outcomes := dt.Must(daemon.Merge(s.Context(), daemon.Config{Dir: s.path(relay), Clock: s.clock}, nil, storedir.Assurance{Whole: trusted}))
		whole = whole && outcomes[0].Whole
	}
	return whole
}

// A copy whose size was set first cannot be told from a whole store of 2.0.0, and so is merged as one.
func TestACopyThatBrokeOffCanBeRunAgain(t *testing.T) {
	for name, spoil := range map[string]func(log []byte) []byte{
		"empty logs": func([]byte) []byte { return nil },
		"zeros for the last commit": func(log []byte) []byte {
			clear(log[bytes.LastIndex(log, log[:min(16, len(log))]):]) // each record starts with the same salt
			return log
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSiteWithATeam(t, func(s *site) {
				s.putBackLate()
				for _, relay := range relayNames {
					dt.Check(os.CopyFS(s.path(relay+"/original"), os.DirFS(s.path(relay+"/data/store"))))
					for _, name := range logNames {
						s.write(relay+"/data/store/"+name, spoil(s.read(relay+"/data/store/"+name)))
					}
				}
				s.merge(false)
				s.runUntilAll("runs", func(ops.RelayState) bool { return true })
				s.move("original", "data/store")
				s.runUntilAll("waits for a merge", hasLostItsStore)
				s.merge(false)
				s.runRelays(nil)
				s.expect(s.device("bilal"), 1, received, halfReceived, saved)
			})
		})
	}
}

func TestTheOperatorsWordMakesAStoreWhole(t *testing.T) {
	eachSiteWithATeam(t, func(s *site) {
		s.putBackLate()
		for _, relay := range relayNames { // with no end file, a log of an odd size is in doubt
			dt.Check(os.RemoveAll(s.path(relay + "/data/store/commits-end")))
			s.write(relay+"/data/store/commits-b", append(s.read(relay+"/data/store/commits-b"), 0))
		}
		if s.merge(false) {
			s.Error("a store in doubt passes for whole")
		}
		s.runUntilAll("misses its store", hasLostItsStore)
		s.merge(true)
		s.runUntilAll("has its store", func(r ops.RelayState) bool { return !hasLostItsStore(r) && r.Status.Queued > 0 })
	})
}
