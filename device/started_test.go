package device_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAnAnswerDoesNotOvertakeTextsThatAwaitWordOfKeys(t *testing.T) {
	t.Parallel()
	n, ctx, silent := dt.New(t, 1), dt.Context(t), new(atomic.Bool)
	n.RelayLayer = dt.DropLookupsWhile(silent)
	n.StartRelays()
	amina, bilal := n.Device("amina"), n.Device("bilal")
	call := dt.Must(bilal.RollCalls().Start(ctx, device.Question{Text: "Safe?", To: []string{"amina"}}))
	dt.Next(t, amina, 0)
	n.Absent("chen")
	silent.Store(true)
	dt.Check(amina.Unsent().Keep(ctx, "chen", device.UnsentMessage{Text: "First", Terms: device.Terms{Key: "first"}}))
	dt.Check(amina.Unsent().Start("chen", "first", true))
	for _, text := range []string{"All is well", "Do not come"} {
		dt.Check(amina.Unsent().Keep(ctx, "bilal", device.UnsentMessage{Text: text, Terms: device.Terms{Key: text}}))
		dt.Check(amina.Unsent().Start("bilal", text, true))
	}
	dt.Must(amina.RollCalls().Answer(ctx, call.ID, device.Answer{State: device.Help}))
	if _, err := amina.Unsent().Find("chen", "first"); err == nil {
		t.Error("an earlier message has been left behind")
	}
	var got device.Incoming
	for _, want := range []string{"All is well", "Do not come", "HELP"} {
		if got = dt.Next(t, bilal, got.Pos); string(got.Body) != want {
			t.Fatalf("%q came in place of %q", got.Body, want)
		}
	}
}

func TestAnAnswerDoesNotOvertakeAPostAtAManagerWhoIsNotListed(t *testing.T) {
	t.Parallel()
	n, ctx, silent := dt.New(t, 1), dt.Context(t), new(atomic.Bool)
	n.RelayLayer = dt.DropLookupsWhile(silent)
	n.StartRelays()
	amina, bilal := n.Device("amina"), n.Device("bilal")
	n.Absent("chen")
	dt.Must(bilal.Teams().Set(ctx, "north", []device.Member{{Name: "amina"}}))
	call := dt.Must(bilal.RollCalls().Start(ctx, device.Question{Text: "Safe?", To: []string{"amina"}}))
	asked := dt.Next(t, amina, 0)
	dt.Must(amina.Teams().Post(ctx, "north", []byte("Hello"), device.Terms{}))
	dt.Must(bilal.Teams().Update(ctx, "north", device.TeamUpdate{Add: []device.Member{{Name: "chen"}}}))
	dt.Must(bilal.Send(ctx, "amina", []byte("Chen has joined"), ""))
	dt.Next(t, amina, asked.Pos)
	for len(dt.Must(amina.Teams().Find("north")).Members) < 2 {
		dt.Check(ctx.Err())
	}
	time.Sleep(3 * time.Second) // so that the post needs a look-up of its own for that newcomer
	silent.Store(true)
	dt.Check(amina.Unsent().Keep(ctx, "north@bilal", device.UnsentMessage{Text: "All is well", Terms: device.Terms{Key: "post"}}))
	dt.Check(amina.Unsent().Start("north@bilal", "post", true))
	dt.Must(amina.RollCalls().Answer(ctx, call.ID, device.Answer{State: device.Help}))
	var got device.Incoming
	for _, want := range []string{"Hello", "All is well", "HELP"} {
		if got = dt.Next(t, bilal, got.Pos); string(got.Body) != want {
			t.Fatalf("%q came in place of %q", got.Body, want)
		}
	}
}

func TestAPostThatWaitsForItsListDoesNotFollowAnAnswer(t *testing.T) {
	t.Parallel()
	n, ctx, silent := dt.New(t, 1), dt.Context(t), new(atomic.Bool)
	n.RelayLayer = dt.DropLookupsWhile(silent)
	n.StartRelays()
	amina, bilal := n.Device("amina"), n.Device("bilal")
	n.Absent("chen")
	dt.Must(bilal.Teams().Set(ctx, "north", []device.Member{{Name: "amina"}}))
	call := dt.Must(bilal.RollCalls().Start(ctx, device.Question{Text: "Safe?", To: []string{"amina"}}))
	asked := dt.Next(t, amina, 0)
	dt.Must(amina.Teams().Post(ctx, "north", []byte("Hello"), device.Terms{}))
	got := dt.Next(t, bilal, 0)
	silent.Store(true) // so her device cannot judge the next change
	dt.Must(bilal.Teams().Update(ctx, "north", device.TeamUpdate{Add: []device.Member{{Name: "chen"}}}))
	dt.Must(bilal.Send(ctx, "amina", []byte("Chen has joined"), ""))
	dt.Next(t, amina, asked.Pos)
	for _, m := range [][2]string{{"north@bilal", "All is well"}, {"bilal", "Do not come"}} {
		dt.Check(amina.Unsent().Keep(ctx, m[0], device.UnsentMessage{Text: m[1], Terms: device.Terms{Key: m[1]}}))
		dt.Check(amina.Unsent().Start(m[0], m[1], false))
	}
	dt.Must(amina.RollCalls().Answer(ctx, call.ID, device.Answer{State: device.Help}))
	if post, err := amina.Unsent().Find("north@bilal", "All is well"); err != nil || post.Started || post.Refusal == "" {
		t.Fatalf("the post is %+v, %v", post, err)
	}
	silent.Store(false)
	dt.Must(amina.Send(ctx, "bilal", []byte("It is over"), ""))
	dt.Check(amina.Unsent().Start("north@bilal", "All is well", false))
	for _, want := range []string{"Do not come", "HELP", "It is over", "All is well"} {
		if got = dt.Next(t, bilal, got.Pos); string(got.Body) != want {
			t.Fatalf("%q came in place of %q", got.Body, want)
		}
	}
}

func TestAnAnswerHurriesNoPostBeforeTheFirstLinkOfARun(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	folder, bilal := n.Folder("amina"), n.Device("bilal")
	amina := dt.Open(t, folder, device.Options{})
	n.Absent("chen")
	dt.Must(bilal.Teams().Set(ctx, "north", []device.Member{{Name: "amina"}, {Name: "chen"}}))
	call := dt.Must(bilal.RollCalls().Start(ctx, device.Question{Text: "Safe?", To: []string{"amina"}}))
	dt.Next(t, amina, 0)
	dt.Must(amina.Teams().Post(ctx, "north", []byte("Hello"), device.Terms{}))
	dt.Check(amina.Close())
	dt.Must(bilal.Teams().Update(ctx, "north", device.TeamUpdate{Remove: []string{"chen"}}))
	n.StopRelays()

	amina = dt.Open(t, folder, device.Options{})
	dt.Check(amina.Unsent().Keep(ctx, "north@bilal", device.UnsentMessage{Text: "The gate code is 4711", Terms: device.Terms{Key: "post"}}))
	dt.Check(amina.Unsent().Start("north@bilal", "post", false))
	dt.Must(amina.RollCalls().Answer(ctx, call.ID, device.Answer{State: device.Help}))
	if post, err := amina.Unsent().Find("north@bilal", "post"); err != nil || post.Started || post.Refusal == "" {
		t.Fatalf("the post is %+v, %v", post, err)
	}
}

// startThree leaves a folder in which three texts to bilal are started, and wait for word of his keys.
func startThree(t *testing.T) (n *dt.Network, dir string, amina *device.Device, silent *atomic.Bool) {
	n, silent = dt.New(t, 1), new(atomic.Bool)
	n.RelayLayer = dt.DropLookupsWhile(silent)
	n.StartRelays()
	dir = n.Folder("amina")
	amina = dt.Open(t, dir, device.Options{})
	dt.Must(amina.WaitStatus(dt.Context(t), func(s device.Status) bool { return len(s.Connected) == 3 }))
	silent.Store(true)
	for _, text := range []string{"Kept", "Three", "Two", "One"} {
		dt.Check(amina.Unsent().Keep(dt.Context(t), "bilal", device.UnsentMessage{Text: text, Terms: device.Terms{Key: text}}))
	}
	for _, text := range []string{"One", "Two", "Three"} {
		dt.Check(amina.Unsent().Start("bilal", text, true))
	}
	return n, dir, amina, silent
}

func TestStartedSendsKeepTheirPlacesOverARestart(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]device.Options{"online": {}, "offline": {Offline: true}} {
		t.Run(name, func(t *testing.T) {
			n, dir, amina, silent := startThree(t)
			dt.Check(amina.Close())
			silent.Store(false)
			bilal := n.Device("bilal")
			amina = dt.Open(t, dir, options)
			dt.Must(amina.Send(dt.Context(t), "bilal", []byte("Four"), ""))
			dt.Check(amina.Close())
			amina = dt.Open(t, dir, device.Options{})
			var got device.Incoming
			for _, want := range []string{"One", "Two", "Three", "Four"} {
				if got = dt.Next(t, bilal, got.Pos); string(got.Body) != want {
					t.Fatalf("%q came in place of %q", got.Body, want)
				}
			}
			if left := all(amina.Unsent().List("bilal")); len(left) != 1 || left[0].Started {
				t.Errorf("the unsent messages are %+v", left)
			}
		})
	}
}

func TestARestoredDeviceResumesNoStartedSend(t *testing.T) {
	t.Parallel()
	_, _, amina, _ := startThree(t)
	var backup bytes.Buffer
	dt.Check(amina.Folder().Backup(&backup, device.Secret{}, device.Secret{}))
	path, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	dt.Check(os.WriteFile(path, backup.Bytes(), 0o600))
	dt.Check(device.WithBackup(path, func(b *device.Backup) error { return device.Restore(dir, b, device.Secret{}) }))

	restored := dt.Open(t, dir, device.Options{Offline: true})
	if sent := dt.Must(restored.Send(dt.Context(t), "bilal", []byte("Four"), "")); sent.Pos != 1 {
		t.Errorf("%d messages went unasked", sent.Pos-1)
	}
	if m := dt.Must(restored.Unsent().Find("bilal", "One")); m.Started || m.Refusal == "" {
		t.Errorf("it is shown as %+v", m)
	}
}
