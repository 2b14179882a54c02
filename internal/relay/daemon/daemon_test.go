package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/roster/rostertest"
)

// lettersOn counts what a relay would find on a disk, with no cellmate to refill it.
func (c *cell) lettersOn(s *seat, disk vfs.FS) (letters int64) {
	backend, err := pebblekv.Open(filepath.Join(s.config.Dir, dataDir, storeDir), pebblekv.Options{FS: disk})
	must(c.t, err)
	h := live.New(live.Config{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("alone") }})
	store, vault := kv.New(h, backend), new(diskless.Vault)
	defer store.Close()
	defer h.Close()
	must(c.t, trust.Pin(vault, c.bundle, live.SystemClock()))
	key, err := LoadKey(s.config.Dir)
	must(c.t, err)
	must(c.t, h.Start(func(h host.Host) (host.Machine, error) {
		r, err := relay.New(relay.Config{Host: h, Store: store, Files: blobdir.Dir{FS: vfs.NewMem()}, Vault: vault, Key: key})
		if err == nil {
			letters = r.Status().Queued
		}
		return r, err
	}))
	return letters
}

// Each relay's power is cut ahead of every write and sync that its store makes. Every letter is
// uploaded twice, so that the second copy finds the first readable but not yet synced.
func TestAPowerCutAtAnyStepKeepsEveryReceiptedLetter(t *testing.T) {
	const letters = 24
	c := newCell(t)
	type cut struct {
		seat      *seat
		disk      *vfs.MemFS
		receipted int64
	}
	var mu sync.Mutex
	var cuts []cut
	var receipted [3]atomic.Int64
	var disks [3]*vfs.MemFS
	for i, s := range c.seats {
		disk := vfs.NewCrashableMem()
		disks[i] = disk
		s.start(kvtest.BeforeWrites(disk, func() error {
			time.Sleep(2 * time.Millisecond) // time for a receipt that was given too soon to arrive
			mu.Lock()
			defer mu.Unlock()
			n := receipted[i].Load()
			cuts = append(cuts, cut{s, disk.CrashClone(vfs.CrashCloneCfg{}), n})
			return nil
		}))
	}
	conn := c.join(0)
	for seq := 1; seq <= letters; seq++ {
		must(t, conn.Send(c.upload(seq), c.upload(seq)))
		for range 2 * len(c.seats) {
			f, err := await[*wire.Receipts](conn)
			must(t, err)
			receipted[f.Vouches[0].Seat].Store(int64(f.Ref.Date))
		}
	}
	// Then all three lose power at once.
	for i := range disks {
		disks[i] = disks[i].CrashClone(vfs.CrashCloneCfg{})
	}
	for _, s := range c.seats {
		s.stop()
	}
	for _, cut := range cuts {
		if n := c.lettersOn(cut.seat, cut.disk); n < cut.receipted {
			t.Fatalf("relay %s gave %d receipts and kept %d letters", cut.seat.Name, cut.receipted, n)
		}
	}
	for i, s := range c.seats {
		s.start(disks[i])
	}
	c.join(letters)
}

func TestDamageAtStartIsSetAsideAndRefilled(t *testing.T) {
	flip := func(data []byte) []byte {
		for at := 40; at < len(data); at += 1000 {
			data[at] ^= 4
		}
		return data
	}
	halve := func(data []byte) []byte { return data[:len(data)/2] }
	c := newCell(t)
	for _, s := range c.seats {
		s.start(nil)
	}
	c.save(c.join(0), 1, 20)
	victim := c.seats[1]
	data := filepath.Join(victim.config.Dir, dataDir)
	for i, damage := range []struct {
		files string
		spoil func([]byte) []byte
	}{
		{"store*/*.sst", flip},
		{"store*/*.sst", halve},
		{"store*/MANIFEST-*", flip},
		{"trust/*", flip},
	} {
		victim.stop()
		victim.start(nil) // which moves the log into a table
		victim.awaitLetters(20)
		victim.stop()
		before, _ := filepath.Glob(filepath.Join(data, asideDir, "*"))
		paths, _ := filepath.Glob(filepath.Join(data, damage.files))
		for _, path := range paths {
			contents, err := os.ReadFile(path)
			must(t, err)
			must(t, os.WriteFile(path, damage.spoil(contents), 0o600))
		}
		victim.start(nil)
		victim.awaitLetters(20)
		after, _ := filepath.Glob(filepath.Join(data, asideDir, "*"))
		if len(after) != min(i+1, 3) || slices.Equal(before, after) {
			t.Fatalf("after damage to %s, set aside: %q", damage.files, after)
		}
	}
	victim.stop()
	must(t, os.RemoveAll(data))
	victim.start(nil)
	victim.awaitLetters(20)
}

func TestDamageFoundWhileRunningIsSetAsideAndRefilled(t *testing.T) {
	c := newCell(t)
	victim, disk := c.seats[1], vfs.NewMem()
	c.seats[0].start(vfs.NewMem())
	victim.start(disk)
	c.seats[2].start(vfs.NewMem())
	c.save(c.join(0), 1, 40)
	victim.stop()
	var rotten atomic.Bool
	victim.config.ReadRetryTime = time.Second / 4
	victim.start(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && rotten.Load() {
			return syscall.EIO
		}
		return nil
	})))
	c.join(40)
	rotten.Store(true)
	conn, err := victim.connect(c.recipient.Key)
	must(t, err)
	must(t, conn.Send(&wire.Hello{Card: c.recipientCard.Bytes()}, &wire.Prefer{})) // its mail is read from the disk
	eventually(t, "the store is set aside", func() bool {
		aside, _ := disk.List(filepath.Join(victim.config.Dir, dataDir, asideDir))
		return len(aside) == 1
	})
	rotten.Store(false)
	victim.awaitLetters(40)
}

// A logged is what a relay has logged so far.
type logged struct {
	mu   sync.Mutex
	text []byte
}

func (l *logged) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, p...)
	return len(p), nil
}

func (l *logged) find(pattern string) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return regexp.MustCompile(pattern).FindStringSubmatch(string(l.text))
}

func TestAFullDiskRefusesShowsAndRecovers(t *testing.T) {
	c := newCell(t)
	var full atomic.Bool
	victim, disk, log := c.seats[1], vfs.NewCrashableMem(), new(logged)
	victim.config.Metrics, victim.config.Log = "127.0.0.1:0", slog.New(slog.NewTextHandler(log, nil))
	c.seats[0].start(vfs.NewMem())
	victim.start(kvtest.BeforeWrites(disk, func() error {
		if full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.seats[2].start(vfs.NewMem())
	conn := c.join(0)
	c.save(conn, 1, 5)
	awaitPage := func(path string, status int, text string) {
		t.Helper()
		eventually(t, path+" says "+text, func() bool {
			response, err := http.Get("http://" + log.find(`/health" address=(\S+)`)[1] + path)
			must(t, err)
			defer response.Body.Close()
			page, _ := io.ReadAll(response.Body)
			return response.StatusCode == status && strings.Contains(string(page), text)
		})
	}
	awaitPage("/health", http.StatusOK, "ready")
	awaitPage("/metrics", http.StatusOK, "driftwood_queued_letters 5\n")

	full.Store(true)
	must(t, conn.Send(c.upload(6)))
	awaitPage("/health", http.StatusServiceUnavailable, "disk is full")
	awaitPage("/metrics", http.StatusOK, "driftwood_store_failing 1\n")
	must(t, conn.Send(c.upload(7)))
	for refused := false; !refused; {
		frame, err := conn.Receive()
		must(t, err)
		switch f := frame.(type) {
		case *wire.Receipts:
			if f.Vouches[0].Seat == 1 {
				t.Fatalf("a full disk gave a receipt for letter %d", f.Ref.Date)
			}
		case *wire.Rejected:
			refused = f.Reason == wire.DiskFull
		}
	}
	awaitPage("/metrics", http.StatusOK, `driftwood_refusals_total{reason="disk_full"}`)

	full.Store(false)
	awaitPage("/health", http.StatusOK, "ready")
	must(t, conn.Send(c.upload(7)))
	victim.awaitLetters(7)
	if n := c.lettersOn(victim, disk.CrashClone(vfs.CrashCloneCfg{})); n != 7 {
		t.Errorf("%d letters are on its disk", n)
	}
	if found := log.find(`amina|bilal|damage`); found != nil {
		t.Errorf("the log says %q", found)
	}
}

func TestTheGivenRosterIsOnlyAPlaceToStart(t *testing.T) {
	c := newCell(t)
	s := c.seats[0]
	run := func(given []byte) error {
		return Run(t.Context(), Config{Dir: s.config.Dir, Listener: listen(t), Roster: given})
	}
	if err := run(nil); err == nil || !strings.Contains(err.Error(), "--roster") {
		t.Errorf("with no roster: %v", err)
	}
	newer := c.authority.Sign(rostertest.Next(c.bundle, time.Now()))
	for _, given := range [][]byte{c.bundle.Bytes(), newer.Bytes(), c.bundle.Bytes(), nil} {
		want := newer.Roster.Version
		if _, err := os.Stat(filepath.Join(s.config.Dir, startFile)); err != nil {
			want = c.bundle.Roster.Version
		}
		s.config.Roster = given
		s.start(nil)
		s.awaitStatus("holds the newest roster", func(status *wire.Status) bool { return status.Version == want })
		if err := run(nil); !errors.Is(err, durable.ErrLocked) {
			t.Errorf("a second relay in the folder: %v", err)
		}
		s.stop()
	}

	plan := rostertest.Next(newer, time.Now())
	plan.Version = newer.Roster.Version + 5
	foreign := rostertest.New(rand.Reader, "test").Sign(plan)
	must(t, os.RemoveAll(filepath.Join(s.config.Dir, dataDir)))
	if err := run(foreign.Bytes()); err == nil {
		t.Error("a relay with empty data joined another network")
	}
}

func TestInitKeepsAKey(t *testing.T) {
	dir, addresses := filepath.Join(t.TempDir(), "new", "r1"), []string{"relay.test:7443"}
	first, err := Init(dir, "a", addresses)
	must(t, err)
	if again, err := Init(dir, "a", addresses); err != nil || again.Key != first.Key {
		t.Error(again, err)
	}
	if _, err := InitWithKey(dir, "a", addresses, rostertest.NewKey(rand.Reader)); !errors.Is(err, os.ErrExist) {
		t.Error(err)
	}
}

func TestEveryReasonHasALabel(t *testing.T) {
	if i := slices.Index(reasonLabels[1:], ""); i >= 0 {
		t.Errorf("%q has none", wire.Reason(i+1))
	}
}

func TestTheHeapGrowsWithTheLoadAndStaysBounded(t *testing.T) {
	if readHeap() == (heap{}) {
		t.Error("this version of Go lacks a metric of the heap")
	}
	const mb = 1 << 20
	for _, c := range [][3]uint64{{20 * mb, mb, 33}, {40 * mb, 10 * mb, 100}, {40 * mb, 500 * mb, 300}, {300 * mb, 500 * mb, 64}, {220 * mb, 50 * mb, 45}, {0, 0, 33}} {
		if got := gcPercent(c[0], c[1], false); got != int(c[2]) {
			t.Errorf("%d MB live at %d MB/s: %d%%", c[0]/mb, c[1]/mb, got)
		}
	}
	if gcPercent(40*mb, 3*mb, true) != 120 || gcPercent(220*mb, 50*mb, true) != 45 {
		t.Error("mail should earn more room, within the same bounds")
	}
	if isWorthTidying(80*mb, 40*mb, 3*mb, true) || !isWorthTidying(80*mb, 40*mb, 3*mb, false) || !isWorthTidying(80*mb, 40*mb, mb/4, true) {
		t.Error("memory should be given back only once the load that needed it has ended")
	}
	if heap := readHeap(); heap.allocated == 0 || heap.held < heap.live {
		t.Errorf("%+v", heap)
	}
}
