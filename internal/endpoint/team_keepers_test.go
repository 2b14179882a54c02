package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

func TestAStolenDispatchersTeamLapsesThoughSheHasAddedADevice(t *testing.T) {
	w := startWatch(t)
	w.update(w.first[0], "region", team.Update{Replace: true, Add: membersOf(w.a, w.outsider), Appoint: []string{w.outsider.Address()}})
	laptop := w.AddDevice(w.a.Address())
	laptop.Start()
	w.Run(minute)
	w.GiveDuty(laptop, "security", "hq")
	w.Run(5 * minute)
	w.On(w.outsider, func() {
		w.outsider.Endpoint.Teams().Post("region", []byte("hello"), report.Terms{}, func(_ report.Outgoing, err error) { w.Must(err) })
	})
	w.Run(5 * minute)
	w.expectAlarm(laptop, w.outsider, true)
	w.PublishCards(w.first[0].Revoke())
	w.Run(61 * minute)
	w.expectAlarm(w.a, w.outsider, false)
	w.expectAlarm(laptop, w.outsider, false)
}

func TestAStrangersInvitationsDoNotFillANewPhonesOutbox(t *testing.T) {
	w := startWatch(t)
	next := w.newPhone(w.a)
	var nobody []string
	for i := range team.MaxManagers - 1 {
		nobody = append(nobody, fmt.Sprint("nobody", i))
	}
	for i := range 10 {
		w.update(w.outsider, fmt.Sprint("orders", i), team.Update{Replace: true, Add: membersOf(next), Appoint: nobody})
	}
	w.Run(10 * minute)
	if waiting, teams := next.Status().Undelivered, len(next.Endpoint.Teams().List()); waiting > 0 || teams < 10 {
		t.Errorf("%d messages wait, for %d teams", waiting, teams)
	}
}
