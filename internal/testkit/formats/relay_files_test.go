package formats

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/relay/daemon"
	"tideline.example/driftwood/internal/relay/storedir"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAMergeFailsUntilItHasTheFilesThatTheStorePromised(t *testing.T) {
	for name, spoil := range map[string]func(string) error{
		"missing":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 2000) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSiteWithATeam(t, func(s *site) {
				dt.Check(os.CopyFS(s.path("copy"), os.DirFS(s.path("c01-a/data"))))
				dt.Check(os.Rename(s.path("c01-a/data"), s.path("old-disk")))
				files := slices.DeleteFunc(dt.Must(filepath.Glob(s.path("copy/blobs/*"))), func(path string) bool {
					return strings.HasSuffix(path, fmt.Sprint("-", len(givenUp))) // that text was never saved
				})
				dt.Check(spoil(files[0]))
				merge := func(from string) error {
					_, err := daemon.Merge(s.Context(), daemon.Config{Dir: s.path("c01-a"), Clock: s.clock}, []string{s.path(from)}, storedir.Assurance{})
					return err
				}
				if merge("copy") == nil {
					s.Error("a copy that lacks a saved file is called whole")
				}
				if err := merge("old-disk"); err != nil {
					s.Errorf("the whole disk gives %v", err)
				}
			})
		})
	}
}

func TestAMergeMendsNoRosterOnTheDiskThatItReads(t *testing.T) {
	eachSiteWithATeam(t, func(s *site) {
		lost := s.path("old-disk/trust/roster.copy")
		dt.Check(errors.Join(os.Rename(s.path("c01-a/data"), s.path("old-disk")), os.Remove(lost)))
		dt.Must(daemon.Merge(s.Context(), daemon.Config{Dir: s.path("c01-a"), Clock: s.clock}, []string{s.path("old-disk")}, storedir.Assurance{}))
		if _, err := os.Stat(lost); err == nil {
			s.Error("it has written to that disk")
		}
	})
}

func TestAnUpgradeWaitsAtAnEmptyFolderWhereItsAttachmentsShouldBe(t *testing.T) {
	eachSiteWithATeam(t, func(s *site) {
		if _, err := os.Stat(s.path("c01-a/stores.toml")); err == nil {
			s.Skip("this release lists its volumes, and its store needs no conversion")
		}
		mountPoint := s.path("c01-a/data/blobs")
		upgrade := func() error {
			_, err := daemon.Merge(s.Context(), daemon.Config{Dir: s.path("c01-a"), Clock: s.clock}, nil, storedir.Assurance{})
			return err
		}
		dt.Check(errors.Join(os.Rename(mountPoint, s.path("volume")), os.Mkdir(mountPoint, 0o700)))
		if err := upgrade(); !errors.Is(err, storedir.ErrVolumeAway) {
			s.Errorf("without the volume it gives %v", err)
		}
		dt.Check(errors.Join(os.Remove(mountPoint), os.Rename(s.path("volume"), mountPoint), upgrade()))
	})
}

func TestAMergeFailsForACopyThatBrokeOffBeforeItsStore(t *testing.T) {
	eachSiteWithATeam(t, func(s *site) {
		dt.Check(errors.Join(os.CopyFS(s.path("copy"), os.DirFS(s.path("c01-a"))), os.RemoveAll(s.path("copy/data/store"))))
		for path, whole := range map[string]bool{"copy": false, "copy/data": false, "copy/data/blobs": true} {
			_, err := daemon.Merge(s.Context(), daemon.Config{Dir: s.path("c01-a"), Clock: s.clock}, []string{s.path(path)}, storedir.Assurance{})
			if (err == nil) != whole {
				s.Errorf("%s gives %v", path, err)
			}
		}
	})
}

func TestTheBareStoreOfARelayThatWasNeverMetNeedsTheOperatorsWord(t *testing.T) {
	eachSite(t, func(s *site, set string) {
		if _, err := os.Stat(s.path("c01-a/store.stamp")); err != nil || !s.hasTeam() {
			s.Skip("this release made no stamps")
		}
		config := daemon.Config{Dir: s.path("replacement"), Clock: s.clock}
		dt.Must(daemon.Init(config.Dir, "c01-d", []string{"127.0.0.1:1"}))
		dt.Check(os.CopyFS(s.path("replacement/data/trust"), os.DirFS(s.path("c01-a/data/trust"))))
		merge := func(sure storedir.Assurance) error {
			_, err := daemon.Merge(s.Context(), config, []string{s.path("c01-a/data")}, sure)
			return err
		}
		if filepath.Base(set) >= "4.0.0" { // whose stores say whose they are
			if err := merge(storedir.Assurance{Own: true}); err == nil || !strings.Contains(err.Error(), "another relay's") {
				s.Errorf("even with that word it gives %v", err)
			}
			return
		}
		if err := merge(storedir.Assurance{Whole: true}); err == nil || !strings.Contains(err.Error(), "--own") {
			s.Errorf("it gives %v", err)
		}
		dt.Check(merge(storedir.Assurance{Own: true}))
	})
}
