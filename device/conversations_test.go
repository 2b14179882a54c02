package device_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func all[T any](items iter.Seq2[T, error]) (list []T) {
	for item, err := range items {
		list = append(list, dt.Must(item, err))
	}
	return list
}

func texts(messages iter.Seq2[device.Message, error]) (list []string) {
	for _, m := range all(messages) {
		list = append(list, string(m.Body))
	}
	return list
}

// A line is a message in a plain list, which the index must agree with.
type line struct {
	conversation, text string
	inPos              uint64
	sent               device.Outgoing
	unread             bool
}

func TestConversationsAgreeWithAPlainList(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir := n.Folder("amina")
	amina, others := dt.Open(t, dir, device.Options{}), map[string]*device.Device{"bilal": n.Device("bilal"), "chen": n.Device("chen")}
	dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}, {Name: "chen"}}))
	dt.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return s.Undelivered == 0 }))
	ids := []string{"bilal", "chen", "north@amina"}
	send := func(from *device.Device, to, text string) device.Outgoing {
		if strings.Contains(to, "@") {
			return dt.Must(from.Teams().Post(ctx, to, []byte(text), device.Terms{}))
		}
		return dt.Must(from.Send(ctx, to, []byte(text), ""))
	}

	seed := rand.Uint64()
	chance := rand.New(rand.NewPCG(seed, 0))
	var lines []line // the newest first
	var last uint64
	for step := range 200 {
		id, text, c := ids[chance.IntN(3)], fmt.Sprintf("Text %d.", step), amina.Conversations()
		at := chance.IntN(len(lines) + 1)
		switch roll := chance.IntN(100); {
		case roll < 40:
			if from := others[id]; from != nil {
				send(from, "amina", text)
			} else {
				send(others["chen"], id, text)
			}
			last = dt.Next(t, amina, last).Pos
			lines = slices.Insert(lines, 0, line{conversation: id, text: text, inPos: last, unread: true})
		case roll < 70:
			lines = slices.Insert(lines, 0, line{conversation: id, text: text, sent: send(amina, id, text)})
			dt.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return s.Undelivered == 0 }))
		case at == len(lines):
		case roll < 82:
			found := all(c.Search(ctx, strings.ToUpper(" "+lines[at].text), "", 0))
			i := slices.IndexFunc(found, func(m device.Message) bool { return string(m.Body) == lines[at].text })
			dt.Must(c.MarkRead(ctx, found[i].Conversation, found[i].Order))
			for i := at; i < len(lines); i++ {
				lines[i].unread = lines[i].unread && lines[i].conversation != lines[at].conversation
			}
		case roll < 96:
			if l := lines[at]; l.inPos != 0 {
				dt.Check(amina.Delete(ctx, l.inPos))
			} else if l.sent.Post != "" {
				dt.Check(amina.Posts().Delete(ctx, l.sent.Post))
			} else {
				dt.Check(amina.DeleteSent(ctx, l.sent.Pos))
			}
			lines = slices.Delete(lines, at, at+1)
		case roll < 98:
			had, err := len(lines), c.Delete(ctx, id)
			lines = slices.DeleteFunc(lines, func(l line) bool { return l.conversation == id })
			if len(lines) < had || !errors.Is(err, device.ErrNoMessage) { // an empty one may not be there at all
				dt.Check(err)
			}
		default:
			dt.Check(amina.Close())
			amina = dt.Open(t, dir, device.Options{})
		}
		if problem := disagreement(amina, ids, lines); problem != "" {
			t.Fatalf("seed %d, step %d: %s", seed, step, problem)
		}
	}
}

func disagreement(d *device.Device, ids []string, lines []line) string {
	var order, listed []string
	want, unread := make(map[string][]string), make(map[string]int)
	for _, l := range lines {
		if want[l.conversation] == nil {
			order = append(order, l.conversation)
		}
		want[l.conversation] = append(want[l.conversation], l.text)
		if l.unread {
			unread[l.conversation]++
		}
	}
	for _, c := range all(d.Conversations().List(0)) {
		if c.Last.Order == 0 && c.Team.ID != "" { // a new team is listed while it is empty
			continue
		}
		listed = append(listed, c.ID)
		if want[c.ID] == nil || c.Unread != unread[c.ID] || string(c.Last.Body) != want[c.ID][0] {
			return fmt.Sprintf("%s has %d unread, not %d, and ends in %q", c.ID, c.Unread, unread[c.ID], c.Last.Body)
		}
	}
	for _, id := range ids {
		if got := texts(d.Conversations().Messages(id, 0)); !slices.Equal(got, want[id]) {
			return fmt.Sprintf("%s has %q, not %q", id, got, want[id])
		}
	}
	if !slices.Equal(listed, order) {
		return fmt.Sprintf("the list is %q, not %q", listed, order)
	}
	return ""
}

func TestAListIsSentOnceToEachNameAndCanBeFiltered(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, names := n.Device("amina"), []string{"bilal"}
	n.Device("bilal")
	for i := range 1100 { // more than are stored at once
		names = append(names, fmt.Sprint("staff", i))
	}
	n.Absent(names[1:]...)
	body, terms := []byte("Leave the valley"), device.Terms{Key: "flood"}
	outcomes := func(ctx context.Context, names []string, state device.State) map[error]int {
		count := make(map[error]int)
		for _, r := range all(amina.SendToList(ctx, names, body, terms, true, state)) {
			count[r.Err]++
		}
		return count
	}
	// A name whose look-up is late is queued unchecked, so this one is not put behind hundreds of others.
	dt.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return len(s.Connected) == 3 }))
	if got := outcomes(ctx, []string{"staff0", "aa-nobody", "bilal"}, device.Saved); got[nil] != 2 || got[device.ErrUnknownName] != 1 {
		t.Fatalf("a list with an unknown name gave %v", got)
	}
	if got := outcomes(ctx, append(names[:700:700], "bilal"), device.Saved); got[nil] != 700 || len(got) != 1 {
		t.Errorf("the first list gave %v", got)
	}
	dt.Must(amina.Wait(ctx, all(amina.Sent(device.Filter{To: "bilal"}, 0))[0].Pos, device.Delivered))
	short, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	if got := outcomes(short, names, device.Delivered); got[nil] != 1 || got[context.DeadlineExceeded] != 1100 {
		t.Errorf("the mended list gave %v", got)
	}
	sent := all(amina.Sent(device.Filter{}, 0))
	first := dt.Must(amina.Posts().Find(sent[0].Post))
	if len(sent) != len(names) || first != (device.Post{ID: first.ID, Recipients: 1101, Queued: 1100 - first.Saved, Saved: max(first.Saved, 699), Delivered: 1}) {
		t.Errorf("the outbox has %d, and the list is %+v", len(sent), first)
	}

	waiting := dt.Must(amina.Send(ctx, "aa-nobody", body, ""))
	dt.Must(amina.Cancel(ctx, waiting.Pos))
	if rare := all(amina.Sent(device.Filter{States: []device.State{device.Cancelled, device.Delivered}}, 0)); len(rare) != 2 {
		t.Errorf("%d are delivered or cancelled", len(rare))
	}
	if open := all(amina.Sent(device.Filter{States: []device.State{device.Cancelled, device.Saved, device.Queued}}, 0)); len(open) != 1101 || open[1100].Pos != waiting.Pos {
		t.Errorf("%d are not delivered", len(open))
	}
	if c := amina.Conversations(); len(all(c.List(0))) != 1 || !slices.Equal(texts(c.Messages("staff7", 0)), []string{string(body)}) {
		t.Error("a list should start no conversation, and show in each")
	}
	dt.Check(amina.DeleteSent(ctx, sent[0].Pos))
	if kept := dt.Must(amina.SentBody(sent[1].Pos)); string(kept) != string(body) {
		t.Errorf("the others' text is now %q", kept)
	}
	outcomes(ctx, names, device.Saved)
	dt.Check(amina.Posts().Delete(ctx, first.ID))
	left := all(amina.Sent(device.Filter{Post: first.ID}, 0))
	if _, err := amina.SentBody(left[0].Pos); !errors.Is(err, device.ErrNoCopy) || len(left) != 1100 || !left[0].Erased || left[0].State != device.Saved {
		t.Errorf("the deleted list has %d messages, of which the first is %+v, and gives %v", len(left), left[0], err)
	}
}

func TestNobodyHasAPostUntilItsAttachmentHasCome(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	bilal.Attachments().SetFetchLimit(1)
	dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}}))
	photo := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "bridge.jpg"}, strings.NewReader(strings.Repeat("x", 100_000))))
	defer photo.Close()
	post := dt.Must(amina.Teams().Post(ctx, "north", []byte("The bridge"), device.Terms{Attachments: []device.File{photo.File}}))
	dt.Must(amina.Wait(ctx, post.Pos, device.Saved))
	// Once a later text is delivered, so is the post's own.
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("later"), "")).Pos, device.Delivered))
	waiting := all(amina.Sent(device.Filter{States: []device.State{device.Saved}}, 0))
	if tally := dt.Must(amina.Posts().Find(post.Post)); tally.Saved != 1 || tally.Delivered != 0 || len(waiting) != 1 {
		t.Errorf("the tally is %+v, and %d are listed as saved", tally, len(waiting))
	}
	if found := all(bilal.Conversations().Search(ctx, "JPG", "", 0)); len(found) != 1 || len(all(amina.Conversations().Search(ctx, "JPG", "", 0))) != 1 {
		t.Errorf("a search for its file's name finds %d", len(found))
	}
}
