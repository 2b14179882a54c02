package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *watch) update(by *sim.Device, name string, u team.Update) {
	w.On(by, func() {
		_, err := by.Endpoint.Teams().Update(name, u)
		w.Must(err)
	})
	w.Run(minute)
}

func (w *watch) newPhone(old *sim.Device) *sim.Device {
	next := w.replace(old)
	w.Run(minute)
	w.GiveDuty(next, "security", "hq")
	w.Run(minute)
	return next
}

func (w *watch) expectAlarm(at, from *sim.Device, may bool) {
	w.T.Helper()
	if at.Endpoint.Screen().MayAlarm(from.Identity.Name) != may {
		w.T.Errorf("%s may alarm %s: %v, with the teams %+v", from, at, !may, at.Endpoint.Teams().List())
	}
}

func TestHerManagerMayAlarmHerNewPhoneAndAStrangerMayNot(t *testing.T) {
	w := startWatch(t)
	w.update(w.outsider, "orders", only(w.a))
	next := w.newPhone(w.a)
	w.post(w.manager, "hello")
	w.deliver(w.outsider, next, "hello")
	w.Run(5 * minute)
	w.expectAlarm(next, w.manager, true)
	if c := next.Endpoint.Conversation(w.id); c.Team.State != report.Accepted || c.Request {
		t.Errorf("her team is %+v", c)
	}

	const returns = 3
	his := team.ID{Name: "orders", Founder: w.outsider.Address()}
	north, _ := team.ParseID(w.id)
	for _, shown := range []team.Acceptance{
		team.Accept(sim.NetworkName, his, w.outsider.Identity, w.outsider.Card),
		team.Accept(sim.NetworkName, his, w.outsider.Identity, w.a.Card),
		team.Accept(sim.NetworkName, north, w.a.Identity, w.a.Card),
	} {
		w.inject(w.outsider, next, nil, label.Field{Kind: label.Acceptance, Value: wire.Marshal(wire.Marshal([]byte{returns}, &his), &shown)})
	}
	w.expectAlarm(next, w.outsider, false)
	hers := team.Accept(sim.NetworkName, his, w.a.Identity, w.a.Card)
	w.inject(w.outsider, next, nil, label.Field{Kind: label.Acceptance, Value: wire.Marshal(wire.Marshal([]byte{returns}, &his), &hers)})
	w.expectAlarm(next, w.outsider, true) // so the others were well formed
}

func TestAnAcceptanceOutlastsTheManagersPhoneAndThenHers(t *testing.T) {
	w := startWatch(t)
	manager := w.newPhone(w.manager)
	w.deliver(manager, w.a, "my new phone")
	w.Run(5 * minute)
	next := w.newPhone(w.a)
	w.post(manager, "hello")
	w.Run(5 * minute)
	w.expectAlarm(next, manager, true)
}

func TestATeamThatSheHasLeftIsNotAcceptedOnHerNewPhone(t *testing.T) {
	w := startWatch(t)
	w.On(w.a, func() { w.a.Endpoint.Teams().Leave("north") })
	w.Run(minute)
	next := w.newPhone(w.a)
	w.post(w.manager, "hello")
	w.Run(5 * minute)
	if w.expectAlarm(next, w.manager, false); w.team(next).State != report.Invited {
		t.Errorf("the team is %s", w.team(next).State)
	}
}

func TestAPostBringsBackATeamThatSheJoinedAfterHerBackup(t *testing.T) {
	w := startWatch(t)
	backup := w.a.Backup()
	w.update(w.outsider, "south", only(w.a))
	w.On(w.a, func() { w.a.Endpoint.Teams().Accept("south") })
	w.Run(10 * minute)
	w.a.Kill()
	if w.a.Restore(backup); !w.a.Up() {
		w.a.Start()
	}
	w.Run(minute)
	w.expectAlarm(w.a, w.outsider, false)
	w.On(w.outsider, func() {
		w.outsider.Endpoint.Teams().Post("south", []byte("leave"), report.Terms{}, func(report.Outgoing, error) {})
	})
	w.Run(minute)
	w.expectAlarm(w.a, w.outsider, true)
}

func TestTheTeamsOfAStolenDispatchersDeviceLapseWithIt(t *testing.T) {
	w := foundAsADispatcher(t, 0)
	w.endDispatcher(time.Time{}, w.a)
}

func TestTheTeamsOfADispatchersDeviceLapseIfItsTheftIsReportedAfterAWeek(t *testing.T) {
	w := foundAsADispatcher(t, 8)
	laptop := w.another(w.a)
	w.GiveDuty(laptop, "security")
	w.On(w.outsider, func() {
		w.outsider.Endpoint.Teams().Post("region", []byte("hello"), report.Terms{}, func(report.Outgoing, error) {})
	})
	w.Run(5 * minute)
	w.expectAlarm(laptop, w.outsider, true)
	w.endDispatcher(w.Time().Add(-9*24*time.Hour), w.a)

	w.On(w.outsider, func() { w.outsider.Endpoint.Teams().ReturnAcceptances(nameOf(w.a)) })
	restartDevice(w.a)
	w.Run(minute)
	w.expectAlarm(w.a, w.outsider, false)
	if region, err := laptop.Endpoint.Teams().Find("region"); err != nil || region.State != report.Invited {
		t.Errorf("on her laptop the team is %+v: %v", region, err)
	}
}

func TestATeamFromBeforeItsDispatchersDeviceWasStolenStays(t *testing.T) {
	w := foundAsADispatcher(t, 8)
	w.endDispatcher(w.Time().Add(-24 * time.Hour))
	w.expectAlarm(w.a, w.outsider, true)
}

// endDispatcher may report a theft too. The friend must then have lost his say over some devices, and not over one that accepted by hand.
func (w *watch) endDispatcher(stolenSince time.Time, freed ...*sim.Device) {
	stolen := w.first[0]
	if w.PublishCards(stolen.Revoke()); !stolenSince.IsZero() {
		mark := holder.End(nameOf(stolen), card.Terms{Ends: []wire.KeyID{stolen.Card.KeyID()}, StolenSince: stolenSince})[0]
		w.PublishCards(card.Reissue(sim.NetworkName, w.Enroller, mark, 0))
	}
	w.Run(61 * minute)
	w.expectAlarm(w.b, w.outsider, true)
	for _, d := range freed {
		w.expectAlarm(d, w.outsider, false)
	}
}

func foundAsADispatcher(t *testing.T, daysAgo int) *watch {
	w := startWatch(t)
	w.GiveDuty(w.b, "security")
	w.Run(minute)
	w.update(w.first[0], "region", team.Update{Replace: true, Add: membersOf(w.a, w.b, w.outsider), Appoint: []string{w.outsider.Address()}})
	w.update(w.outsider, "own", only(w.a))
	w.On(w.b, func() { w.b.Endpoint.Teams().Accept("region") })
	w.expectAlarm(w.a, w.outsider, true)
	for range daysAgo {
		w.Renew()
		w.Publish()
		w.Run(minute)
		w.Skip(24 * time.Hour)
	}
	w.Run(61 * minute)
	return w
}

func TestARevokedDispatchersKeyFoundsNoTeamThatNeedsNoAccepting(t *testing.T) {
	t.Run("sent by a friend", func(t *testing.T) { foundWithAStolenKey(startWatch(t), true) })
	t.Run("saved before its end", func(t *testing.T) { foundWithAStolenKey(startWatch(t), false) })
}

func foundWithAStolenKey(w *watch, byFriend bool) {
	stolen, id := w.first[0], team.ID{Name: "orders", Founder: "security"}
	list := team.Merge(id)
	for _, step := range []struct {
		by *sim.Device
		team.Update
	}{{stolen, team.Update{Add: membersOf(w.outsider), Appoint: []string{w.outsider.Address()}}}, {w.outsider, team.Update{Add: membersOf(w.a)}}} {
		changes, err := list.Plan(step.Update, step.by.Card, 1, 0)
		w.Must(err)
		for _, c := range changes {
			c.Sign(sim.NetworkName, step.by.Identity)
		}
		list = list.With(changes...)
	}
	packed, field := team.Batch{Changes: list.Changes}.Bytes(), label.TeamField(label.TeamNews, list.Ref)
	w.a.Kill()
	if !byFriend {
		w.On(stolen, func() { stolen.Endpoint.Inject(w.a.Address(), packed, field) })
		w.Run(minute)
	}
	w.PublishCards(stolen.Revoke())
	w.Run(minute)
	if w.a.Start(); byFriend {
		w.inject(w.outsider, w.a, packed, field)
	}
	w.Run(2 * minute)
	if w.expectAlarm(w.a, w.outsider, false); w.a.Endpoint.Teams().Describe(id).State != report.Invited {
		w.T.Errorf("the team is %+v", w.a.Endpoint.Teams().Describe(id))
	}
}
