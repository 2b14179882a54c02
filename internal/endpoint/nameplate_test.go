package endpoint_test

import (
	"bytes"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func (w *crew) plate(d *sim.Device, text string) nameplate.Plate {
	return nameplate.Sign(sim.NetworkName, w.Enroller, d.Identity.Name, text, w.Time().Truncate(second))
}

func (w *crew) name(d *sim.Device, text string) {
	plate := w.plate(d, text)
	draft, err := (&nameplate.Contents{Plate: plate}).Record(d.Card, [32]byte(plate.Sig[:]))
	w.Must(err)
	w.PublishCards(card.Reissue(sim.NetworkName, w.Enroller, draft, 0))
	w.Run(sim.Soon)
}

func TestADesksDisplayNameTravelsSealedAndOnceToEachPhone(t *testing.T) {
	w := startCrew(t)
	const first, married = "Amina Yusuf", "أمينة حداد"
	inClear := sim.Tally(w.Network, func(_, _ *world.Node, f wire.Frame) int { return bytes.Count(wire.Append(nil, f), []byte(first)) })
	records := sim.Tally(w.Network, func(_, to *world.Node, f wire.Frame) int {
		if cards, is := f.(*wire.Cards); is && to == w.a.Node && len(cards.Cards[0]) > 300 {
			return 1
		}
		return 0
	})
	expect := func(text, want string) {
		t.Helper()
		w.post(w.a, text)
		atB, atC := w.awaitPost(text, w.b), w.awaitPost(text, w.c)
		if atB.DeskName != want || (want != "" && atB.DisplayName != want) || atB.ID != atC.ID {
			t.Errorf("%q came as %+v, and elsewhere under the id %s", text, atB, atC.ID)
		}
	}
	expect("only a colleague has named her", "")
	w.name(w.a, first)
	expect("named", first)

	w.a.Kill()
	w.name(w.a, married)
	w.a.Start()
	w.Run(sim.Soon)
	expect("renamed while off", married)

	*records = 0
	backup := sim.BackUpAndRestart(w.outsider)
	sim.BackUpAndRestart(w.a)
	w.b.Destroy()
	w.b = w.replace(w.b)
	w.post(w.a, "this finds the new phone")
	w.awaitPost("this finds the new phone", w.b)
	expect("at a new phone", married)
	if contact, _ := w.outsider.Endpoint.Contact(w.a.Identity.Name); contact.DeskName != "" || *inClear > 0 || *records > 0 {
		t.Errorf("a stranger has %q, relays saw it %d times, and sent it again %d times", contact.DeskName, *inClear, *records)
	}

	// A phone that has forgotten the name shows that it is not in every message.
	w.inject(w.a, w.outsider, []byte("one"), label.ExpiresIn(time.Hour))
	w.outsider.Restore(backup)
	w.inject(w.a, w.outsider, []byte("two"), label.ExpiresIn(time.Hour))
	if in := w.awaitPost("two", w.outsider); in.DeskName != "" {
		t.Error("the name was sent again")
	}

	w.disownAndAdopt()
	expect("its enroller is disowned", "")
	w.name(w.a, first)
	expect("the next desk has signed it", first)
}

func TestNobodyButTheDeskGivesADesksDisplayName(t *testing.T) {
	w := startCrew(t)
	older := w.plate(w.a, "Former director")
	w.Run(sim.Soon)
	w.name(w.a, "Driver")
	w.post(w.a, "hello")
	edited := w.plate(w.a, "Driver")
	edited.Text = "Director"
	ownKey := nameplate.Sign(sim.NetworkName, w.a.Identity.Key, w.a.Identity.Name, "Director", w.Time())
	for i, plate := range []nameplate.Plate{older, edited, ownKey, w.plate(w.manager, "Director")} {
		w.inject(w.a, w.b, []byte("Stand down"), label.Field{Kind: label.Nameplate, Value: wire.Marshal(nil, &plate)})
		if contact, _ := w.b.Endpoint.Contact(w.a.Identity.Name); contact.DeskName != "Driver" {
			t.Errorf("plate %d made her %q", i, contact.DeskName)
		}
	}
}

func TestHerLaptopLearnsTheNameOfSomeoneToWhomHerPhoneWrites(t *testing.T) {
	w := startCrew(t)
	w.name(w.outsider, "Ali Hassan")
	w.deliver(w.outsider, w.a, "this gives her phone his name")
	laptop := w.another(w.a)
	w.Run(minute)
	w.deliver(w.a, w.outsider, "hello")
	w.Await("her laptop to have his name", sim.Soon, func() bool { return laptop.Endpoint.Conversation(w.outsider.Address()).DeskName == "Ali Hassan" })
}

func TestACancelledTextDoesNotTakeTheDesksNameWithIt(t *testing.T) {
	w := startCrew(t)
	w.name(w.a, "Amina Yusuf")
	cut := w.Confine(w.a)
	w.Run(minute)
	first := w.write(w.a, w.outsider, "never mind", report.Terms{})
	w.On(w.a, func() { w.a.Endpoint.Cancel(first.Pos, func(_ report.Outgoing, err error) { w.Must(err) }) })
	cut.Heal()
	w.write(w.a, w.outsider, "hello", report.Terms{})
	if in := w.awaitPost("hello", w.outsider); in.DeskName != "Amina Yusuf" {
		t.Errorf("it comes from %q", in.DeskName)
	}
}

func TestTheTextThatFindsHisNewPhoneShowsTheDesksName(t *testing.T) {
	w := startCrew(t)
	w.name(w.a, "Amina Yusuf")
	w.deliver(w.a, w.outsider, "hello")
	w.outsider.Destroy()
	next := w.replace(w.outsider)
	w.deliver(w.a, next, "are you back?")
	w.Run(sim.Soon)
	if in := w.awaitPost("are you back?", next); in.DeskName != "Amina Yusuf" {
		t.Errorf("it comes from %q", in.DeskName)
	}
}
