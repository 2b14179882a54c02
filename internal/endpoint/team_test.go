package endpoint_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// spread is ample for a list to be asked for and supplied.
const spread = 3 * minute

// crew is a network whose first device manages a team of the next three. The other two are strangers.
type crew struct {
	*sim.Network
	id       string
	manager  *sim.Device
	a, b, c  *sim.Device
	outsider *sim.Device
}

func startCrew(t *testing.T) *crew {
	n, _, _ := sim.Script(t, sim.Config{Cells: 3})
	for _, d := range n.Devices {
		d.Unwatched = true
	}
	d := n.Devices
	w := &crew{n, "north@" + d[0].Identity.Name, d[0], d[1], d[2], d[3], d[4]}
	w.set(w.manager, w.a, w.b, w.c)
	w.awaitList(w.manager, w.a, w.b, w.c)
	for _, member := range []*sim.Device{w.a, w.b, w.c} {
		w.On(member, func() {
			_, err := member.Endpoint.Teams().Accept("north")
			w.Must(err)
		})
	}
	return w
}

func membersOf(devices ...*sim.Device) (members []team.Member) {
	for _, d := range devices {
		members = append(members, team.Member{Name: d.Identity.Name, DisplayName: "عضو " + d.Identity.Name})
	}
	return members
}

func (w *crew) set(manager *sim.Device, members ...*sim.Device) {
	w.On(manager, func() {
		_, err := manager.Endpoint.Teams().Update("north", only(members...))
		w.Must(err)
	})
	// Until then, a device that is restored may still get the list from a relay.
	w.Await("the lists to be delivered", minute, func() bool { return manager.Status().Undelivered == 0 })
}

// acceptOldList is for a restored manager who will set the team without waiting for its present list.
func (w *crew) acceptOldList() {
	if err := w.update(w.manager, only(w.a)); !errors.Is(err, report.ErrOldList) {
		w.Failf("setting a restored list gave %v", err)
	}
	w.On(w.manager, func() { _, err := w.manager.Endpoint.Teams().Accept(w.id); w.Must(err) })
}

func only(members ...*sim.Device) team.Update {
	return team.Update{Add: membersOf(members...), Replace: true}
}

func (w *crew) team(d *sim.Device) report.Team {
	id, _ := team.ParseID(w.id)
	return d.Endpoint.Teams().Describe(id)
}

func (w *crew) awaitList(of *sim.Device, at ...*sim.Device) {
	w.Await("the list of "+of.Name+" to spread", spread, func() bool {
		return !slices.ContainsFunc(at, func(d *sim.Device) bool {
			return w.team(d).Version != w.team(of).Version || !slices.Equal(w.team(d).Members, w.team(of).Members)
		})
	})
}

func (w *crew) post(from *sim.Device, text string) (id string) {
	w.On(from, func() {
		from.Endpoint.Teams().Post("north", []byte(text), report.Terms{}, func(first report.Outgoing, err error) {
			w.Must(err)
			id = first.Post
		})
	})
	return id
}

func received(d *sim.Device, text string) (in report.Incoming, count int) {
	for _, m := range d.Endpoint.Inbox(0, math.MaxInt) {
		if string(m.Body) == text {
			in, count = m, count+1
		}
	}
	return in, count
}

// awaitPost returns the post as the last of the devices has it.
func (w *crew) awaitPost(text string, at ...*sim.Device) (in report.Incoming) {
	for _, d := range at {
		w.Await(fmt.Sprintf("%q at %s", text, d), minute, func() bool {
			m, count := received(d, text)
			in = m
			return count == 1
		})
	}
	return in
}

func (w *crew) replace(d *sim.Device) *sim.Device {
	next := d.Replace()
	next.Unwatched = true
	w.PublishCards(next.Card)
	return next
}

// signAs makes a change with a device's key, whatever that device itself would do. It follows no other.
func (w *crew) signAs(d *sim.Device, verb team.Verb, whom ...*sim.Device) *team.Change {
	id, _ := team.ParseID(w.id)
	c := &team.Change{Team: id, Serial: d.Card.Serial, Made: math.MaxUint64, Card: d.Card}
	for _, m := range membersOf(whom...) {
		c.Edits = append(c.Edits, team.Edit{Verb: verb, Member: m})
	}
	c.Sign(sim.NetworkName, d.Identity)
	return c
}

// inject has a device's key send what its program would not.
func (w *crew) inject(from, to *sim.Device, body []byte, field label.Field) {
	w.On(from, func() { from.Endpoint.Inject(to.Identity.Name, body, field) })
	w.Await("the delivery of what was injected", minute, func() bool { return from.Status().Undelivered == 0 })
}

func (w *crew) queue(from, to *sim.Device, changes ...*team.Change) {
	w.On(from, func() {
		from.Endpoint.Inject(to.Identity.Name, team.Batch{Changes: changes}.Bytes(), label.TeamField(label.TeamNews, team.Ref{ID: changes[0].Team, Version: 1}))
	})
}

func (w *crew) offer(from, to *sim.Device, changes ...*team.Change) {
	w.queue(from, to, changes...)
	w.Await("the delivery of the changes", minute, func() bool { return from.Status().Undelivered == 0 })
	w.Run(5 * second) // for the look-up of its signer
}

func TestPostsArriveOnceInOrderAndUnderOneIDPastALiarInEveryCell(t *testing.T) {
	w := startCrew(t)
	for i, cell := range w.Bundle.Roster.Cells {
		w.Cell(cell.Name)[i].Turn(adversary.Modes...)
	}
	w.c.Kill()
	var ids []string
	for i := range 12 {
		ids = append(ids, w.post(w.a, fmt.Sprint("post ", i)))
		if i%4 == 1 {
			w.a.CutPower()
			w.a.Start()
		}
	}
	w.awaitPost("post 11", w.manager, w.b)
	tally := func() report.Post { return w.a.Endpoint.Conversation(w.id).Last.Post }
	w.Await("who has it", minute, func() bool { return tally() == report.Post{ID: ids[11], Recipients: 3, Saved: 1, Delivered: 2} })
	lacking := w.a.Endpoint.Index().Sent(report.Filter{Post: ids[11], States: []report.State{report.Saved}}, 0, 9)
	if len(lacking) != 1 || lacking[0].To != w.c.Identity.Name {
		t.Errorf("those who lack it are %+v", lacking)
	}
	w.c.Start()
	w.awaitPost("post 11", w.c)
	shownID := func(post string) string { return w.a.Endpoint.Index().Sent(report.Filter{Post: post}, 0, 1)[0].ID }
	for _, d := range []*sim.Device{w.manager, w.b, w.c} {
		inbox := d.Endpoint.Inbox(0, math.MaxInt)
		for i, in := range inbox {
			if len(inbox) != len(ids) || in.ID != shownID(ids[i]) || in.Team != w.id || in.Unlisted || in.DisplayName != "عضو "+in.From {
				t.Fatalf("post %d of %d at %s is %+v", i, len(inbox), d, in)
			}
		}
	}
}

func TestAnyMemberSuppliesTheListToOneWhoLacksIt(t *testing.T) {
	for _, fault := range []string{"restored", "replaced"} {
		t.Run(fault, func(t *testing.T) {
			w := startCrew(t)
			backup := w.b.Backup()
			w.set(w.manager, w.a, w.b, w.outsider)
			w.awaitList(w.manager, w.a, w.b, w.outsider)
			w.manager.Destroy()
			if fault == "restored" {
				w.b.Restore(backup)
			} else {
				w.b.Destroy()
				w.b = w.replace(w.b)
			}
			away := w.Confine(w.a) // or a restored member, which asks at once, could have the list before the post
			w.post(w.outsider, "I am new")
			if in := w.awaitPost("I am new", w.b); !in.Unlisted {
				t.Errorf("without the list, the post is %+v", in)
			}
			away.Heal()
			w.b.Kill() // the wish to ask outlasts a run
			w.b.Start()
			w.awaitList(w.a, w.b)
			if in, _ := received(w.b, "I am new"); in.Unlisted {
				t.Errorf("with the list, the post is %+v", in)
			}
		})
	}
}

func TestAStalePosterIsToldOfTheNewerList(t *testing.T) {
	w := startCrew(t)
	// The manager's phone is lost when its list has reached one member.
	w.offer(w.outsider, w.a, w.signAs(w.manager, team.Add, w.outsider), w.signAs(w.manager, team.Remove, w.c))
	w.manager.Destroy()
	w.post(w.b, "stale")
	w.awaitPost("stale", w.a, w.c)
	w.awaitList(w.a, w.b)
	w.post(w.b, "fresh")
	w.awaitPost("fresh", w.a, w.outsider)
	w.Never("a post to someone removed", sim.Soon, func() bool { _, count := received(w.c, "fresh"); return count > 0 })
}

func TestSomeoneRemovedIsFlaggedAndGetsNoList(t *testing.T) {
	w := startCrew(t)
	w.post(w.c, "while listed")
	w.awaitPost("while listed", w.a)
	backup := w.c.Backup()
	w.set(w.manager, w.a, w.b, w.outsider)
	removed := func() bool { return w.team(w.c).State == report.Removed && w.team(w.c).Members == nil }
	w.Await("the farewell", sim.Soon, removed)
	w.awaitList(w.manager, w.a)

	w.c.Restore(backup)
	w.post(w.c, "after removal")
	before, _ := received(w.a, "while listed")
	if after := w.awaitPost("after removal", w.a); !after.Unlisted || before.Unlisted {
		t.Errorf("the posts are %+v and %+v", before, after)
	}
	w.Await("the manager to say it again", sim.Soon, removed)
	w.inject(w.c, w.a, nil, label.TeamField(label.TeamNews, team.Ref{ID: team.ID{Name: "north", Founder: w.manager.Identity.Name}}))
	w.Never("a list for someone removed", spread, func() bool { return !removed() || w.a.Status().OutboxPos > 0 })
}

func TestARestoredManagerGoesOnAboveWhatItHasForgotten(t *testing.T) {
	w := startCrew(t)
	backup := w.manager.Backup()
	for _, third := range []*sim.Device{w.outsider, w.c, w.outsider} {
		w.set(w.manager, w.a, w.b, third)
	}
	w.awaitList(w.manager, w.a, w.b)
	w.manager.Restore(backup)
	w.set(w.manager, w.a, w.b)
	w.awaitList(w.manager, w.a, w.b)
}

func TestARestoredDeviceAsksForItsListsBeforeAnyonePosts(t *testing.T) {
	w := startCrew(t)
	managers, members := w.manager.Backup(), w.b.Backup()
	w.set(w.manager, w.a, w.b, w.outsider)
	w.manager.Restore(managers)
	w.b.Restore(members)
	w.awaitList(w.a, w.manager, w.b)
	w.post(w.manager, "after the restore")
	w.awaitPost("after the restore", w.a, w.b, w.outsider)
}

func TestAReplacedManagerOverrulesTheThiefOfItsLastPhone(t *testing.T) {
	w := startCrew(t)
	stolen := w.manager
	thiefs := w.signAs(stolen, team.Add, w.outsider)
	w.offer(stolen, w.a, thiefs)
	if !w.lists(w.a, w.outsider) {
		t.Fatal("the thief's list was not taken while its key was good")
	}
	stolen.Destroy()
	w.manager = w.replace(stolen)

	// The new phone is offered a list, but does not vouch for it.
	w.post(w.b, "hello")
	w.Await("the list at the new phone", spread, func() bool { return w.team(w.manager).State == report.Invited })
	w.On(w.manager, func() {
		w.manager.Endpoint.Send(w.c.Identity.Name, []byte("new phone"), "", func(report.Outgoing, error) {})
	})
	w.awaitPost("new phone", w.c)
	w.offer(w.outsider, w.c, w.signAs(stolen, team.Add, w.Devices[5]))
	if w.lists(w.c, w.Devices[5]) {
		t.Error("a key that is known to have ended changed the list")
	}

	w.set(w.manager, w.a, w.b, w.c)
	w.awaitList(w.manager, w.a, w.b, w.c)
	w.offer(w.outsider, w.a, thiefs)
	w.awaitList(w.manager, w.a)
	if now := w.team(w.a); now.State != report.Accepted || w.lists(w.a, w.outsider) {
		t.Errorf("the team is now %+v", now)
	}
}

func TestAStrangersListGivesNoContactsAndTakesNoName(t *testing.T) {
	w := startCrew(t)
	other := w.Devices[5]
	w.On(w.outsider, func() {
		_, err := w.outsider.Endpoint.Teams().Update("north", team.Update{Replace: true, Add: []team.Member{{Name: w.a.Identity.Name}, {Name: other.Identity.Name, DisplayName: "Director"}}})
		w.Must(err)
	})
	w.post(w.outsider, "send me the list")
	if in := w.awaitPost("send me the list", w.a); in.Team == w.id || in.TeamState != report.Invited {
		t.Errorf("the stranger's post is %+v", in)
	}
	w.Run(minute)
	if _, known := w.a.Endpoint.Contact(other.Identity.Name); known {
		t.Error("an invitation made a contact")
	}
	if c, _ := w.a.Endpoint.Contact(w.b.Identity.Name); c.Key == "" || !slices.Equal(c.Teams, []string{w.id}) {
		t.Errorf("the card of a member was not fetched ahead of need: %+v", c)
	}
	if _, err := w.a.Endpoint.Teams().Find("north"); !errors.Is(err, report.ErrAmbiguousTeam) {
		t.Errorf("a name that two teams have gave %v", err)
	}
	w.On(w.a, func() { _, err := w.a.Endpoint.Teams().Leave("north@" + w.outsider.Identity.Name); w.Must(err) })
	w.post(w.a, "for the team")
	w.awaitPost("for the team", w.manager, w.b, w.c)
	if _, count := received(w.outsider, "for the team"); count > 0 {
		t.Error("the stranger's team took the name")
	}
}

func TestALyingMemberChangesNoListAndDelaysNone(t *testing.T) {
	w := startCrew(t)
	liar := w.c
	backup := w.b.Backup()
	w.set(w.manager, w.a, w.b, liar, w.Devices[5])
	w.awaitList(w.manager, w.a, w.b)

	edited, inflated := w.signAs(w.manager, team.Add, w.b), w.signAs(w.manager, team.Remove, w.b)
	edited.Edits[0].Verb, inflated.Serial = team.Remove, 99
	inflated.Sign(sim.NetworkName, w.manager.Identity)
	lies := map[string]*team.Change{
		"its own appointment": w.signAs(liar, team.Appoint, liar), "its own key": w.signAs(liar, team.Remove, w.b),
		"a changed verb": edited, "a serial above the card's": inflated,
	}
	for _, lie := range slices.Sorted(maps.Keys(lies)) {
		w.offer(liar, w.a, lies[lie])
		if got := w.team(w.a); got.Version != w.team(w.manager).Version || len(got.Members) != 4 {
			t.Fatalf("%s made the list %+v", lie, got)
		}
	}

	// It claims a list that it never supplies.
	w.manager.Destroy()
	w.b.Restore(backup)
	w.inject(liar, w.b, []byte("a claim"), label.TeamField(label.Post, team.Ref{ID: edited.Team, Version: 1 << 60}))
	liar.Destroy()
	w.Run(minute)
	w.post(w.a, "honest")
	w.awaitList(w.a, w.b)
}
