package formats

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/boltfile"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/relay/legacy"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func eachOldSite(t *testing.T, check func(*site)) {
	eachSite(t, func(s *site, set string) {
		if !hasOldMail(set) {
			s.Skip("its stores need no conversion")
		}
		check(s)
	})
}

// listing opens a folder, and so converts it.
func (s *site) listing(dir string, disk durable.Disk) (string, error) {
	return s.listingOf(devicedir.Folder{Dir: dir, Disk: disk, Clock: s.clock})
}

// converter returns a listing for copies of Amina's folder, which also reports whether her release could still have opened the copy.
// For 1.0.0 that ends with its store, before the rest is converted.
func (s *site) converter() func(dir string) (listing string, wasOld bool, err error) {
	hasFirstStore := func(dir string) bool { is, _ := boltfile.Is(filepath.Join(dir, "mail.db")); return is }
	isOfFirstRelease := hasFirstStore(s.path("amina"))
	return func(dir string) (listing string, wasOld bool, err error) {
		wasOld = hasFirstStore(dir)
		noteOld := func() { wasOld = wasOld || !isOfFirstRelease }
		listing, err = s.listingOf(devicedir.Folder{Dir: dir, Disk: durabletest.Hasty{}, Clock: s.clock, OnUpgrade: noteOld})
		return listing, wasOld, err
	}
}

func (s *site) listingOf(folder devicedir.Folder) (string, error) {
	dir := folder.Dir
	parts, err := folder.Open()
	if err != nil {
		return "", err
	}
	d := dt.Must(device.OpenWith(dir, device.Options{Offline: true}, seam.Seams{Parts: parts, Clock: s.clock}))
	defer d.Close()
	status := dt.Must(d.Status())
	return fmt.Sprint(status.Unsaved, status.Undelivered, dt.Must(d.Inbox(0, 100)), dt.Must(d.Outbox(0, 100))), nil
}

func (s *site) copyOf(name string) string {
	dir := s.TempDir()
	dt.Check(os.CopyFS(dir, os.DirFS(s.path(name))))
	return dir
}

func TestADevicesConversionSurvivesAPowerCutAtAnyStep(t *testing.T) {
	eachOldSite(t, func(s *site) {
		want := dt.Must(s.listing(s.copyOf("amina"), durabletest.Hasty{}))
		disk, chance := durabletest.New(s, s.path("amina")), rand.New(rand.NewPCG(1, 2))
		upgraded, convert := make(map[bool]int), s.converter()
		var cutting sync.Mutex // a store's upkeep uses the disk from its own goroutine
		disk.Before(func(op, _ string) error {
			cutting.Lock()
			defer cutting.Unlock()
			if op == "read" || op == "look" || (op == "write" && chance.IntN(8) > 0) || s.Failed() {
				return nil
			}
			for _, chance := range []*rand.Rand{nil, chance} {
				image := disk.Cut(chance)
				got, wasOld, err := convert(image)
				if got != want {
					s.Errorf("after a cut before a %s the device has %.200q: %v", op, got, err)
				}
				upgraded[!wasOld]++
				dt.Check(os.RemoveAll(image))
			}
			return nil
		})
		dt.Must(s.listing(s.path("amina"), disk))
		disk.Before(nil)
		if upgraded[false] == 0 || upgraded[true] == 0 {
			s.Errorf("the cuts did not fall on both sides of the conversion: %v", upgraded)
		}
	})
}

func TestADevicesConversionWorksOrLeavesTheFolderToTheOldProgram(t *testing.T) {
	eachOldSite(t, func(s *site) {
		want, refusals := dt.Must(s.listing(s.copyOf("amina"), durabletest.Hasty{})), 0
		for free := int64(0); ; free += 16<<10 + free/4 {
			dir := s.copyOf("amina")
			disk := durabletest.New(s, dir)
			disk.Leave(free)
			got, err := s.listing(dir, disk)
			if got == want {
				break
			}
			refusals++
			got, wasOld, _ := s.converter()(dir)
			if !errors.Is(err, syscall.ENOSPC) || !wasOld || free > 16<<20 {
				s.Fatalf("with %d bytes free it says %v, and the folder is upgraded: %v", free, err, !wasOld)
			}
			if got != want {
				s.Errorf("once there is room, the device has %.200q", got)
			}
		}
		// A folder of 2.1.0 keeps a little room of its own, which so few messages do not outgrow.
		if refusals == 0 && !strings.HasSuffix(s.Name(), "/2.1.0") {
			s.Error("no disk was too small")
		}
	})
}

// convertRelay takes at most so many steps, and returns the rows of the new store.
func convertRelay(into *diskless.Backend, from string, steps int) (rows map[string]string, done bool) {
	loop := live.New(live.Config{})
	ours, theirs := kv.New(loop, into), kv.New(loop, dt.Must(pebblekv.Open(from, pebblekv.Options{ReadOnly: true, TrustLog: true})))
	rows = make(map[string]string)
	loop.Do(func() {
		job := dt.Must(legacy.Convert(ours, theirs, stamps.Note{}))
		for ; steps > 0 && !done; steps-- {
			done = job.Step()
		}
		ours.Scan(nil, nil, func(key, value []byte) bool {
			rows[string(key)] = string(value)
			return true
		})
	})
	loop.Close()
	dt.Check(errors.Join(ours.Close(), theirs.Close()))
	return rows, done
}

func TestARelaysConversionCanStartAgainAfterAnyStep(t *testing.T) {
	eachOldSite(t, func(s *site) {
		const enough = 100
		from := s.path("c01-a/data/store")
		want, _ := convertRelay(new(diskless.Backend), from, enough)
		found := make(map[byte]bool)
		for key := range want {
			found[key[0]] = true
		}
		if !found[node.LetterBodyTable] || found[node.ClaimTable] != s.hasTeam() || want[string(stamps.LostCommitsRow)] != "" {
			s.Errorf("the new store has the tables %v, or reports a loss", found)
		}
		for steps, done := 1, false; !done; steps++ {
			into := new(diskless.Backend)
			_, done = convertRelay(into, from, steps)
			if got, _ := convertRelay(into, from, enough); !maps.Equal(got, want) {
				s.Errorf("after a stop at step %d it ends with other rows", steps)
			}
		}
	})
}

// Release 1.0.0 kept no id of a deleted message, and a script may still hold that position.
func TestAPositionWhoseMessageAnEarlierReleaseDeletedStaysGood(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		amina := s.device("amina")
		deleted := dt.Must(amina.Outbox(0, 1))[0]
		dt.Check(amina.Close())
		s.runRelays(nil)
		bilal := s.device("bilal")
		s.expect(bilal, 1, received, halfReceived, saved)
		if err := bilal.CheckPosition(1, deleted.ID); err != nil {
			s.Error(err)
		}
	})
}

func TestHalfAMessageIsListedUntilItsRestComes(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		if s.hasTeam() {
			s.Skip("this release sent no body in parts")
		}
		dt.Check(s.device("bilal").Close())
		s.start = s.start.Add(2 * time.Hour)
		s.runRelays(nil)
		bilal := s.deviceThatLoses("bilal", isLetter)
		half := dt.Next(s, bilal, 2)
		if half.Unreadable != device.Incomplete || half.From != "amina" || half.Body != nil {
			s.Errorf("it is listed as %+v", half)
		}
		dt.Check(bilal.Close())
		bilal = s.device("bilal")
		s.expect(bilal, half.Pos, halfReceived, saved)
		if inbox := dt.Must(bilal.Inbox(2, 9)); len(inbox) != 2 || inbox[0].ID != half.ID {
			s.Errorf("the inbox goes on with %d messages", len(inbox))
		}
	})
}
