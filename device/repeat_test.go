package device_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAKeyServesOneMessageEvenOnceThatIsErased(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, _ := n.Device("amina"), n.Device("bilal")
	body, terms := []byte("Gate code 4471"), device.Terms{Key: "gate"}
	first := dt.Must(amina.Wait(ctx, dt.Must(amina.SendWith(ctx, "bilal", body, terms)).Pos, device.Delivered))
	refusesOthers := func(when string) {
		for what, other := range map[string]struct {
			to, body string
			terms    device.Terms
		}{
			"name":  {"chen", "Gate code 4471", terms},
			"text":  {"bilal", "The new gate code is 9902", terms},
			"timer": {"bilal", "Gate code 4471", device.Terms{Key: "gate", ExpiresIn: time.Hour}},
			"quote": {"bilal", "Gate code 4471", device.Terms{Key: "gate", ReplyTo: first.ID}},
		} {
			if got, err := amina.SendWith(ctx, other.to, []byte(other.body), other.terms); !errors.Is(err, device.ErrKeyReused) {
				t.Errorf("%s, another %s gave %v, %v", when, what, got.State, err)
			}
		}
	}
	refusesOthers("while it is there")
	dt.Check(amina.DeleteSent(ctx, first.Pos))
	refusesOthers("once it is erased")
	if again := dt.Must(amina.SendWith(ctx, "bilal", body, terms)); again.ID != first.ID || again.State != device.Delivered || !strings.Contains(again.Reason, "erased") {
		t.Errorf("the repeat gave %+v", again)
	}
}

func TestAKeyServesOneTextWhetherItGoesAloneOrInAList(t *testing.T) {
	t.Parallel()
	amina, ctx := dt.New(t, 1).Device("amina"), dt.Context(t)
	body, terms := []byte("Leave the valley"), device.Terms{Key: "flood"}
	list := func(body []byte, names ...string) []device.Result {
		return all(amina.SendToList(ctx, names, body, terms, false, device.Queued))
	}
	dt.Must(amina.SendWith(ctx, "bilal", body, terms))
	list(body, "bilal", "chen")
	list(body, "bilal", "chen", "dara")
	dt.Must(amina.SendWith(ctx, "chen", body, terms))
	sent := dt.Must(amina.Outbox(0, 9))
	if len(sent) != 3 || sent[1].Post != sent[2].Post {
		t.Fatalf("the outbox has %+v", sent)
	}
	if got := list([]byte("Stay where you are"), "emil"); !errors.Is(got[0].Err, device.ErrKeyReused) {
		t.Errorf("another text to a new name gave %+v", got)
	}
}

func TestARepeatedPostReportsTheMessagesThatAreLeft(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, _ := n.Device("amina"), n.Device("bilal")
	n.Absent("chen")
	dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}, {Name: "chen"}}))
	post := func(text string) (device.Outgoing, error) {
		return amina.Teams().Post(ctx, "north", []byte(text), device.Terms{Key: "flood"})
	}
	first := dt.Must(amina.Wait(ctx, dt.Must(post("Leave now")).Pos, device.Delivered))
	dt.Check(amina.DeleteSent(ctx, first.Pos))
	if again := dt.Must(post("Leave now")); again.To != "chen" || again.State >= device.Delivered || again.Post != first.Post {
		t.Errorf("the repeat gave %+v", again)
	}
	if _, err := post("Leave not"); !errors.Is(err, device.ErrKeyReused) {
		t.Errorf("another text gave %v", err)
	}
}

func TestAListsMessagesAreAnnouncedAsTheyEnterAndLeaveTheOutbox(t *testing.T) {
	t.Parallel()
	amina, ctx := dt.New(t, 1).Device("amina"), dt.Context(t)
	events := amina.Watch(ctx)
	sent := all(amina.SendToList(ctx, []string{"bilal"}, []byte("Leave"), device.Terms{}, false, device.Queued))[0]
	dt.Must(amina.Cancel(ctx, sent.Pos))
	dt.Check(amina.DeleteSent(ctx, sent.Pos))
	dt.Must(amina.Send(ctx, "chen", []byte("The end"), ""))
	var queued, removed bool
	for e, err := range events {
		dt.Check(err)
		queued = queued || e.Outgoing.ID == sent.ID && e.Outgoing.State == device.Queued
		removed = removed || e.Conversation == "bilal" && len(e.Removed) > 0
		if e.Conversation == "chen" {
			break
		}
	}
	if !queued || !removed {
		t.Errorf("told of its entry: %v, and of its deletion: %v", queued, removed)
	}
}

func TestASearchTakesWordsFromTheTextAndTheFilesTogether(t *testing.T) {
	t.Parallel()
	amina, ctx := dt.Start(t, 1).Device("amina"), dt.Context(t)
	file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "north.jpg"}, strings.NewReader("a photo")))
	defer file.Close()
	dt.Must(amina.SendWith(ctx, "amina", []byte("The bridge"), device.Terms{Attachments: []device.File{file.File}}))
	dt.Next(t, amina, 0)
	for words, want := range map[string]int{"north bridge": 2, "south bridge": 0} {
		if got := len(all(amina.Conversations().Search(ctx, words, "", 0))); got != want {
			t.Errorf("%q finds %d, want %d", words, got, want)
		}
	}
	dt.Check(amina.Attachments().Decline(ctx, 1, 0))
	if _, err := amina.Attachments().Open(1, 0); !errors.Is(err, device.ErrDeclined) {
		t.Errorf("opening a declined file gave %v", err)
	}
}

func TestATeamsNameIsNotTakenForAConversationWithNothingInIt(t *testing.T) {
	t.Parallel()
	amina, ctx := dt.New(t, 1).Device("amina"), dt.Context(t)
	dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}}))
	dt.Must(amina.Teams().Post(ctx, "north", []byte("The mill"), device.Terms{}))
	if err := amina.Conversations().Delete(ctx, "north"); err == nil || !strings.Contains(err.Error(), "north@amina") {
		t.Errorf("deleting by the team's name gave %v", err)
	}
	if err := amina.Conversations().Delete(ctx, "billal"); !errors.Is(err, device.ErrNoMessage) {
		t.Errorf("deleting a mistyped name gave %v", err)
	}
	var refusal error
	for _, refusal = range amina.Conversations().Search(ctx, "mill", "north", 0) {
	}
	if !errors.Is(refusal, device.ErrNoMessage) {
		t.Errorf("searching by the team's name gave %v", refusal)
	}
}

func TestAPostThatIsNotThereIsNotListedAsEmpty(t *testing.T) {
	t.Parallel()
	amina, ctx := dt.New(t, 1).Device("amina"), dt.Context(t)
	sent := all(amina.SendToList(ctx, []string{"bilal"}, []byte("Leave"), device.Terms{}, false, device.Queued))[0]
	var refusal error
	for _, refusal = range amina.Sent(device.Filter{Post: sent.ID}, 0) {
	}
	if !errors.Is(refusal, device.ErrNoMessage) {
		t.Errorf("a message's id, given for its post's, gave %v", refusal)
	}
}

func TestAFolderThatWasPutBackPostsToNobodyWhoWasRemoved(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, copied := n.Folder("amina"), t.TempDir()
	n.Device("bilal")
	n.Device("chen")
	set := func(members ...device.Member) {
		amina := dt.Open(t, dir, device.Options{})
		dt.Must(amina.Teams().Set(ctx, "north", members))
		dt.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return s.Undelivered == 0 && len(s.Connected) == 3 }))
		dt.Check(amina.Close())
	}
	set(device.Member{Name: "bilal"}, device.Member{Name: "chen"})
	dt.Check(os.CopyFS(copied, os.DirFS(dir)))
	set(device.Member{Name: "bilal"})

	amina := dt.Open(t, copied, device.Options{})
	_, err := amina.Teams().Post(ctx, "north", []byte("Gate code"), device.Terms{})
	if slices.ContainsFunc(all(amina.Sent(device.Filter{To: "chen"}, 0)), func(o device.Outgoing) bool { return !o.Automatic }) {
		t.Errorf("the post went to chen (%v)", err)
	}
}
