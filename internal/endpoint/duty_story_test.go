package endpoint_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (w *watch) expectTaker(name string) {
	w.T.Helper()
	w.Run(sim.Soon)
	for _, d := range append(w.seats(), w.a) {
		if c := callAt(d); c.By != name {
			w.T.Errorf("%s shows %q as the taker, and not %s", d, c.By, name)
		}
	}
}

func TestAllDevicesNameOneOfTwoTakersWhoseWordsCross(t *testing.T) {
	w := startWatch(t)
	w.press(w.a, "")
	w.Await("a ring", sim.Soon, ring(w.first...))
	for _, seat := range w.first[:2] {
		seat.Do(func() {
			_, err := seat.Endpoint.Duty().Answer(callAt(seat).ID, false, "")
			w.Must(err)
		})
	}
	w.expectTaker("security")
	w.Must(w.answer(w.first[2], callAt(w.first[2]).ID, false))
	w.expectTaker("security--3")
}

func TestADeskThatWasOffShowsWhenSheCalledAndAllThatSheSaid(t *testing.T) {
	w := startWatch(t)
	w.first[0].Kill()
	began := w.Time()
	w.press(w.a, "two injured")
	w.Run(minute)
	w.press(w.a, "at km 12")
	w.Run(20 * minute)
	w.first[0].Start()
	for _, seat := range []*sim.Device{w.first[0], w.another(w.first[0])} {
		w.Await("both texts", 6*minute, func() bool { return callAt(seat).Text == "two injured\nat km 12" })
		if c := callAt(seat); c.Since.Sub(began).Abs() > 2*second {
			t.Errorf("she called at %v, and %s shows %v", began, seat, c.Since)
		}
	}

	for _, letter := range "abc" {
		w.press(w.a, strings.Repeat(string(letter), duty.MaxText/2))
	}
	w.Run(6 * minute)
	if text := callAt(w.first[0]).Text; !strings.HasPrefix(text, "two injured\n") || !strings.HasSuffix(text, strings.Repeat("c", duty.MaxText/2)) || text != callAt(w.a).Text {
		t.Errorf("a long text has become %q", text)
	}
}

func TestANewCallDoesNotShowTheWordsOfOneThatWasClosed(t *testing.T) {
	w := startWatch(t)
	w.takenCall("flat tyre")
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, w.a)
	w.Run(time.Hour)
	w.press(w.a, "shots fired")
	w.Await("a ring", sim.Soon, ring(w.first...))
	if c := callAt(w.first[1]); c.Text != "shots fired" || w.Time().Sub(c.Since) > minute {
		t.Errorf("the desk has %+v", c)
	}
}

func TestACallKeepsItsCallersAddressWhileHerCardIsVoid(t *testing.T) {
	w := startWatch(t)
	laptop := w.another(w.a)
	w.GiveDuty(laptop, "security", "hq")
	w.Run(minute)
	w.press(laptop, "")
	w.Await("a ring", sim.Soon, ring(w.first...))
	laptop.Destroy()
	w.dropEnroller(false, w.seats()...)
	if troubles := w.first[0].Endpoint.Duty().Troubles(); callAt(w.first[0]).From != w.a.Address() || troubles[0].From != w.a.Address() {
		t.Errorf("the desk has %+v", callAt(w.first[0]))
	}
}

func TestACallBearsHerNameThoughHerLaptopHasWrittenToHerPhone(t *testing.T) {
	w := startWatch(t)
	w.name(w.a, "Amina Yusuf")
	laptop := w.another(w.a)
	w.name(laptop, "Amina Yusuf")
	w.inject(laptop, w.a, []byte("a note to herself"), label.ExpiresIn(time.Hour))
	w.Run(sim.Soon)
	w.press(w.a, "")
	w.Await("a ring", sim.Soon, ring(w.first...))
	if c := callAt(w.first[0]); c.DeskName != "Amina Yusuf" {
		t.Errorf("the desk has %+v", c)
	}
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a, laptop)
}

func TestATakeByASeatThatIsRevokedDaysLaterIsUndone(t *testing.T) {
	w := startWatch(t)
	w.takenCall("missing since dawn")
	w.Skip(3 * 24 * time.Hour)
	w.Run(minute)
	w.revoke(w.first[0])
	w.Await("the others to ring", 2*minute, ring(w.first[1:]...))
}

func TestADutyAddressDoesNotBearTheNameOfItsFirstDispatcher(t *testing.T) {
	w := startWatch(t)
	w.name(w.first[0], "Omar")
	w.name(w.first[1], "Layla")
	for i, name := range []string{"Omar", "Layla", ""} {
		text := "from " + w.first[i].Name
		w.inject(w.first[i], w.a, []byte(text), label.ExpiresIn(time.Hour))
		if in := w.awaitPost(text, w.a); in.DeskName != name || in.DisplayName != name {
			t.Errorf("%q came as %+v", text, in)
		}
	}
	if c := w.a.Endpoint.Conversation("security"); c.DeskName != "" || c.DisplayName != "" {
		t.Errorf("the conversation is called %q", c.DisplayName)
	}
}

func TestACallThatComesBeforeSheHasReadTheLastOnesCloseHasNeitherItsWordsNorItsPlace(t *testing.T) {
	w := startWatch(t)
	w.pressAt(w.a, "flat tyre, no hurry", hideout)
	w.awaitCall(report.HelpDelivered, sim.Soon, w.a)
	w.a.Kill()
	w.Must(w.answer(w.first[0], callAt(w.first[0]).ID, true))
	w.Run(20 * minute)
	w.a.Start()
	w.a.Do(func() {
		_, err := w.a.Endpoint.Duty().Call("", nil)
		w.Must(err)
	})
	w.Never("the old words or place", 11*minute, func() bool {
		isOld := func(c report.HelpCall) bool {
			return c.State != report.HelpClosed && (c.Text != "" || c.Location != nil)
		}
		return isOld(callAt(w.a)) || isOld(callAt(w.first[1]))
	})
	if !ring(w.first...)() {
		t.Errorf("the desk has %+v", callAt(w.first[0]))
	}
}

func TestATakeDoesNotStandAgainWhenTheCloseThatEndedItProvesAThiefs(t *testing.T) {
	w := startWatch(t)
	w.takenCall("two injured")
	w.Must(w.answer(w.first[1], callAt(w.first[1]).ID, true))
	w.awaitCall(report.HelpClosed, sim.Soon, append(w.seats(), w.a)...)
	w.revoke(w.first[1])
	w.Await("a ring", minute, ring(w.first[0], w.first[2]))
	w.awaitCall(report.HelpDelivered, 6*minute, w.a)
	w.Never("silence", 11*minute, func() bool { return !ring(w.first[0], w.first[2])() })
}

func TestACallIsNotSavedWhileTheRelaysOfOneDeskLackIt(t *testing.T) {
	w := startWatch(t)
	for _, seat := range w.seats() {
		seat.Kill()
	}
	lacking := w.Cell(w.Bundle.Roster.Cells[w.Bundle.Roster.Home("security--3")].Name)
	for _, r := range lacking {
		r.Kill()
	}
	w.press(w.a, "")
	w.Never("a call that is saved", 2*minute, func() bool { return callAt(w.a).State != report.HelpNotSent })
	for _, r := range lacking {
		r.Start()
	}
	w.awaitCall(report.HelpSaved, 5*minute, w.a)
}
