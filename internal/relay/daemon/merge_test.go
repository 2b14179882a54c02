package daemon

import (
	"errors"
	"os"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/storedir"
	"tideline.example/driftwood/roster"
)

// Each relay saves mail on a new disk while its old one is away, and then gets the old one back.
func TestMailSavedOnNewDisksIsMissedUntilTheyAreMerged(t *testing.T) {
	t.Parallel()
	c, _ := savedAlone(t)
	c.restartAll(func(s *seat) { s.takeDisk("old") })
	c.republish()
	c.save(c.join(0), 1, 5)
	c.restartAll(func(s *seat) { s.takeDisk("new"); s.putDisk("old") })
	for _, s := range c.seats {
		s.awaitStatus("has the old mail, and misses the new", func(status *wire.Status) bool { return status.Queued == 3 && !status.LostStore.IsZero() })
	}
	for range 2 { // a repeat must not bring back the loss that the new disk had noted
		c.restartAll(func(s *seat) { s.merge(s.path("new")) })
		for _, s := range c.seats {
			s.awaitWhole(5)
		}
	}
}

func TestAMergeOnlyReadsAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	c, _ := savedAlone(t)
	c.restartAll(func(s *seat) { s.takeDisk("old") })
	c.republish()
	c.save(c.join(0), 1, 5)
	for range 2 {
		c.restartAll(func(s *seat) {
			photo := writeBlob(t, s.path("old", "blobs"), "photo")
			must(t, os.RemoveAll(s.path("old", storeDir, "LOCK")))
			before := describe(t, s.path("old"))
			s.merge(s.path("old"))
			if after := describe(t, s.path("old")); after != before {
				t.Errorf("the disk was\n%s\nand is\n%s", before, after)
			}
			if !exists(s.path(blobFolder, photo)) {
				t.Error("an attachment is left behind")
			}
		})
		for _, s := range c.seats {
			s.awaitWhole(5)
		}
	}
}

func TestAStoreThatIsCopiedBackOverwritesNothingAndWaitsForAMerge(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	s.takeDisk("old")
	c.restartAll(func(*seat) {})
	s.awaitWhole(3)
	c.save(c.join(3), 4, 5)
	c.seats[1].stop()
	c.seats[2].stop()

	must(t, os.CopyFS(s.path(firstStore), os.DirFS(s.path("old", storeDir))))
	s.awaitLost()
	if _, err := Merge(t.Context(), s.config, nil, storedir.Assurance{}); !errors.Is(err, durable.ErrLocked) {
		t.Errorf("a merge into a running relay: %v", err)
	}
	s.stop()
	s.start(nil)
	s.awaitStatus("still misses that store", func(status *wire.Status) bool { return status.Queued == 5 && !status.LostStore.IsZero() })
	s.stop()
	s.merge()
	s.start(nil)
	s.awaitOwnLetters(5)
	if left := s.files(firstStore, "*"); len(left) > 0 {
		t.Errorf("the merged store still has %q", left)
	}
}

func TestOnlyTheRelaysOwnStoresAreMerged(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	_, foreign := savedAlone(t)
	for path, want := range map[string]string{
		c.seats[1].config.Dir: "another relay's", foreign.path(dataDir): roster.ErrOtherNetwork.Error(), t.TempDir(): "holds no store",
	} {
		if _, err := Merge(t.Context(), s.config, []string{path}, storedir.Assurance{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, and should say %q", err, want)
		}
	}
	s.start(nil)
	s.awaitOwnLetters(3)
}

func TestAMergeNamesAFolderOfAttachmentsThatItHasTaken(t *testing.T) {
	t.Parallel()
	c, s := savedAlone(t)
	c.restartAll(func(each *seat) {
		if each != s {
			return
		}
		writeBlob(t, s.path("volume"), "photo")
		outcomes, err := Merge(t.Context(), s.config, []string{s.path("volume")}, storedir.Assurance{})
		if err != nil || len(outcomes) != 1 || outcomes[0].Store != s.path("volume") {
			t.Errorf("merged: %+v, %v", outcomes, err)
		}
	})
}

func TestTheStoreOfARelayThatWasNeverMetIsNotMerged(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	for _, s := range c.seats[:2] {
		s.start(nil)
		s.awaitStatus("runs", func(*wire.Status) bool { return true })
		s.stop()
	}
	writeBlob(t, c.seats[1].path(dataDir+"/blobs"), "photo")
	for _, path := range []string{c.seats[1].config.Dir, c.seats[1].path(dataDir)} {
		taken, err := Merge(t.Context(), c.seats[0].config, []string{path}, storedir.Assurance{})
		if err == nil || !strings.Contains(err.Error(), "another relay's") || taken != nil {
			t.Errorf("merging %s takes %v: %v", path, taken, err)
		}
	}
}
