package device_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 2), dt.Context(t)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	events := amina.Watch(ctx)

	const count = 500
	var reused []byte // the device must have taken its own copy of each
	for i := range count {
		reused = fmt.Append(reused[:0], "message ", i)
		amina.Queue("bilal", reused, "", func(_ device.Outgoing, err error) { dt.Check(err) })
	}
	for i := range uint64(count) {
		if m := dt.Next(t, bilal, i); string(m.Body) != fmt.Sprint("message ", i) || m.From != "amina" || m.Pos != i+1 {
			t.Fatalf("message %d is %+v", i, m)
		}
	}
	states := make(map[uint64]device.State)
	for e, err := range events {
		if o := dt.Must(e, err).Outgoing; e.Kind == device.Progressed {
			if o.State < states[o.Pos] {
				t.Fatalf("message %d went back to %v", o.Pos, o.State)
			}
			states[o.Pos] = o.State
			if states[count] == device.Delivered {
				break
			}
		}
	}
	if extra := dt.Must(bilal.Inbox(count, 1)); len(extra) > 0 {
		t.Errorf("an extra message arrived: %+v", extra)
	}
}

func TestTheLargestBody(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	body := make([]byte, device.MaxBody+1)
	rand.Read(body)
	if _, err := amina.Send(ctx, "bilal", body, ""); !errors.Is(err, device.ErrTooLarge) {
		t.Errorf("one byte too many: %v", err)
	}
	sent := dt.Must(amina.Send(ctx, "bilal", body[1:], ""))
	if m := dt.Next(t, bilal, 0); !bytes.Equal(m.Body, body[1:]) || m.ID != sent.ID {
		t.Errorf("got %d bytes with id %s, sent id %s", len(m.Body), m.ID, sent.ID)
	}
}

func TestQueuedMailOutlastsARestart(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, bilal := n.Folder("amina"), n.Device("bilal")
	amina := dt.Open(t, dir, device.Options{Offline: true})
	first := dt.Must(amina.Send(ctx, "bilal", []byte("hello"), "key"))
	brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	if o, err := amina.Wait(brief, first.Pos, device.Saved); !errors.Is(err, context.DeadlineExceeded) || o.ID != first.ID || o.State != device.Queued {
		t.Errorf("offline, Wait returned %+v, %v", o, err)
	}
	if _, err := device.Open(dir, device.Options{}); !errors.Is(err, device.ErrInUse) {
		t.Errorf("a second writer: %v", err)
	}
	dt.Check(amina.Close())
	if _, err := amina.Send(ctx, "bilal", []byte("late"), ""); !errors.Is(err, device.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}

	amina = dt.Open(t, dir, device.Options{})
	if again := dt.Must(amina.Send(ctx, "bilal", []byte("hello"), "key")); again.ID != first.ID {
		t.Errorf("the same key made a new message")
	}
	if _, err := amina.Send(ctx, "bilal", []byte("other"), "key"); !errors.Is(err, device.ErrKeyReused) {
		t.Errorf("the same key with another body: %v", err)
	}
	dt.Must(amina.Wait(ctx, first.Pos, device.Delivered))
	dt.Check(bilal.Delete(ctx, dt.Next(t, bilal, 0).Pos))
	if err := bilal.Delete(ctx, 1); !errors.Is(err, device.ErrNoMessage) || len(dt.Must(bilal.Inbox(0, 9))) > 0 {
		t.Errorf("the message outlived its deletion: %v", err)
	}
}

func TestARepeatReportsTheFirstMessageEvenToAnUnknownName(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina := n.Device("amina")
	first := dt.Must(amina.Send(ctx, "nobody", []byte("hello"), "key"))
	if err := amina.Lookup(ctx, "nobody"); !errors.Is(err, device.ErrUnknownName) {
		t.Fatal(err)
	}
	if again, err := amina.SendChecked(ctx, "nobody", []byte("hello"), "key", dt.Patience); err != nil || again.ID != first.ID {
		t.Errorf("the repeat gave %+v, %v", again, err)
	}
}

func TestARestoredDeviceReportsItsGap(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, dir, backup := n.Device("amina"), n.Folder("bilal"), t.TempDir()
	dt.Check(os.CopyFS(backup, os.DirFS(dir)))
	bilal := dt.Open(t, dir, device.Options{})
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("one"), "")).Pos, device.Delivered))
	dt.Check(bilal.Close())

	bilal = dt.Open(t, backup, device.Options{})
	dt.Must(amina.Send(ctx, "bilal", []byte("two"), ""))
	// A relay that has not seen the acknowledgement may still fill the gap.
	first, gaps := string(dt.Next(t, bilal, 0).Body), dt.Must(bilal.Gaps())
	if first != "one" && (first != "two" || len(gaps) != 1 || gaps[0].From != "amina") {
		t.Errorf("first message %q, gaps %+v", first, gaps)
	}
}

func TestExpiryRefusesAndARosterFileRevives(t *testing.T) {
	t.Parallel()
	n, ctx := dt.New(t, 1), dt.Context(t)
	d, old := dt.Open(t, n.Folder("amina"), device.Options{Offline: true}), n.Bundle
	dt.Check(d.ImportRoster(ctx, n.Renew(-time.Minute).Bytes()))
	if _, err := d.Send(ctx, "bilal", []byte("x"), ""); !errors.Is(err, device.ErrExpired) || len(dt.Must(d.Outbox(0, 1))) > 0 {
		t.Errorf("after the expiry: %v", err)
	}
	if d.ImportRoster(ctx, old.Bytes()) == nil {
		t.Error("an older roster was taken")
	}
	dt.Check(d.ImportRoster(ctx, n.Renew(time.Hour).Bytes()))
	dt.Must(d.Send(ctx, "bilal", []byte("x"), ""))
	if warning := device.Warning(dt.Must(d.Status()), time.Now()); !strings.Contains(warning, "expires in under 60 minutes") {
		t.Errorf("an hour before the expiry: %q", warning)
	}
	if !bytes.Equal(dt.Must(d.ExportRoster()), n.Bundle.Bytes()) {
		t.Error("the export is not the newest roster")
	}
}

// hallway is a Discovery in which one device announces itself, and the other finds it.
type hallway struct {
	port     chan int
	announce bool
}

func (h hallway) Run(ctx context.Context, port int, found func([]string)) error {
	if h.announce {
		h.port <- port
	} else {
		found([]string{fmt.Sprint("127.0.0.1:", <-h.port)})
	}
	<-ctx.Done()
	return nil
}

func TestARosterReachesADiscoveredNeighbour(t *testing.T) {
	t.Parallel()
	n, ctx, port := dt.New(t, 1), dt.Context(t), make(chan int, 1)
	amina := dt.Open(t, n.Folder("amina"), device.Options{GossipListen: "127.0.0.1:0", Discovery: hallway{port, true}})
	bilal := dt.Open(t, n.Folder("bilal"), device.Options{GossipListen: "127.0.0.1:0", Discovery: hallway{port, false}})
	for _, pair := range [][2]*device.Device{{amina, bilal}, {bilal, amina}} {
		dt.Check(pair[0].ImportRoster(ctx, n.Renew(time.Hour).Bytes()))
		dt.Must(pair[1].WaitStatus(ctx, func(s device.Status) bool { return s.Version == n.Bundle.Roster.Version }))
	}
}

func TestJoinRefusesTheWrongPass(t *testing.T) {
	t.Parallel()
	n, other, dir := dt.New(t, 1), dt.New(t, 1), t.TempDir()
	request := dt.Must(card.ParseRequest(dt.Must(device.Init(dir, "amina"))))
	if _, err := device.Init(dir, "bilal"); err == nil {
		t.Error("a second name replaced the keys")
	}
	pass, twin := n.Enrol(request)[0].Bytes(), dt.Must(card.NewIdentity("amina", rand.Reader))
	for name, err := range map[string]error{
		"other keys":        device.Join(dir, n.Enrol(twin.Public())[0].Bytes(), n.Bundle.Fingerprint()),
		"other fingerprint": device.Join(dir, pass, other.Bundle.Fingerprint()),
		"no fingerprint":    device.Join(dir, other.Enrol(request)[0].Bytes(), ""),
		"cut short":         device.Join(dir, pass[:len(pass)/2], n.Bundle.Fingerprint()),
	} {
		if err == nil {
			t.Errorf("%s: joined", name)
		}
	}
	if _, err := device.Open(dir, device.Options{}); !errors.Is(err, device.ErrNotJoined) {
		t.Errorf("after the refusals: %v", err)
	}
	dt.Check(device.Join(dir, pass, " "+strings.ToUpper(n.Bundle.Fingerprint())))
	if device.Join(dir, other.Enrol(request)[0].Bytes(), other.Bundle.Fingerprint()) == nil {
		t.Error("a pass moved a joined device to another network")
	}
}

func TestAJoinCutShortCanBeRepeated(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	for _, unwritten := range [][]string{{"card"}, {"card", "mail.db"}, {"card", "mail.db", "trust", "trust.copy"}} {
		dir := t.TempDir()
		pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(device.Init(dir, "amina")))))[0].Bytes()
		dt.Check(device.Join(dir, pass, n.Bundle.Fingerprint()))
		for _, name := range append(unwritten, "card.copy") { // which is written last
			dt.Check(os.Remove(filepath.Join(dir, name)))
		}
		if _, err := device.Open(dir, device.Options{}); !errors.Is(err, device.ErrNotJoined) {
			t.Errorf("without %v: %v", unwritten, err)
		}
		dt.Check(device.Join(dir, pass, n.Bundle.Fingerprint()))
		dt.Open(t, dir, device.Options{Offline: true})
	}
}

func TestDamageIsNeverAFreshStart(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	harms := map[string]func(path string) error{
		"removed":   os.Remove,
		"emptied":   func(path string) error { return os.Truncate(path, 0) },
		"cut short": func(path string) error { return os.Truncate(path, 20) },
	}
	for _, file := range []string{"trust", "identity", "mail.db"} {
		for harm, do := range harms {
			dir := t.TempDir()
			pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(device.Init(dir, "amina")))))[0].Bytes()
			dt.Check(device.Join(dir, pass, n.Bundle.Fingerprint()))
			for _, path := range dt.Must(filepath.Glob(filepath.Join(dir, file+"*"))) { // with any spare copy
				dt.Check(do(path))
			}
			if _, err := device.Open(dir, device.Options{}); err == nil || !strings.Contains(err.Error(), file) {
				t.Errorf("%s %s: %v", file, harm, err)
			}
			if file != "mail.db" && device.Join(dir, pass, n.Bundle.Fingerprint()) == nil {
				t.Errorf("%s %s: the old pass started the device afresh", file, harm)
			}
		}
	}
}

func TestADeviceInMemory(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	identity, events := dt.Must(card.NewIdentity("amina", rand.Reader)), make(chan device.Event, 1000)
	amina := dt.Must(device.OpenWith("", device.Options{}, seam.Seams{
		Parts: dt.Must(diskless.Parts(identity, n.Enrol(identity.Public())[0], live.SystemClock())), Gossip: dt.Must(net.Listen("tcp", "127.0.0.1:0")),
		Notify: func(_ *endpoint.Endpoint, e device.Event) { events <- e },
	}))
	defer amina.Close()
	if e := <-events; e.Kind != device.RosterChanged {
		t.Errorf("the first event is %+v", e)
	}
	dt.Must(amina.Send(ctx, "amina", []byte("note to self"), ""))
	if m := dt.Next(t, amina, 0); string(m.Body) != "note to self" {
		t.Errorf("got %+v", m)
	}
}

// A fullDisk fills up at the first commit that names bilal, so the device's own writes can't come first.
type fullDisk struct {
	kv.Backend
	full, freed atomic.Bool
}

func (d *fullDisk) Commit(writes []kv.Write) error {
	if slices.ContainsFunc(writes, func(w kv.Write) bool { return bytes.Contains(w.Value, []byte("bilal")) }) {
		d.full.Store(true)
	}
	if d.full.Load() && !d.freed.Load() {
		return syscall.ENOSPC
	}
	return d.Backend.Commit(writes)
}

func TestAFullDiskEndsASendAndIsNamed(t *testing.T) {
	t.Parallel()
	n, ctx := dt.New(t, 1), dt.Context(t)
	identity, disk := dt.Must(card.NewIdentity("amina", rand.Reader)), &fullDisk{Backend: new(diskless.Backend)}
	parts := dt.Must(diskless.Parts(identity, n.Enrol(identity.Public())[0], live.SystemClock()))
	parts.OpenStore = func(loop kv.Loop) devicedir.Store { return kv.New(loop, disk) }
	amina := dt.Must(device.OpenWith("", device.Options{Offline: true}, seam.Seams{Parts: parts}))
	defer amina.Close()
	if _, err := amina.Send(ctx, "bilal", []byte("hello"), "key"); !errors.Is(err, device.ErrUnwritten) || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the send ended with %v", err)
	}
	if status := dt.Must(amina.Status()); status.CanSend || !strings.Contains(device.Warning(status, time.Now()), "free some space") {
		t.Errorf("the status is %+v", status)
	}
	if _, err := amina.Send(ctx, "chen", []byte("later"), ""); !errors.Is(err, device.ErrNoRoom) || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a send to a disk that is known to be full ended with %v", err)
	}
	disk.freed.Store(true)
	sent, err := amina.Send(ctx, "bilal", []byte("hello"), "key")
	for errors.Is(err, device.ErrUnwritten) { // until the store tries again
		sent, err = amina.Send(ctx, "bilal", []byte("hello"), "key")
	}
	if outbox := dt.Must(amina.Outbox(0, 9)); err != nil || sent.Pos != 1 || len(outbox) != 1 {
		t.Errorf("the repeat gave %+v, %v, and the outbox is %+v", sent, err, outbox)
	}
}
