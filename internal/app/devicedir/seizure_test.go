package devicedir_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// examine returns all that can be had from a folder with its secret.
func examine(t *testing.T, f devicedir.Folder) []byte {
	key := dt.Must(f.MailKey())
	return append(kvtest.Recover(t, f.Dir, key), kvtest.Recover(t, f.Dir, devicedir.SecretsKey(key))...)
}

// givesAway also looks for the hashes against which a guess could be tested.
func givesAway(found []byte, body string) bool {
	own, sent := sha256.Sum256([]byte(body)), sha256.Sum256([]byte("bilal\x00"+body))
	return bytes.Contains(found, []byte(body[:min(len(body), 30)])) || bytes.Contains(found, own[:8]) || bytes.Contains(found, sent[:8]) || givesAwayBlob(found, body)
}

// givesAwayBlob tries as a key whatever follows the blob's size, as its key does in a message.
func givesAwayBlob(found []byte, contents string) bool {
	if len(contents) <= wire.MaxPart {
		return false
	}
	for _, after := range bytes.Split(found, binary.AppendUvarint(nil, uint64(len(contents))))[1:] {
		var key blob.Key
		copy(key[:], after)
		start := []byte(contents[:30])
		key.Apply(start, 0)
		if bytes.Contains(found, start) {
			return true
		}
	}
	return false
}

func fileOf(message int) string {
	return strings.Repeat(fmt.Sprintf("Photo %03d of the shelter at the mill. ", message), 1000)
}

func TestASeizedFolderGivesAwayNothingDeletedOrExpired(t *testing.T) {
	t.Parallel()
	// The sends take minutes on a busy machine, so the patience starts again with each.
	ctx, giveUp := context.WithCancel(t.Context())
	hang := time.AfterFunc(dt.Patience, giveUp)
	defer hang.Stop()
	n, secret := dt.Start(t, 1), devicedir.Secret{Passphrase: "seven quiet herons"}
	folders := []devicedir.Folder{{Dir: n.Folder("amina"), Secret: secret}, {Dir: n.Folder("bilal"), Secret: secret}}
	var devices []*device.Device
	for _, f := range folders {
		dt.Check(device.Protect(f.Dir, device.Secret{}, secret))
		devices = append(devices, dt.Open(t, f.Dir, device.Options{Secret: secret}))
	}
	amina, bilal := devices[0], devices[1]
	expiries := bilal.Watch(ctx)

	// Of every three messages one is deleted, one expires and one stays.
	const count = 150
	var bodies []string
	var deleted []uint64
	for i := range count {
		terms := device.Terms{Key: fmt.Sprint("key ", i), ExpiresIn: []time.Duration{0, time.Second, 0}[i%3]}
		bodies = append(bodies, strings.Repeat(fmt.Sprintf("Family %03d shelters behind the old mill. ", i), []int{1, 5, 5, 5, 90, 5, 1500}[i%7]))
		file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "photo"}, strings.NewReader(fileOf(i))))
		if i%5 == 0 {
			terms.Attachments = []device.File{file.File}
		}
		sent := dt.Must(amina.SendWith(ctx, "bilal", []byte(bodies[i]), terms))
		file.Close()
		hang.Reset(dt.Patience)
		if i%3 == 0 {
			deleted = append(deleted, sent.Pos)
		}
	}
	dt.Must(amina.Wait(ctx, count, device.Delivered))
	for expired, e := range counted(expiries, device.Expired) {
		if e.Incoming.Pos%3 != 2 {
			t.Fatalf("message %d has expired", e.Incoming.Pos)
		}
		if expired == count/3 {
			break
		}
	}
	dt.Must(amina.WaitStatus(ctx, func(device.Status) bool { return len(dt.Must(amina.Outbox(0, count))) == count-count/3 }))
	dt.Check(bilal.Delete(ctx, deleted...))
	dt.Check(amina.DeleteSent(ctx, deleted...))

	// The phones are taken while they run, and have no chance to tidy up.
	hang.Stop() // the examination is the test's own work, and waits for nothing
	for _, f := range folders {
		found := examine(t, f)
		for i, body := range bodies {
			if stays := i%3 == 2; givesAway(found, body) != stays {
				t.Errorf("%s: message %d should stay: %v", f.Dir, i+1, stays)
			}
			if stays := i%3 == 2 && i%5 == 0; givesAwayBlob(found, fileOf(i)) != stays {
				t.Errorf("%s: the file of message %d should stay: %v", f.Dir, i+1, stays)
			}
		}
		if plain := everyByte(f.Dir); bytes.Contains(plain, []byte("Family")) || bytes.Contains(plain, []byte("amina")) || bytes.Contains(plain, []byte("bilal")) {
			t.Errorf("%s gives away plain text", f.Dir)
		}
	}
	hang.Reset(dt.Patience)
	file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "photo"}, strings.NewReader(fileOf(0))))
	defer file.Close()
	withFile := device.Terms{Key: "key 0", Attachments: []device.File{file.File}}
	if again := dt.Must(amina.SendWith(ctx, "bilal", []byte(bodies[0]), withFile)); again.Pos != 1 || again.State != device.Delivered {
		t.Errorf("the repeat of a deleted send with a file gave %+v", again)
	}
	if again := dt.Must(amina.Send(ctx, "bilal", []byte(bodies[3]), "key 3")); again.Pos != 4 || again.State != device.Delivered {
		t.Errorf("the repeat of a deleted send gave %+v", again)
	}
}

// counted numbers the events of one kind, from 1.
func counted(events func(func(device.Event, error) bool), kind device.EventKind) func(func(int, device.Event) bool) {
	return func(yield func(int, device.Event) bool) {
		n := 0
		for e, err := range events {
			dt.Check(err)
			if e.Kind == kind {
				n++
				if !yield(n, e) {
					return
				}
			}
		}
	}
}

// The same examiner, with no key at all, finds a message that the first release had deleted.
func TestTheFirstReleaseGaveAwayWhatWasDeleted(t *testing.T) {
	t.Parallel()
	dir := released(t, "bilal")
	const deleted = "Read and deleted"
	if !givesAway(kvtest.Recover(t, dir, [32]byte{}), deleted) {
		t.Fatal("it is not in the old folder")
	}
	f := hasty(dir, first)
	dt.Must(listing(f))
	if givesAway(examine(t, f), deleted) {
		t.Error("it has come along into the new store")
	}
}

func TestADeletionSurvivesAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("amina")
	d := dt.Open(t, dir, device.Options{Secret: first})
	var bodies []string
	for i, length := range []int{1, 100, 2000, 1, 100, 2000} {
		bodies = append(bodies, strings.Repeat(fmt.Sprintf("Family %03d shelters behind the old mill. ", i), length))
		dt.Must(d.Wait(ctx, dt.Must(d.Send(ctx, "amina", []byte(bodies[i]), "")).Pos, device.Delivered))
	}
	dt.Check(d.DeleteSent(ctx, 1, 2, 3)) // the device wrote to itself, so it has each text twice
	dt.Must(d.Send(ctx, "nobody", []byte("this one waits"), ""))
	dt.Check(d.Close())

	var confirmed atomic.Bool
	atEveryStep(t, dir, func(disk durable.Disk) {
		d := dt.Must(open(devicedir.Folder{Dir: dir, Secret: first, Disk: disk}))
		dt.Check(d.Delete(ctx, 1, 2, 3))
		confirmed.Store(true)
		dt.Check(d.Close())
	}, func(image string) {
		f, confirmed := hasty(image, first), confirmed.Load()
		for _, body := range bodies[:3] {
			if confirmed && givesAway(examine(t, f), body) {
				t.Error("a cut has brought back what was deleted")
			}
		}
		d := dt.Must(open(f))
		defer d.Close()
		inbox, status := dt.Must(d.Inbox(0, 10)), dt.Must(d.Status())
		if len(inbox) != 3 && (len(inbox) != 6 || confirmed) || status.Undelivered != 1 || !status.Damage.At.IsZero() {
			t.Errorf("after a cut the inbox has %d messages, and the status is %+v", len(inbox), status)
		}
		for _, m := range inbox {
			if string(m.Body) != bodies[m.Pos-1] {
				t.Errorf("after a cut message %d has changed", m.Pos)
			}
		}
	})
}
