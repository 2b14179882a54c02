package endpoint_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// writeWithFile sends a text with a file of 20 kB.
func (w *crew) writeWithFile(from, to *sim.Device, text string, life time.Duration) (sent report.Outgoing) {
	w.On(from, func() {
		sealed, draft := from.Endpoint.Attachments().Shelf().Seal(make([]byte, 20_000))
		defer draft.Close()
		file := report.File{Attachment: label.Attachment{Name: "map", Secret: sealed.Secret}, Sum: sealed.Sum}
		from.Endpoint.SendWith(to.Address(), []byte(text), report.Terms{Attachments: []report.File{file}, ExpiresIn: life}, func(out report.Outgoing, err error) {
			w.Must(err)
			sent = out
		})
	})
	w.Await("the send", minute, func() bool { return sent.Pos != 0 })
	return sent
}

func (w *crew) decline(d *sim.Device, text string) {
	in := w.awaitPost(text, d)
	w.On(d, func() {
		w.Must(d.Endpoint.Attachments().Decline(in.Pos, 0))
		d.Endpoint.Sync(func() {})
	})
	w.Run(sim.Soon)
}

func holdsText(d *sim.Device, conversation, text string) bool {
	for _, m := range d.Endpoint.Index().Messages(conversation, 0, math.MaxInt) {
		if string(m.Body) == text {
			return true
		}
	}
	return false
}

func TestADeliveredTextStaysSoWhenItIsErasedAndHerOtherPhoneIsReplaced(t *testing.T) {
	for _, how := range []string{"revoked first", "replaced at once"} {
		t.Run(how, func(t *testing.T) {
			w := startCrew(t)
			w.known(w.a, w.outsider)
			w.a.Kill()
			terms := report.Terms{Key: "order"}
			sent := w.write(w.outsider, w.a, "leave", terms)
			w.awaitState(w.outsider, sent.Pos, report.Delivered)
			w.Run(sim.Soon)
			w.Must(w.deleteSent(w.outsider, sent.Pos))
			expectDelivered := func(when string) {
				w.Run(5 * minute)
				if again := w.write(w.outsider, w.a, "leave", terms); again.State != report.Delivered {
					t.Errorf("%s it is %v", when, again.State)
				}
			}
			expectDelivered("once it is erased")
			if how == "revoked first" {
				w.PublishCards(w.a.Revoke())
				w.write(w.outsider, w.a, "are you there?", report.Terms{})
				expectDelivered("once her phone is revoked")
			}
			phone := w.replace(w.a)
			w.write(w.outsider, w.a, "are you out?", report.Terms{})
			w.awaitPost("are you out?", phone)
			expectDelivered("once she has a new phone")
			if now, listed := w.outsider.Endpoint.Outgoing(sent.Pos); listed {
				t.Errorf("the outbox still has it: %+v", now)
			}
		})
	}
}

func TestAFileIsLostOnlyIfNoneOfHerDevicesHasItOrCanGetIt(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.a.SetFetchLimit(1000)
	expect := func(sent report.Outgoing, want report.AttachmentState) {
		t.Helper()
		w.Run(sim.Soon)
		if now, _ := w.outsider.Endpoint.Outgoing(sent.Pos); now.Attachments[0].State != want {
			t.Errorf("the file is %v, want %v", now.Attachments[0].State, want)
		}
	}
	laptop.Kill()
	fetched := w.writeWithFile(w.outsider, w.a, "fetched", 0)
	w.decline(w.a, "fetched")
	expect(fetched, report.Pending)
	laptop.Start()
	expect(fetched, report.Complete)

	laptop.SetFetchLimit(1000)
	unwanted := w.writeWithFile(w.outsider, w.a, "unwanted", 0)
	w.decline(w.a, "unwanted")
	w.decline(laptop, "unwanted")
	expect(unwanted, report.Lost)
}

func TestATimedTextGoesFromItsSenderThoughHerLaptopDeclinesItsFileAndHerPhoneIsOff(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	laptop.SetFetchLimit(1000)
	w.a.Kill()
	w.writeWithFile(w.outsider, w.a, "secret", minute)
	w.decline(laptop, "secret")
	w.Await("its sender to erase it", 2*minute, func() bool { return !holdsText(w.outsider, w.a.Address(), "secret") })
}

func TestAFileThatOneOfHerDevicesPutsOffKeepsNoTimedTextThere(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.a.SetFetchLimit(1000)
	w.writeWithFile(laptop, w.outsider, "hers", minute)
	w.writeWithFile(w.outsider, w.a, "his", minute)
	for _, want := range []bool{true, false} {
		w.Await("her phone to show both, and then neither", 2*minute, func() bool {
			return holdsText(w.a, w.outsider.Address(), "hers") == want && holdsText(w.a, w.outsider.Address(), "his") == want
		})
	}
}

func TestACopyThatIsMadeLateKeepsItsTimeOfWriting(t *testing.T) {
	w := startCrew(t)
	w.deliver(w.outsider, w.a, "hello")
	w.a.Kill()
	w.awaitState(w.outsider, w.write(w.outsider, w.a, "older", report.Terms{}).Pos, report.Saved)
	w.outsider.Kill()
	laptop := w.another(w.a)
	w.Must(w.setTimer(laptop, w.outsider.Address(), minute))
	w.outsider.Start()
	if life := w.lifeOf(laptop, "older"); life != 0 {
		t.Errorf("a timer that was set after the text was written gives it %v", life)
	}
}

func TestARestoredSenderGivesHerNewDeviceNoTextThatItsLostStoreCancelled(t *testing.T) {
	for _, byCommand := range []bool{true, false} {
		w := startCrew(t)
		w.ByCommand = byCommand
		w.deliver(w.outsider, w.a, "hello")
		cut := offline(w.Network, w.outsider)
		laptop := w.another(w.a)
		for range 40 { // so that the search for cancels takes several questions
			w.write(w.outsider, w.b, "earlier", report.Terms{})
		}
		regret := w.write(w.outsider, w.a, "regret", report.Terms{})
		w.Run(minute)
		backup := sim.BackUpAndRestart(w.outsider)
		w.Must(cancelAt(w.Network, w.outsider, regret.Pos))
		cut.Heal()
		w.Run(minute)
		w.outsider.Kill()
		w.write(laptop, w.outsider, "which road?", report.Terms{})
		w.Run(sim.Soon)
		w.outsider.Restore(backup)
		w.write(w.outsider, w.a, "the south road", report.Terms{})
		w.awaitPost("the south road", w.a, laptop)
		if now, _ := w.outsider.Endpoint.Outgoing(regret.Pos); now.State != report.Cancelled || holdsText(laptop, w.outsider.Address(), "regret") {
			t.Errorf("by command %v: it is %v, and her laptop has %q", byCommand, now.State, conversationAt(laptop, w.outsider.Address()))
		}
	}
}

func TestATextToNobodyCanBeCancelledAndIsNeverOnHerLaptop(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	cut := offline(w.Network, w.a)
	var typo report.Outgoing
	w.On(w.a, func() {
		w.a.Endpoint.SendWith("nobody", []byte("typo"), report.Terms{}, func(out report.Outgoing, _ error) { typo = out })
	})
	stranger := w.Devices[5]
	w.write(w.a, stranger, "first", report.Terms{})
	w.write(w.a, stranger, "second", report.Terms{})
	cut.Heal()
	w.expectConversation(laptop, stranger, "first", "second")
	w.Never("her laptop shows it", minute, func() bool { return holdsText(laptop, "nobody", "typo") })
	if err := cancelAt(w.Network, w.a, typo.Pos); err != nil || holdsText(laptop, "nobody", "typo") {
		t.Errorf("cancelling gives %v, and her laptop has %q", err, conversationAt(laptop, "nobody"))
	}
}

func TestHerLaptopGetsATextOnceSomebodyHasItsName(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.On(w.a, func() {
		w.a.Endpoint.SendWith("newcomer", []byte("welcome"), report.Terms{}, func(report.Outgoing, error) {})
	})
	w.Run(minute)
	w.a.Kill()
	w.a.Start()
	newcomer := w.NewDevice("newcomer", 1)
	newcomer.Unwatched = true
	w.PublishCards(newcomer.Card)
	w.Await("her laptop to show it", 20*minute, func() bool { return holdsText(laptop, "newcomer", "welcome") })
}

func TestHerLaptopShowsAPostUnlessAllOfItIsCancelled(t *testing.T) {
	w := startCrew(t)
	laptop := w.another(w.manager)
	w.awaitList(w.manager, laptop)
	cut := offline(w.Network, w.manager)
	partly, wholly := w.write(w.manager, nil, "partly", report.Terms{}), w.write(w.manager, nil, "wholly", report.Terms{})
	for _, pos := range []uint64{partly.Pos, partly.Pos + 1, wholly.Pos + 1, wholly.Pos, wholly.Pos + 2} {
		w.Must(cancelAt(w.Network, w.manager, pos))
	}
	cut.Heal()
	w.Run(minute)
	if got := conversationAt(laptop, w.id); len(got) != 1 || got[0] != "partly" {
		t.Errorf("her laptop has %q", got)
	}
}

func TestAnErasedTextThatHerLaptopHasIsNeverToldAsOnlySaved(t *testing.T) {
	w := startCrew(t)
	phone, laptop := w.spreadOut()
	w.eachRelaySpeaks(func(_ *sim.Relay, f wire.Frame) bool {
		_, isReceipt := f.(*wire.Receipts)
		return !isReceipt
	})
	phone.Kill()
	sent := w.write(w.outsider, phone, "text", report.Terms{})
	w.awaitPost("text", laptop)
	w.awaitState(w.outsider, sent.Pos, report.Delivered)
	var told []report.State
	w.outsider.Hear = func(e report.Event) {
		if e.Kind == report.Progressed && e.Outgoing.Pos == sent.Pos {
			told = append(told, e.Outgoing.State)
		}
	}
	w.On(w.outsider, func() { w.outsider.Endpoint.DeleteSent(sent.Pos, w.Must) })
	w.Run(sim.Soon)
	phone.Start()
	w.awaitPost("text", phone)
	if w.Run(minute); len(told) == 0 || slices.Contains(told, report.Saved) {
		t.Errorf("after delivered, its sender is told %v", told)
	}
}

func TestAnErasedTextForHerLastRevokedDeviceEndsWhenSheHasAnother(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.PublishCards(w.a.Revoke())
	w.a.Destroy()
	w.deliver(w.outsider, w.a, "this finds the revocation")
	laptop.Destroy()
	sent := w.write(w.outsider, w.a, "text", report.Terms{})
	w.awaitState(w.outsider, sent.Pos, report.Saved)
	w.On(w.outsider, func() { w.outsider.Endpoint.DeleteSent(sent.Pos, w.Must) })
	w.PublishCards(laptop.Revoke())
	w.Run(minute)
	next := w.replace(w.a)
	w.write(w.outsider, next, "are you back?", report.Terms{})
	w.awaitPost("are you back?", next)
	w.awaitState(w.outsider, sent.Pos, report.Abandoned)
}

func TestACopyForARevokedDeviceGivesHerNewLaptopNoSavedMail(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.b, w.outsider)
	w.b.Kill()
	laptop.Destroy()
	w.PublishCards(laptop.Revoke())
	sent := w.write(w.outsider, w.b, "old", report.Terms{})
	w.awaitState(w.outsider, sent.Pos, report.Saved)
	w.Run(minute)
	w.outsider.Kill()
	own := w.another(w.outsider)
	w.outsider.Start()
	w.Run(minute)
	w.write(w.outsider, w.b, "new", report.Terms{})
	w.expectConversation(own, w.b, "new")
}

// A text that was saved can be queued again, since its recipient's devices have changed. It is then checked again.
func TestATextThatIsQueuedAgainDoesNotGoToItsSendersNewLaptop(t *testing.T) {
	changes := map[string]func(w *crew){
		"her phone is replaced": func(w *crew) {
			next := w.b.Replace()
			next.Kill()
			w.PublishCards(next.Card)
		},
		"she gets a laptop": func(w *crew) { w.another(w.b).Kill() },
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.b.Kill()
			sent := w.write(w.outsider, w.b, "old", report.Terms{})
			w.awaitState(w.outsider, sent.Pos, report.Saved)
			sim.Tally(w.Network, func(from, _ *world.Node, f wire.Frame) int {
				if up, is := f.(*wire.Upload); is && from == w.outsider.Node && strings.HasPrefix(up.Letter.To, w.b.Address()) {
					up.Letter.Seal = nil // so that it is not saved a second time
				}
				return 0
			})
			change(w)
			w.write(w.outsider, w.b, "unsaved", report.Terms{})
			w.awaitState(w.outsider, sent.Pos, report.Queued)
			w.outsider.Kill()
			own := w.another(w.outsider)
			w.outsider.Start()
			w.Run(minute)
			w.write(w.outsider, w.b, "new", report.Terms{})
			w.expectConversation(own, w.b, "unsaved", "new")
		})
	}
}
