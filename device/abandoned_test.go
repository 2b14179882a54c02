package device_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var abandonedBody = noise(100_000)

// abandonAPost sends a post, and spoils the sender's copy of its body.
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
	dt.Check(amina.Close())
	for _, path := range bulkFiles(dir) {
		dt.Check(os.WriteFile(path, make([]byte, dt.Must(os.Stat(path)).Size()), 0o600))
	}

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

func TestMailWhoseOnlyCopiesWereAwayLeavesOnceTheyAreBack(t *testing.T) {
	t.Parallel()
	n, ctx, contents := dt.Start(t, 1), dt.Context(t), noise(600_000)
	dir, bilal, chen := n.Folder("amina"), n.Device("bilal"), n.Device("chen")
	amina := dt.Open(t, dir, device.Options{Offline: true})
	sendFile(t, amina, "bilal", contents)
	bodies := [][]byte{noise(100_000), noise(300_000)}
	for _, body := range bodies {
		dt.Must(amina.Send(ctx, "chen", body, ""))
	}
	dt.Check(amina.Close())
	putBack := takeFilesAway(t, dir)

	amina = dt.Open(t, dir, device.Options{})
	awaitMissingFile(t, amina, 1)
	awaitMissingFile(t, amina, 2)
	dt.Check(amina.Close())
	putBack()

	dt.Open(t, dir, device.Options{})
	dt.Must(bilal.Attachments().Wait(ctx, dt.Next(t, bilal, 0).Pos))
	if got, err := fileAt(bilal, 1); !bytes.Equal(got, contents) {
		t.Errorf("the file has %d bytes, %v", len(got), err)
	}
	for i, body := range bodies {
		if got := dt.Next(t, chen, uint64(i)).Body; !bytes.Equal(got, body) {
			t.Errorf("text %d has %d bytes", i, len(got))
		}
	}
}

func TestALongTextWhoseFilesAreAwayLetsLaterMailPassAndFollowsIt(t *testing.T) {
	t.Parallel()
	for name, recipientAway := range map[string]bool{"delivered": false, "saved": true} {
		t.Run("the later mail is "+name, func(t *testing.T) {
			t.Parallel()
			n, ctx := dt.Start(t, 1), dt.Context(t)
			dir, bilalsDir := n.Folder("amina"), n.Folder("bilal")
			bilal := dt.Open(t, bilalsDir, device.Options{Offline: recipientAway})
			amina := dt.Open(t, dir, device.Options{Offline: true})
			dt.Must(amina.Send(ctx, "bilal", abandonedBody, ""))
			dt.Check(amina.Close())
			putBack := takeFilesAway(t, dir)

			for i, text := range []string{"Help", "Hurry"} {
				amina = dt.Open(t, dir, device.Options{})
				awaitMissingFile(t, amina, 1)
				sent := dt.Must(amina.Send(ctx, "bilal", []byte(text), ""))
				dt.Must(amina.Wait(ctx, sent.Pos, device.Saved))
				if !recipientAway {
					dt.Next(t, bilal, uint64(i))
				}
				dt.Check(amina.Close())
			}
			putBack()
			amina = dt.Open(t, dir, device.Options{})
			dt.Must(amina.Wait(ctx, 1, device.Saved))
			dt.Check(bilal.Close())
			bilal = dt.Open(t, bilalsDir, device.Options{})
			longs := 0
			for pos := range uint64(3) {
				dt.Must(amina.Wait(ctx, pos+1, device.Delivered))
				m := dt.Next(t, bilal, pos)
				isLong := bytes.Equal(m.Body, abandonedBody)
				if isLong {
					longs++
				}
				if m.Late != (isLong && pos > 0) {
					t.Errorf("message %d has %d bytes, and is late: %v", pos+1, len(m.Body), m.Late)
				}
			}
			if longs != 1 {
				t.Errorf("the long text came %d times", longs)
			}
		})
	}
}

// Its recipient has never seen its letter, and so has no note of having passed it over.
func TestALongTextThatWasSetAsideBeforeItLeftIsMarkedLate(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, bilal := n.Folder("amina"), n.Device("bilal")
	amina := dt.Open(t, dir, device.Options{Offline: true})
	deliver := func(text string) {
		dt.Must(amina.WaitFor(ctx, dt.Must(amina.Send(ctx, "bilal", []byte(text), "")), device.Delivered))
	}
	long := dt.Must(amina.Send(ctx, "bilal", abandonedBody, ""))
	dt.Check(amina.Close())
	putBack := takeFilesAway(t, dir)
	amina = dt.Open(t, dir, device.Options{Offline: true})
	if _, err := amina.SentBody(long.Pos); err == nil {
		t.Fatal("the text was read without its files")
	}
	dt.Check(amina.Close())

	amina = dt.Open(t, dir, device.Options{})
	deliver("Help")
	dt.Check(amina.Close())
	putBack()
	amina = dt.Open(t, dir, device.Options{})
	dt.Must(amina.WaitFor(ctx, long, device.Delivered))
	deliver("Thanks")
	for pos, late := range []bool{false, true, false} {
		if m := dt.Next(t, bilal, uint64(pos)); m.Late != late || bytes.Equal(m.Body, abandonedBody) != late {
			t.Errorf("message %d has %d bytes, and is late: %v", pos+1, len(m.Body), m.Late)
		}
	}
}

func TestAnUnsentMessageThatHasLostItsTextIsNotSentEmpty(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("amina")
	amina := dt.Open(t, dir, device.Options{Offline: true})
	dt.Check(amina.Unsent().Keep(ctx, "bilal", unsent("report", strings.Repeat("long ", 10_000))))
	dt.Check(amina.Close())
	takeFilesAway(t, dir)

	amina = dt.Open(t, dir, device.Options{Offline: true})
	_, err := amina.Unsent().Send(ctx, "bilal", "report")
	wantError(t, "sending it", err, device.ErrTextLost)
	if m := dt.Must(amina.Unsent().Find("bilal", "report")); m.Refusal != device.ErrTextLost.Error() {
		t.Errorf("it is shown as %+v", m)
	}
}

// takeFilesAway leaves mail.bulk empty, as a mount point is without its volume.
func takeFilesAway(t *testing.T, dir string) (putBack func()) {
	bulk, away := filepath.Join(dir, "mail.bulk"), filepath.Join(t.TempDir(), "away")
	dt.Check(os.Rename(bulk, away))
	dt.Check(os.Mkdir(bulk, 0o700))
	return func() { dt.Check(os.CopyFS(bulk, os.DirFS(away))) }
}

func awaitMissingFile(t *testing.T, d *device.Device, pos uint64) {
	t.Helper()
	for ctx := dt.Context(t); ; time.Sleep(10 * time.Millisecond) {
		m := dt.Must(d.Outgoing(pos))
		if m.State != device.Queued || ctx.Err() != nil {
			t.Fatalf("message %d is %v: %s", pos, m.State, m.Reason)
		}
		if strings.Contains(m.Reason, "mail.bulk") {
			return
		}
	}
}

func TestAnUnsentTextAndADraftReturnWithTheirFiles(t *testing.T) {
	t.Parallel()
	n, ctx, text := dt.Start(t, 1), dt.Context(t), strings.Repeat("long ", 10_000)
	dir := n.Folder("amina")
	amina := dt.Open(t, dir, device.Options{Offline: true})
	dt.Check(amina.Unsent().Keep(ctx, "bilal", unsent("report", text)))
	dt.Must(amina.Conversations().SetDraft(ctx, "chen", device.Draft{Text: text}))
	dt.Check(amina.Close())
	expect := func(want string) {
		t.Helper()
		amina := dt.Open(t, dir, device.Options{Offline: true})
		kept, draft := dt.Must(amina.Unsent().Find("bilal", "report")), dt.Must(amina.Conversations().Find("chen")).Draft
		if kept.Text != want || draft.Text != want {
			t.Errorf("the unsent text has %d bytes and the draft %d, not %d", len(kept.Text), len(draft.Text), len(want))
		}
		dt.Check(amina.Close())
	}
	putBack := takeFilesAway(t, dir)
	expect("")
	putBack()
	expect(text)
}
