package endpoint_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// another gives a person one more device, and lets her others hear of it.
func (w *crew) another(first *sim.Device) *sim.Device {
	d := w.AddDevice(first.Identity.Name)
	w.Run(time.Second)
	d.Start()
	w.Run(sim.Soon)
	return d
}

// known is another for one that a colleague has found too.
func (w *crew) known(first, by *sim.Device) *sim.Device {
	d := w.another(first)
	w.write(by, first, "hello", report.Terms{})
	w.awaitPost("hello", first, d)
	w.Run(sim.Soon)
	return d
}

func conversationAt(d *sim.Device, with string) (texts []string) {
	for _, m := range slices.Backward(d.Endpoint.Index().Messages(with, 0, math.MaxInt)) {
		texts = append(texts, string(m.Body))
	}
	return texts
}

func (w *crew) expectConversation(d *sim.Device, with *sim.Device, want ...string) {
	w.T.Helper()
	if !w.Within(minute, func() bool { return slices.Equal(conversationAt(d, with.Address()), want) }) {
		w.Failf("%s has %q with %s, want %q", d, conversationAt(d, with.Address()), with.Address(), want)
	}
}

func TestEachOfAPersonsDevicesHasHerWholeConversationSinceItJoined(t *testing.T) {
	w := startCrew(t)
	w.awaitState(w.outsider, w.write(w.outsider, w.a, "before", report.Terms{}).Pos, report.Delivered)
	laptop := w.another(w.a)
	question := w.write(w.outsider, w.a, "question", report.Terms{})
	w.awaitPost("question", w.a, laptop)
	w.write(laptop, w.outsider, "answer", report.Terms{ReplyTo: question.ID})

	w.expectConversation(w.outsider, w.a, "before", "question", "answer")
	w.expectConversation(w.a, w.outsider, "before", "question", "answer")
	w.expectConversation(laptop, w.outsider, "question", "answer")
	for _, d := range []*sim.Device{w.outsider, w.a, laptop} {
		with := w.outsider.Address()
		if d == w.outsider {
			with = w.a.Address()
		}
		if c := d.Endpoint.Conversation(with); c.Last.Quote.Text != "question" {
			t.Errorf("at %s the answer quotes %q", d, c.Last.Quote.Text)
		}
	}
	if c, inbox := w.a.Endpoint.Conversation(w.outsider.Address()), w.a.Endpoint.Inbox(0, 99); c.Unread != 2 || len(inbox) != 2 {
		t.Errorf("her own answer counts as incoming: %d unread, and %d in the inbox", c.Unread, len(inbox))
	}
}

func TestATextToAPersonWithOneDeviceCostsNoLookUpAndNoField(t *testing.T) {
	w := startCrew(t)
	w.known(w.b, w.outsider) // the sender knows somebody else with two
	w.awaitState(w.outsider, w.write(w.outsider, w.a, "first", report.Terms{}).Pos, report.Delivered)
	w.Run(10 * minute)
	lookUps := sim.Tally(w.Network, func(from, _ *world.Node, f wire.Frame) int {
		if _, is := f.(*wire.Lookup); is && from == w.outsider.Node {
			return 1
		}
		return 0
	})
	w.awaitState(w.outsider, w.write(w.outsider, w.a, "second", report.Terms{}).Pos, report.Delivered)
	w.Run(10 * minute)
	for _, l := range w.Letters {
		if string(l.Label.Data) == "second" && len(l.Label.Fields) > 0 {
			t.Errorf("it has the fields %v", l.Label.Fields)
		}
	}
	if *lookUps > 0 {
		t.Errorf("it has caused %d look-ups", *lookUps)
	}
}

func TestAFlatPhoneDelaysHerLaptopsMailBySeconds(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	laptop := w.another(w.a)
	began := w.Elapsed()
	sent := w.write(w.outsider, w.a, "are you there?", report.Terms{})
	w.awaitPost("are you there?", laptop)
	if took := w.Elapsed() - began; took > 20*time.Second {
		t.Errorf("it took %v", took)
	}
	w.awaitState(w.outsider, sent.Pos, report.Delivered)
}

func TestALaptopThatIsOffForAMonthDelaysNoSaved(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	laptop.Kill()
	w.a.Kill()
	want := []string{"hello"}
	for week := range 5 {
		w.Renew()
		w.Publish()
		w.Run(minute)
		began := w.Elapsed()
		want = append(want, fmt.Sprint("week ", week))
		w.awaitState(w.outsider, w.write(w.outsider, w.a, want[week+1], report.Terms{}).Pos, report.Saved)
		if took := w.Elapsed() - began; took > 2*time.Second {
			t.Errorf("in week %d it took %v", week, took)
		}
		w.Skip(6 * 24 * time.Hour)
	}
	laptop.Start()
	w.expectConversation(laptop, w.outsider, want...)
}

func TestAMessageIsSavedOnlyWhenEachCopyIsAndAnUnsavedCopyStaysListed(t *testing.T) {
	w := startCrew(t)
	var phone, laptop *sim.Device
	for _, phone = range []*sim.Device{w.a, w.b, w.c} {
		if laptop = w.known(phone, w.outsider); laptop.Home()[0] != phone.Home()[0] && laptop.Home()[0] != w.outsider.Home()[0] {
			break
		}
	}
	if laptop.Home()[0] == phone.Home()[0] {
		t.Fatal("no laptop has a cell of its own")
	}
	for _, r := range laptop.Home() {
		r.Kill()
	}
	laptop.Kill() // or it would get its copy through another cell
	phone.Kill()
	sent := w.write(w.outsider, phone, "half", report.Terms{})
	w.Never("it is called saved", minute, func() bool { now, _ := w.outsider.Endpoint.Outgoing(sent.Pos); return now.State != report.Queued })
	phone.Start()
	w.awaitState(w.outsider, sent.Pos, report.Delivered)
	queued := w.outsider.Endpoint.Index().Sent(report.Filter{States: []report.State{report.Queued}}, 0, 99)
	if len(queued) != 1 || queued[0].To != laptop.Identity.Name || queued[0].CopyOf != sent.Pos {
		t.Errorf("what is queued is %+v", queued)
	}
}

func TestMailNeedNotWaitForARevokedDeviceWhoseSiblingHasIt(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.PublishCards(w.a.Revoke())
	w.a.Destroy()
	w.Run(sim.Soon)
	for _, text := range []string{"one", "two"} {
		w.awaitState(w.outsider, w.write(w.outsider, w.a, text, report.Terms{}).Pos, report.Delivered)
		w.Await("nothing to wait", minute, func() bool { return w.outsider.Status().Undelivered == 0 })
	}
	w.Run(time.Second) // a first slot's card is dated in whole seconds
	phone := w.another(w.a)
	w.write(w.outsider, w.a, "three", report.Terms{})
	w.expectConversation(laptop, w.outsider, "hello", "one", "two", "three")
	w.expectConversation(phone, w.outsider, "three")
}

func TestAThiefsSilentSlotGetsNoOldMailAndIsAnnounced(t *testing.T) {
	w := startCrew(t)
	w.a.Kill() // so the slot is seen empty
	old := w.write(w.outsider, w.a, "old secret", report.Terms{})
	w.Run(minute)
	w.a.Start()
	w.awaitState(w.outsider, old.Pos, report.Delivered)
	w.a.Kill()

	spy := w.NewDevice(w.a.Address()+"--2", 1)
	draft := *spy.Card
	draft.SetTerms(card.Terms{Role: card.Role{JoinedMs: 1}})
	spy.Card, spy.Unwatched = card.Reissue(sim.NetworkName, w.Enroller, &draft, 1), true
	w.PublishCards(spy.Card)
	w.write(w.outsider, w.a, "new secret", report.Terms{})
	w.Await("the contact to be warned", 2*minute, func() bool { return w.outsider.Endpoint.Conversation(w.a.Address()).KeyChanged })
	w.Run(sim.Soon)
	w.a.Start()
	w.Await("its owner to be warned", minute, func() bool {
		return slices.ContainsFunc(w.a.Status().Devices, func(d report.PersonsDevice) bool { return d.New && d.Name == spy.Identity.Name })
	})
	spy.Start()
	w.expectConversation(spy, w.outsider, "new secret")

	w.On(w.outsider, func() { w.outsider.Endpoint.ConfirmKey(w.a.Address(), spy.Status().Key, w.Must) })
	if w.Run(sim.Soon); w.outsider.Endpoint.Conversation(w.a.Address()).KeyChanged {
		t.Error("confirming the new device's key has not ended the warning")
	}
}

func TestANameWithTwoHyphensThatHasNoSlotsCardIsSomebodyElse(t *testing.T) {
	w := startCrew(t)
	namesake := w.EnrolAs(w.a.Address()+"--2", card.Role{})
	namesake.Start()
	laptop := w.known(w.a, w.outsider)
	if laptop.Identity.Name != w.a.Address()+"--3" {
		t.Fatalf("the laptop is %s", laptop)
	}
	w.inject(namesake, w.a, []byte("forged"), label.Field{Kind: label.OwnCopy, Value: []byte(w.outsider.Address())})
	if in := w.awaitPost("forged", w.a); in.From != namesake.Identity.Name || in.To != "" {
		t.Errorf("it is shown as from %s to %q", in.From, in.To)
	}
	if mail := namesake.Endpoint.Inbox(0, 9); len(mail) > 0 {
		t.Errorf("the namesake has %q", mail[0].Body)
	}
}

func TestCancelDeleteAndTimersCoverEveryCopy(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	cut := w.Confine(w.outsider)
	w.outsider.Kill()
	w.outsider.Start()
	regret := w.write(w.outsider, w.a, "regret", report.Terms{})
	w.Run(time.Second)
	w.On(w.outsider, func() { w.outsider.Endpoint.Cancel(regret.Pos, func(_ report.Outgoing, err error) { w.Must(err) }) })
	cut.Heal()
	w.write(w.outsider, w.a, "after", report.Terms{})
	w.expectConversation(laptop, w.outsider, "hello", "after")

	laptop.Kill()
	timed := w.write(w.outsider, w.a, "the timed secret", report.Terms{ExpiresIn: time.Minute})
	deleted := w.write(w.outsider, w.a, "the deleted secret", report.Terms{})
	w.awaitState(w.outsider, timed.Pos, report.Delivered)
	w.awaitState(w.outsider, deleted.Pos, report.Delivered)
	w.Run(sim.Soon)
	w.Must(w.deleteSent(w.outsider, deleted.Pos))
	w.Run(2 * minute)
	for key, row := range w.outsider.Disk.Table() {
		if slices.ContainsFunc([]string{"the timed secret", "the deleted secret"}, func(text string) bool { return bytes.Contains(row, []byte(text)) }) {
			t.Errorf("the sender's row %q still has %q", key, row)
		}
	}
	laptop.Start()
	w.awaitPost("the deleted secret", laptop)
}

func TestATimerThatSheSetsOnOneDeviceHoldsOnAllOfThem(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.Must(w.setTimer(laptop, w.outsider.Address(), time.Hour))
	w.Await("all to have it", minute, func() bool {
		return w.a.Endpoint.Conversation(w.outsider.Address()).Timer == time.Hour && w.outsider.Endpoint.Conversation(w.a.Address()).Timer == time.Hour
	})
}

func TestAConversationIsProtectedOnlyIfEveryCopyIs(t *testing.T) {
	w := startCrew(t)
	talk := func() {
		for range 4 {
			w.write(w.outsider, w.a, "there", report.Terms{})
			w.write(w.a, w.outsider, "back", report.Terms{})
			w.Run(minute)
		}
	}
	protection := func() (theirs, hers report.Secrecy) {
		return w.outsider.Endpoint.Conversation(w.a.Address()).Protected, w.a.Endpoint.Conversation(w.outsider.Address()).Protected
	}
	talk()
	laptop := w.another(w.a)
	laptop.Kill()
	talk()
	if theirs, hers := protection(); theirs.Sending || theirs.Receiving || hers.Sending || hers.Receiving {
		t.Errorf("with a laptop that has given no grant, they say %+v and %+v", theirs, hers)
	}
	laptop.Start()
	talk()
	if theirs, hers := protection(); !theirs.Sending || !theirs.Receiving || !hers.Sending || !hers.Receiving {
		t.Errorf("once it has, they say %+v and %+v", theirs, hers)
	}
}

func TestAFurtherDeviceGetsHerTeamsAndPostsAsHer(t *testing.T) {
	w := startCrew(t)
	laptop, managersLaptop := w.another(w.a), w.another(w.manager)
	w.awaitList(w.manager, laptop, managersLaptop)
	id := w.post(laptop, "from the laptop")
	for _, d := range []*sim.Device{w.manager, managersLaptop, w.b, w.c} {
		if in := w.awaitPost("from the laptop", d); in.From != w.a.Address() || in.Unlisted || !strings.HasPrefix(in.ID, id) || in.ID != w.shown(laptop)[0].Outgoing.ID {
			t.Errorf("%s has it from %s under %s, unlisted=%v", d, in.From, in.ID, in.Unlisted)
		}
	}
	w.Run(sim.Soon)
	if tally, shown := w.tally(laptop, id), w.shown(w.a); tally.Recipients != 3 || tally.Delivered != 3 || len(shown) != 1 || shown[0].Incoming.To != w.id {
		t.Errorf("the tally is %+v, and her phone shows %+v", tally, shown)
	}

	if err := w.update(managersLaptop, team.Update{Remove: just(w.c)}); !errors.Is(err, report.ErrNotManager) {
		t.Errorf("a change on the manager's further device gave %v", err)
	}
	w.Must(w.update(w.manager, team.Update{Remove: just(w.a)}))
	w.Await("both of hers to be out, and the manager's laptop to know", spread, func() bool {
		return w.team(laptop).State == report.Removed && w.team(w.a).State == report.Removed && !w.lists(managersLaptop, w.a)
	})
}
