package endpoint_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestATeamWorksInACamp(t *testing.T) {
	w := startCrew(t)
	w.NewCamp(w.Devices...).Isolate()
	w.set(w.manager, w.a, w.b, w.c, w.outsider)
	w.awaitList(w.manager, w.a, w.b, w.c, w.outsider)
	long := strings.Repeat("water at noon ", 1000)
	w.post(w.a, long)
	w.post(w.a, "bring cans")
	w.awaitPost(long, w.manager, w.b, w.c, w.outsider)
	if in := w.awaitPost("bring cans", w.outsider, w.manager, w.b, w.c); in.Team != w.id {
		t.Errorf("the post is shown for the team %q", in.Team)
	}
}

func TestARollCallWorksInACamp(t *testing.T) {
	inCamp(t, sim.Config{Cells: 2, RollCalls: true}, 2, func(s *stage, _ *sim.Camp, _ *sim.Cut) {
		caller, asked := s.Devices[0].RollCalls, s.Devices[1].RollCalls
		var id string
		s.On(s.Devices[0], func() {
			var err error
			id, err = caller.Start(rollcall.Question{Text: "Are you safe?", To: []string{"d1"}, ValidFor: time.Hour})
			s.Must(err)
		})
		s.Run(5 * second)
		s.On(s.Devices[1], func() { s.Must(asked.Answer(id, true, "trapped", nil)) })
		s.Await("the call for help", 5*second, func() bool {
			call, _ := caller.Find(id)
			return call.Counts[rollcall.Help] == 1
		})
	})
}

func TestTwoHundredMembersSendTwoThousandTexts(t *testing.T) {
	n := sim.New(t, sim.Config{Seed: *sim.FirstSeed, Cells: 2, Devices: 200})
	n.NewCamp(n.Devices...).Isolate()
	n.Run(second)
	for range 2000 {
		from := n.IntN(200)
		to := (from + 1 + n.IntN(199)) % 200
		if from != 0 && n.OneIn(4) {
			to = 0
		}
		n.Devices[from].Send(n.Devices[to], 200)
	}
	n.AwaitReceived(5*second, n.Messages...)
}
