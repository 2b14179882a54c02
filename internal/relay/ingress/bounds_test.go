package ingress_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/ingress"
	"tideline.example/driftwood/internal/testkit/sim"
)

func heard[F wire.Frame](th sim.Thief) (frames []F) {
	for _, frame := range th.Heard {
		if f, ok := frame.(F); ok {
			frames = append(frames, f)
		}
	}
	return frames
}

func lookUpNobody(th sim.Thief, names int) {
	for i := range names {
		th.Link.Send(&wire.Lookup{Name: fmt.Sprint("nobody", i)})
	}
	th.Say()
}

func TestPastTheBoundOnAwaitedNamesTheLongestListLosesItsLink(t *testing.T) {
	ingress.LimitAwaited(t, 100)
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	greedy, modest := sim.Steal(n, from), sim.Steal(n, to)
	lookUpNobody(greedy, 60)
	lookUpNobody(modest, 40)
	if greedy.Dropped || modest.Dropped {
		t.Fatal("a link was closed within the bound")
	}
	modest.Say(&wire.Lookup{Name: "newcomer"})
	modest.Heard = nil
	n.PublishCards(n.NewDevice("newcomer", 1).Card)
	n.Run(sim.Soon)
	if told := len(heard[*wire.Cards](modest)); told == 0 || modest.Dropped || !greedy.Dropped {
		t.Errorf("the shorter list was told of %d cards; its link closed: %v, and the longer one's: %v", told, modest.Dropped, greedy.Dropped)
	}
}

func TestEachSessionThatAwaitsANameIsToldWhoeverElseHasLeft(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	phones := []sim.Thief{sim.Steal(n, from), sim.Steal(n, to), sim.Steal(n, sim.Bystander(n)), sim.Steal(n, sim.Bystander(n))}
	for _, phone := range phones {
		phone.Say(&wire.Lookup{Name: "newcomer"}, &wire.Lookup{Name: "nobody"}, &wire.Lookup{Name: "newcomer"})
	}
	phones[0].Link.Close()
	n.Run(sim.Soon)
	phones[3].Link.Close() // which has taken the first one's place
	n.Run(sim.Soon)
	phones[1].Heard, phones[2].Heard = nil, nil
	n.PublishCards(n.NewDevice("newcomer", 1).Card)
	n.Run(sim.Soon)
	for _, phone := range phones[1:3] {
		if told := len(heard[*wire.Cards](phone)); told != 1 {
			t.Errorf("a phone was told %d times", told)
		}
	}
}

// A phone that has gone back counts a silent owner as away, and then takes a repeat.
func TestARelayWithNoRoomForASurveyStillReplies(t *testing.T) {
	for _, surveys := range []int{1, 0} {
		ingress.LimitSurveys(t, surveys)
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		messages := sim.SendSome(from, to, 2, 100)
		sim.AwaitDelivered(n, messages[1])
		first, last := messages[0].Letters[0].Ref.ID, messages[1].Letters[0].Ref.ID
		phone := sim.Steal(n, to)
		phone.Say(&wire.Ask{From: from.Card.Name, To: to.Card.Name, IDs: []wire.ID{first}, Lost: wire.Leap{First: 1, Last: wire.MaxSerial}})
		n.Run(2 * time.Second)
		var shown []wire.ID
		for _, reply := range heard[*wire.Reply](phone) {
			for _, k := range reply.Answers {
				shown = append(shown, k.Answer.Ref.ID)
			}
		}
		if want := []wire.ID{first, last}[:1+surveys]; !slices.Equal(shown, want) {
			t.Errorf("with room for %d surveys the phone was shown the acks of %x, and not %x", surveys, shown, want)
		}
	}
}
func TestMain(m *testing.M) { sim.Main(m) }
