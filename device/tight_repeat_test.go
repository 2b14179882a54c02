package device_test

import (
	"bytes"
	"errors"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAnAlertThatTheDiskHasNotTakenIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	dir := dt.New(t, 1).Folder("amina")
	disk := durabletest.New(t, dir)
	amina := openOn(t, disk, dir, nil)
	var failing atomic.Bool
	defer failing.Store(false)
	// The disk fails at the alert's own commit, so that nothing refuses the alert beforehand.
	disk.Before(func(op, path string) error {
		if failing.Load() && op != "read" {
			return errors.New("input/output error")
		}
		return nil
	})
	for {
		failing.Store(true)
		answer := httptest.NewRecorder()
		localapi.Handler(amina).ServeHTTP(answer, httptest.NewRequest("POST", "/v1/alert?wait=queued&timeout=0s", strings.NewReader(`{"to":["bilal"],"body":"Leave"}`)))
		failing.Store(false)
		said := answer.Body.String()
		if strings.Contains(said, `"unwritten"`) {
			if strings.Contains(said, localapi.Refused) {
				t.Errorf("the answer is %s", said)
			}
			return
		}
		if !strings.Contains(said, `"no_room"`) { // another write met the fault first
			t.Fatalf("the answer is %s", said)
		}
		amina.Conversations().MarkRead(dt.Context(t), "bilal", 0) // waits for the disk
	}
}

func TestARepeatsFileNeedsNoRoom(t *testing.T) {
	t.Parallel()
	dir, ctx := dt.New(t, 1).Folder("amina"), dt.Context(t)
	disk := durabletest.New(t, dir)
	amina, film := openOn(t, disk, dir, nil), noise(3<<20)
	send := func(contents []byte) (device.Outgoing, error) {
		file, err := amina.Attachments().StoreFor(ctx, "film", device.About{Name: "film.mp4"}, bytes.NewReader(contents))
		if err != nil {
			return device.Outgoing{}, err
		}
		defer file.Close()
		return amina.SendWith(ctx, "bilal", nil, device.Terms{Key: "film", Attachments: []device.File{file.File}})
	}
	first := dt.Must(send(film))
	disk.Leave(1 << 20)
	if again, err := send(film); err != nil || again.ID != first.ID {
		t.Errorf("the repeat gave %+v, %v", again, err)
	}
	if _, err := send(noise(3 << 20)); !errors.Is(err, device.ErrKeyReused) {
		t.Errorf("another file gave %v", err)
	}
}
