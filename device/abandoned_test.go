package device_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var abandonedBody = noise(100_000)

// abandonAPost sends a post, and takes away the sender's copy of its body.
func abandonAPost(t *testing.T, to ...string) (*device.Device, device.Outgoing) {
	n, ctx := dt.Start(t, 1), dt.Context(t)
	for _, name := range to {
		n.Absent(name)
	}
	dir, body := n.Folder("amina"), abandonedBody
	amina := dt.Open(t, dir, device.Options{Offline: true})
	var sent device.Outgoing
	for r, err := range amina.SendToList(ctx, to, body, device.Terms{Key: "once"}, false, device.Queued) {
		dt.Check(errors.Join(err, r.Err))
		sent = r.Outgoing
	}
	dt.Check(errors.Join(amina.Close(), os.RemoveAll(filepath.Join(dir, "mail.bulk")), os.Mkdir(filepath.Join(dir, "mail.bulk"), 0o700)))

	amina = dt.Open(t, dir, device.Options{})
	var errs []error
	for r, err := range amina.Posts().Wait(ctx, sent.Post, device.Saved) {
		errs = append(errs, errors.Join(err, r.Err))
	}
	if len(errs) != len(to) || !errors.Is(errs[0], device.ErrAbandoned) {
		t.Fatalf("the wait gave %v", errs)
	}
	return amina, sent
}

func TestAnAbandonedMessageIsNotCalledCancelledOnceErased(t *testing.T) {
	t.Parallel()
	amina, sent := abandonAPost(t, "bilal", "chen")
	dt.Check(amina.DeleteSent(dt.Context(t), sent.Pos))
	if post := dt.Must(amina.Posts().Cancel(dt.Context(t), sent.Post)); post.Cancelled > 0 || post.Abandoned != 2 {
		t.Errorf("its post is %+v", post)
	}
	for r := range amina.Posts().Wait(dt.Context(t), sent.Post, device.Saved) {
		if r.State != device.Abandoned {
			t.Errorf("a wait for its post gave %+v", r)
		}
	}
	repeat := dt.Must(amina.Send(dt.Context(t), sent.To, abandonedBody, "once"))
	if !repeat.Erased || repeat.State != device.Abandoned {
		t.Errorf("a repeat under its key gave %+v", repeat)
	}
}

func TestAMessageThatIsGivenUpAfterItLeftIsNeverCalledCancelled(t *testing.T) {
	t.Parallel()
	amina, sent := abandonAPost(t, "bilal")
	ctx := dt.Context(t)
	if _, err := amina.Cancel(ctx, sent.Pos); !errors.Is(err, device.ErrLeft) {
		t.Errorf("cancelling it gave %v", err)
	}
	if post := dt.Must(amina.Posts().Cancel(ctx, sent.Post)); post != (device.Post{ID: sent.Post, Recipients: 1, Abandoned: 1}) {
		t.Errorf("its post is %+v", post)
	}
	for state, want := range map[device.State]int{device.Cancelled: 0, device.Abandoned: 1} {
		listed := 0
		for range amina.Sent(device.Filter{States: []device.State{state}}, 0) {
			listed++
		}
		if listed != want {
			t.Errorf("%d are listed as %v", listed, state)
		}
	}
	dt.Check(amina.DeleteSentThrough(ctx, sent.Pos))
	if _, err := amina.Outgoing(sent.Pos); !errors.Is(err, device.ErrNoMessage) {
		t.Errorf("after its deletion it gives %v", err)
	}
}
