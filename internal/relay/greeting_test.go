package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// These tests speak for a phone themselves, and so see exactly what one owner says.

func TestAGreetingIsAnsweredBeforeAnyMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	phone := sim.Steal(n, to)
	n.AwaitSaved(sim.Soon, from.Send(to, 100))
	empty, used := wire.Leap{First: 1, Last: 1000}, wire.Leap{First: 1001, Last: wire.MaxSerial}
	phone.Heard = nil
	phone.Say(&wire.Hello{Greeting: &wire.Greeting{Serial: wire.MaxSerial, Leaps: []wire.Leap{empty, used}}}, &wire.Prefer{RetryTimeout: second})
	shown, isFirst := phone.Heard[0].(*wire.Shown)
	if !isFirst || len(heard[*wire.Deliver](phone)) != 1 {
		t.Fatalf("the phone heard %v", phone.Heard)
	}
	if len(shown.Answers) != 1 || !used.Has(shown.Answers[0].Serial) || !slices.Equal(shown.Cleared, []wire.Leap{empty}) || shown.Replaces {
		t.Errorf("it was shown %+v", shown)
	}

	newest := shown.Answers[0].Serial
	for serial, want := range map[wire.Serial]int{newest - 1: 1, newest: 0} {
		phone.Heard = nil
		phone.Say(&wire.Hello{Greeting: &wire.Greeting{Serial: serial}})
		if got := heard[*wire.Shown](phone); len(got) != 1 || len(got[0].Answers) != want {
			t.Errorf("%d below its newest answer, it was shown %+v", newest-serial, got)
		}
	}
}

func TestAnAnswerThatComesLateToAClearedLeapIsShown(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	phone := sim.Steal(n, to)
	lost := phone.Ack(from.Card.Name, wire.Ref{ID: wire.ID{1}})
	serial := lost.Answer.Serial
	phone.Say(&wire.Hello{Greeting: &wire.Greeting{Serial: wire.MaxSerial, Leaps: []wire.Leap{{First: serial, Last: serial}}}})
	other := sim.DialAs(n, to.Key, to.Home()[1])
	other.Say(&wire.Hello{Card: to.Card.Bytes()}, lost)
	shown := heard[*wire.Shown](phone)
	if len(shown) != 2 || len(shown[0].Cleared) != 1 || !slices.Equal(shown[1].Answers, []wire.Answer{lost.Answer}) {
		t.Errorf("the phone was shown %+v", shown)
	}
}

// A phone forgets a leap that all its owners have cleared, and could then never learn that it went back.
func TestNewOwnersClearNoLeapUntilTheyHaveTheirAnswers(t *testing.T) {
	for name, change := range map[string]func(*sim.Network, *sim.Device){
		"a replacement":   func(n *sim.Network, d *sim.Device) { n.Burn(d.Home()[0]) },
		"a replaced cell": func(n *sim.Network, d *sim.Device) { n.ReplaceCell(d.Home()[0].Cell) },
		"a retired cell":  func(n *sim.Network, d *sim.Device) { n.RetireCell(d.Home()[0].Cell) },
		"an added cell":   func(n *sim.Network, d *sim.Device) { sim.AddHomeFor(n, d) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			sim.AwaitDelivered(n, from.Send(to, 100))
			to.Kill()
			old := to.Home()
			for _, r := range old {
				withhold[*wire.AnswersPage](r, nil)
			}
			n.Run(sim.Soon)
			change(n, to)
			n.Publish()
			n.Run(sim.Soon)
			empty, used := wire.Leap{First: 1, Last: 1000}, wire.Leap{First: 1001, Last: wire.MaxSerial}
			greet := func() *wire.Shown {
				phone := sim.DialAs(n, to.Key, to.Home()[0])
				phone.Say(&wire.Hello{Card: to.Card.Bytes(), Greeting: &wire.Greeting{Serial: wire.MaxSerial, Leaps: []wire.Leap{empty, used}}})
				at := slices.IndexFunc(phone.Heard, func(f wire.Frame) bool { _, ok := f.(*wire.Shown); return ok })
				return phone.Heard[at].(*wire.Shown)
			}
			if shown := greet(); len(shown.Cleared) > 0 {
				t.Errorf("an owner without the answers cleared %v", shown.Cleared)
			}

			for _, r := range old {
				r.Layer = nil
				r.Kill()
				r.Start()
			}
			n.Run(minute)
			if shown := greet(); len(shown.Answers) != 1 || !slices.Equal(shown.Cleared, []wire.Leap{empty}) {
				t.Errorf("once it had them it showed %+v", shown)
			}
		})
	}
}

// A phone can have a roster before its new owner does. The owner then answers its greeting while it takes that roster.
func TestAGreetingThatWaitedForARosterIsAnsweredUnderThatRoster(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Kill()
	for _, r := range to.Home() {
		withhold[*wire.AnswersPage](r, nil)
	}
	n.Run(sim.Soon)
	n.RetireCell(to.Home()[0].Cell)
	phone := sim.Thief{Rogue: sim.DialAs(n, to.Key, to.Home()[0])}
	used := wire.Leap{First: 1001, Last: wire.MaxSerial}
	phone.Say(&wire.Hello{Card: to.Card.Bytes(), Greeting: &wire.Greeting{Serial: wire.MaxSerial, Leaps: []wire.Leap{used}}})
	n.Publish()
	n.Run(sim.Soon)
	if cleared := heard[*wire.Shown](phone)[0].Cleared; len(cleared) > 0 {
		t.Errorf("an owner without the answers cleared %v", cleared)
	}
}

func TestAnOwnerShowsAPhoneItsAnswerOnlyFromDisk(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	phone := sim.Steal(n, to)
	for _, r := range to.Home() {
		r.Disk.Latency = 10 * second
	}
	phone.Link.Send(phone.Ack(from.Card.Name, wire.Ref{ID: wire.ID{1}}))
	phone.Link.Send(&wire.Ask{From: from.Card.Name, To: to.Card.Name, IDs: []wire.ID{{1}}})
	isShown := func() bool {
		return slices.ContainsFunc(heard[*wire.Reply](phone), func(f *wire.Reply) bool { return len(f.Answers) > 0 })
	}
	n.Never("the answer was shown before it was stored", second, isShown)
	n.Await("the answer to be shown", minute, isShown)
}

func TestAnOwnerListsTheFirstEightEarlierLettersThatThePhoneIsNotDoneWith(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sender, phone := sim.Steal(n, from), sim.Steal(n, to)
	var refs []wire.Ref
	for range 12 {
		f := sender.Write(to, wire.Ref{}, nil)
		sender.Say(f)
		refs = append(refs, refOf(f))
	}
	ack := phone.Ack(from.Card.Name, refs[0])
	phone.Say(ack)
	for before, want := range map[int][]wire.Ref{11: refs[2:10], 4: refs[2:4]} {
		phone.Heard = nil
		phone.Say(&wire.Ask{From: from.Card.Name, To: to.Card.Name, IDs: []wire.ID{refs[0].ID}, Before: refs[before].Date, Done: []wire.ID{refs[1].ID}})
		reply := heard[*wire.Reply](phone)[0]
		if !slices.Equal(reply.Earlier, want) || !slices.Equal(reply.Answers, []wire.KeptAnswer{{Answer: ack.Answer, Counts: true}}) {
			t.Errorf("before letter %d the reply was %+v", before, reply)
		}
	}
}

func TestADeviceLearnsNothingOfOtherNamesMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	m := from.Send(to, 100)
	sim.AwaitDelivered(n, m)
	l, spy := m.Letters[0], sim.Steal(n, sim.Bystander(n, from, to))
	refs := []wire.Ref{l.Ref}
	spy.Say(&wire.Ask{From: l.Sent.From, To: l.Sent.To, IDs: []wire.ID{l.Ref.ID}}, &wire.Offer{Route: l.Sent.Route, Refs: refs},
		&wire.Want{From: l.Sent.From, To: l.Sent.To, Refs: refs})
	if told := len(heard[*wire.Reply](spy)) + len(heard[*wire.Delivered](spy)) + len(heard[*wire.Shown](spy)); told > 0 {
		t.Errorf("it heard %v", spy.Heard)
	}
}

// A phone that is told of no ack takes the message again.
func TestANewOwnerRepliesToNoQuestionWhileItsAnswersAreOnTheirWay(t *testing.T) {
	const lag = 3 * time.Second
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	m := from.Send(to, 100)
	sim.AwaitDelivered(n, m)
	to.Kill()
	for _, r := range to.Home() {
		sim.Meddle(r, func(l host.Link, f wire.Frame) {
			if _, isPage := f.(*wire.AnswersPage); isPage {
				n.After(lag, func() { r.Do(func() { l.Send(f) }) })
			} else {
				l.Send(f)
			}
		})
	}
	n.Run(sim.Soon)
	n.RetireCell(to.Home()[0].Cell)
	n.Publish()
	n.Run(time.Second)
	phone := sim.DialAs(n, to.Key, to.Home()[0])
	phone.Say(&wire.Hello{Card: to.Card.Bytes()})
	replies := 0
	for range 30 {
		phone.Say(&wire.Ask{From: from.Card.Name, To: to.Card.Name, IDs: []wire.ID{m.Letters[0].Ref.ID}})
	}
	for _, f := range phone.Heard {
		if reply, ok := f.(*wire.Reply); ok {
			replies++
			if len(reply.Answers) != 1 {
				t.Fatalf("reply %d has %d answers", replies, len(reply.Answers))
			}
		}
	}
	if replies == 0 {
		t.Error("no question got a reply")
	}
}
