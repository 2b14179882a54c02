package device_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func unsent(key, text string) device.UnsentMessage {
	return device.UnsentMessage{Text: text, Terms: device.Terms{Key: key}}
}

func wantError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s gave %v, not %v", what, got, want)
	}
}

func TestARefusedMessageIsKeptWholeAndLeavesOnlyWhenItIsSentAgain(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, bilal := n.Folder("amina"), n.Device("bilal")
	amina := dt.Open(t, dir, device.Options{})
	dt.Check(amina.ImportRoster(ctx, n.Renew(-time.Minute).Bytes()))

	first := unsent("z", "See the map")
	first.Unkept, first.Terms.Location = 1, &device.Location{Latitude: 9, Longitude: 38}
	dt.Check(amina.Unsent().Keep(ctx, "bilal", first))
	dt.Check(amina.Unsent().Keep(ctx, "bilal", unsent("a", "And bring water")))
	_, err := amina.Unsent().Send(ctx, "bilal", "z")
	wantError(t, "a send without its file", err, device.ErrFilesMissing)
	file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "map.txt"}, strings.NewReader("the route")))
	dt.Check(amina.Unsent().Complete(ctx, "bilal", "z", []device.File{file.File}))
	file.Close()
	_, err = amina.Unsent().Send(ctx, "bilal", "z")
	wantError(t, "a send under an expired roster", err, device.ErrExpired)

	dt.Check(amina.Close())
	amina = dt.Open(t, dir, device.Options{})
	dt.Check(amina.ImportRoster(ctx, n.Renew(time.Hour).Bytes()))
	n.Publish()
	dt.Must(amina.Send(ctx, "bilal", []byte("Later"), ""))
	if got := dt.Next(t, bilal, 0); string(got.Body) != "Later" {
		t.Fatalf("%q left unasked", got.Body)
	}
	kept := all(amina.Unsent().List("bilal"))
	if len(kept) != 2 || kept[0].Text != first.Text || kept[0].Refusal != device.ErrExpired.Error() || kept[1].Refusal != "" {
		t.Fatalf("the device keeps %+v", kept)
	}

	dt.Must(amina.Conversations().SetTimer(ctx, "bilal", time.Hour))
	dt.Must(amina.Unsent().Send(ctx, "bilal", "z"))
	got := dt.Must(bilal.Attachments().Wait(ctx, dt.Next(t, bilal, 1).Pos))
	contents := dt.Must(io.ReadAll(dt.Must(bilal.Attachments().Open(got.Pos, 0))))
	if string(got.Body) != first.Text || *got.Location != *first.Terms.Location || string(contents) != "the route" || got.Expires.IsZero() {
		t.Errorf("bilal has %+v, with %q", got, contents)
	}
	_, err = amina.Unsent().Send(ctx, "bilal", "z")
	wantError(t, "a second send", err, device.ErrNoUnsent)
	wantError(t, "keeping what was sent", amina.Unsent().Keep(ctx, "bilal", first), device.ErrKeyReused)
	if left := dt.Must(amina.Conversations().Find("bilal")).Unsent; left != 1 {
		t.Errorf("%d are unsent", left)
	}
}

func TestAnUnsentMessageKeepsItsConversationInTheListUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	amina, ctx := dt.Open(t, dt.New(t, 1).Folder("amina"), device.Options{Offline: true}), dt.Context(t)
	listed := func() int { return len(all(amina.Conversations().List(0))) }
	dt.Must(amina.Conversations().SetDraft(ctx, "bilal", device.Draft{Text: "Meet at 5", Key: "one"}))
	dt.Check(amina.Unsent().Keep(ctx, "bilal", unsent("one", "Meet at 5")))
	dt.Check(amina.Unsent().Keep(ctx, "bilal", unsent("one", "Meet at 5")))
	wantError(t, "another text under its key", amina.Unsent().Keep(ctx, "bilal", unsent("one", "Meet at 6")), device.ErrKeyReused)
	if c := dt.Must(amina.Conversations().Find("bilal")); c.Unsent != 1 || !c.Draft.Empty() || listed() != 1 {
		t.Errorf("the conversation is %+v", c)
	}
	sent := dt.Must(amina.Send(ctx, "bilal", []byte("Never mind"), ""))
	dt.Must(amina.Cancel(ctx, sent.Pos))
	dt.Check(amina.DeleteSent(ctx, sent.Pos))
	if listed() != 1 {
		t.Error("the conversation went with its last message")
	}
	dt.Check(amina.Unsent().Delete(ctx, "bilal", "one"))

	dt.Check(amina.Unsent().Keep(ctx, "north@chen", unsent("two", "To a team")))
	_, err := amina.Unsent().Send(ctx, "north@chen", "two")
	wantError(t, "a post to an unknown team", err, device.ErrNoTeam)
	dt.Check(amina.Conversations().Delete(ctx, "north@chen"))
	if left := all(amina.Unsent().List("north@chen")); len(left) > 0 || listed() > 0 {
		t.Errorf("%d conversations are left, and %+v", listed(), left)
	}
}

func TestADraftReplacesOnlyTheOneThatItWasMadeFrom(t *testing.T) {
	t.Parallel()
	amina, ctx := dt.Open(t, dt.New(t, 1).Folder("amina"), device.Options{Offline: true}), dt.Context(t)
	none := device.Draft{}.Tag()
	first := dt.Must(amina.Conversations().ReplaceDraft(ctx, "bilal", none, device.Draft{Text: "One"})).Draft
	_, err := amina.Conversations().ReplaceDraft(ctx, "bilal", none, device.Draft{Text: "Another"})
	wantError(t, "a second first draft", err, device.ErrDraftChanged)
	dt.Must(amina.Conversations().ReplaceDraft(ctx, "bilal", first.Tag(), device.Draft{}))
	_, err = amina.Conversations().ReplaceDraft(ctx, "bilal", first.Tag(), device.Draft{Text: "One more"})
	wantError(t, "a change to an erased draft", err, device.ErrDraftChanged)
}

func TestARestoredDeviceSaysThatAnUnsentMessageMayHaveBeenSent(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina := dt.Open(t, n.Folder("amina"), device.Options{Offline: true})
	dt.Check(amina.Unsent().Keep(ctx, "bilal", unsent("a", "Send the truck")))
	var backup bytes.Buffer
	dt.Check(amina.Folder().Backup(&backup, device.Secret{}, device.Secret{}))
	path, dir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	dt.Check(os.WriteFile(path, backup.Bytes(), 0o600))
	dt.Check(device.WithBackup(path, func(b *device.Backup) error { return device.Restore(dir, b, device.Secret{}) }))

	restored := dt.Open(t, dir, device.Options{Offline: true})
	if m := dt.Must(restored.Unsent().Find("bilal", "a")); !strings.Contains(m.Refusal, "may have been sent") {
		t.Errorf("it is shown as %+v", m)
	}
}
