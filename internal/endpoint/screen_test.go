package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *crew) deliver(from, to *sim.Device, text string) {
	w.awaitState(from, w.write(from, to, text, report.Terms{}).Pos, report.Delivered)
}

func TestOnlyAStrangersMailIsARequestAndOnlyWhereThereIsADutyAddress(t *testing.T) {
	w := startWatch(t)
	for _, c := range []struct {
		from, to  *sim.Device
		isRequest bool
	}{{w.outsider, w.a, true}, {w.b, w.a, false}, {w.manager, w.a, false}, {w.second[1], w.a, false}, {w.outsider, w.b, false}, {w.outsider, w.first[0], false}} {
		if w.deliver(c.from, c.to, "EVACUATE NOW"); c.to.Endpoint.Conversation(c.from.Address()).Request != c.isRequest {
			t.Errorf("from %s to %s: request is not %v", c.from, c.to, c.isRequest)
		}
	}
	if w.deliver(w.a, w.outsider, "who are you?"); w.a.Endpoint.Conversation(w.outsider.Address()).Request {
		t.Error("it is a request after her reply")
	}
}

func TestAnAnswerGivesAStrangerNoAuthorityByATeamOfHisOwn(t *testing.T) {
	w := startWatch(t)
	w.deliver(w.a, w.outsider, "who are you?")
	for name, founder := range map[string]*sim.Device{"orders": w.outsider, "region": w.first[0]} {
		w.On(founder, func() {
			_, err := founder.Endpoint.Teams().Update(name, team.Update{Replace: true, Add: membersOf(w.a)})
			w.Must(err)
		})
	}
	w.Run(minute)
	his, desks := w.a.Endpoint.Conversation("orders@"+w.outsider.Address()), w.a.Endpoint.Conversation("region@security")
	if his.Team.State != report.Invited || !his.Request || desks.Team.State != report.Accepted {
		t.Errorf("his team is %+v, and the desk's %+v", his, desks.Team)
	}
	for d, may := range map[*sim.Device]bool{w.outsider: false, w.b: false, w.manager: true, w.second[1]: true} {
		if w.a.Endpoint.Screen().MayAlarm(d.Identity.Name) != may || !w.c.Endpoint.Screen().MayAlarm(d.Identity.Name) {
			t.Errorf("%s may alarm her: not %v, or may not alarm one who has no duty address", d, may)
		}
	}
}

func TestBlockedMailIsDeliveredHiddenAndErasedButACallForHelpRings(t *testing.T) {
	w := startWatch(t)
	seat, laptop := w.first[0], w.another(w.a)
	for _, d := range []*sim.Device{w.b, seat} {
		w.On(d, func() { w.Must(d.Endpoint.Screen().Choose(w.a.Address(), true)) })
		d.Hear = func(e report.Event) {
			if e.Kind == report.Received && string(e.Incoming.Body) != "HELP" {
				t.Errorf("%s was told of %q", d, e.Incoming.Body)
			}
		}
	}
	w.deliver(w.a, w.b, "one")
	w.deliver(laptop, w.b, "two")
	w.On(w.a, func() { w.a.Endpoint.Inject(w.b.Address(), []byte("three"), label.Field{Kind: label.Duty}) })
	w.deliver(w.a, seat, "four")
	w.press(w.a, "")
	w.Await("a ring", second, ring(seat))
	w.Run(second)
	w.expectConversation(w.b, w.a, "one", "two", "three")
	if c := w.b.Endpoint.Conversation(w.a.Address()); !c.Blocked || c.Unread != 0 || len(w.b.Endpoint.Inbox(0, 9)) != 0 || len(seat.Endpoint.Inbox(0, 9)) != 1 {
		t.Errorf("it shows %+v", c)
	}
	for range 31 {
		w.Renew()
		w.Publish()
		w.Run(minute)
		w.Skip(24 * time.Hour)
	}
	w.Await("the blocked mail to be erased", time.Hour, func() bool { return conversationAt(w.b, w.a.Address()) == nil })
}
