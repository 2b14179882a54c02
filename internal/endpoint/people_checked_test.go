package endpoint_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// writeAndVanish is a short command on a device that is lost the moment that its wait for saved is over.
func (w *crew) writeAndVanish(from, to *sim.Device, text string) {
	from.Hear = func(e report.Event) {
		if e.Kind == report.Progressed && e.Outgoing.NoDevice {
			w.Failf("%s is said to have no device", e.Outgoing.To)
		}
		if e.Kind == report.Progressed && !e.Outgoing.Automatic && e.Outgoing.HasCome(report.Saved) {
			w.After(0, from.Destroy)
		}
	}
	w.On(from, func() { from.Endpoint.Send(to.Address(), []byte(text), "", func(report.Outgoing, error) {}) })
	w.Await("it to be saved", minute, func() bool { return from.Destroyed })
}

// spreadOut returns a phone and its laptop, which are in two cells other than the outsider's. The outsider knows only the phone.
func (w *crew) spreadOut() (phone, laptop *sim.Device) {
	phone = w.phoneToSpreadOut()
	return phone, w.another(phone)
}

// phoneToSpreadOut is that before she has the laptop.
func (w *crew) phoneToSpreadOut() *sim.Device {
	placed := w.Bundle.Roster.Home
	for _, phone := range []*sim.Device{w.a, w.b, w.c} {
		if homes := []int{placed(nameOf(phone)), placed(nameOf(phone) + "--2"), placed(nameOf(w.outsider))}; len(slices.Compact(slices.Sorted(slices.Values(homes)))) == 3 {
			w.deliver(w.outsider, phone, "hello")
			w.Run(minute)
			return phone
		}
	}
	w.T.Fatal("nobody's devices are spread out")
	return nil
}

// eachRelaySpeaks has every relay pass its frames through a filter.
func (w *crew) eachRelaySpeaks(change func(*sim.Relay, wire.Frame) (send bool)) {
	for _, r := range w.Seated() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if change(r, f) {
				l.Send(f)
			}
		}
		w.Run(5 * second)
	}
	w.Run(minute)
}

func TestSavedMailReachesADeviceThatItsLostSenderHadNotHeardOf(t *testing.T) {
	for name, before := range map[string]func(w *crew, phone *sim.Device){
		"her phone is on":            func(*crew, *sim.Device) {},
		"her phone is lost":          func(_ *crew, phone *sim.Device) { phone.Destroy() },
		"her phone is revoked":       func(w *crew, phone *sim.Device) { phone.Destroy(); w.PublishCards(phone.Revoke()) },
		"his own cell is down":       func(w *crew, _ *sim.Device) { w.PowerDown(w.outsider.Home()...) },
		"his own cell has one relay": func(w *crew, _ *sim.Device) { w.PowerDown(w.outsider.Home()[1:]...) },
		"the relays take no question": func(w *crew, _ *sim.Device) {
			w.eachRelaySpeaks(func(_ *sim.Relay, f wire.Frame) bool {
				if welcome, is := f.(*wire.Welcome); is {
					welcome.ShowsSlots = false
				}
				_, isAnswer := f.(*wire.Slots)
				return !isAnswer
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			phone, laptop := w.spreadOut()
			laptop.Kill()
			before(w, phone)
			w.Run(2 * minute)
			w.writeAndVanish(w.outsider, phone, "leave the valley")
			laptop.Start()
			w.awaitPost("leave the valley", laptop)
		})
	}
}

func TestOneLiarNeitherHidesHerLaptopNorHoldsUpSaved(t *testing.T) {
	for seat := range 3 {
		for _, mode := range []string{"drop", "withhold", "tamper"} {
			w := startCrew(t)
			phone, laptop := w.spreadOut()
			phone.Destroy()
			laptop.Kill()
			w.outsider.Home()[seat].Turn(mode)
			phone.Home()[seat].Turn(mode)
			w.Run(minute)
			w.writeAndVanish(w.outsider, phone, "leave the valley")
			laptop.Start()
			w.awaitPost("leave the valley", laptop)
		}
	}
}

func TestAWaitForSavedOutlastsOneDevicesAckWhileAnothersCellIsDown(t *testing.T) {
	w := startCrew(t)
	phone, laptop := w.spreadOut()
	phone.Kill() // or it would get its copy through another cell
	outage := w.PowerDown(phone.Home()...)
	began := w.Elapsed()
	sent := w.write(w.outsider, phone, "leave the valley", report.Terms{})
	w.awaitPost("leave the valley", laptop)
	if took := w.Elapsed() - began; took > 5*time.Second {
		t.Errorf("her laptop has it after %v", took)
	}
	w.awaitState(w.outsider, sent.Pos, report.Delivered)
	isOver := func() bool { now, _ := w.outsider.Endpoint.Outgoing(sent.Pos); return now.HasCome(report.Saved) }
	w.Never("the wait is over", minute, isOver)
	isTold := false
	w.outsider.Hear = func(e report.Event) {
		isTold = isTold || (e.Outgoing.Pos == sent.Pos && e.Outgoing.HasCome(report.Saved))
	}
	outage.Heal()
	for _, r := range phone.Home() {
		r.Start()
	}
	w.Await("the wait to end", 3*minute, func() bool { return isOver() && isTold })
}

func TestAWaitEndsThoughItsTextExpiresWhileItIsUnsaved(t *testing.T) {
	w := startCrew(t)
	phone, laptop := w.spreadOut()
	laptop.Kill()
	outage := w.PowerDown(laptop.Home()...)
	sent, isOver := w.write(w.outsider, phone, "soon gone", report.Terms{ExpiresIn: 3 * second}), false
	w.outsider.Hear = func(e report.Event) {
		isOver = isOver || (e.Kind == report.Progressed && e.Outgoing.Pos == sent.Pos && e.Outgoing.HasCome(report.Saved))
	}
	w.Never("the wait is over", 20*second, func() bool { return isOver })
	outage.Heal()
	for _, r := range laptop.Home() {
		r.Start()
	}
	w.Await("the wait to end", 3*minute, func() bool { return isOver })
}

func TestTheWordOfACellThatIsCutOffDoesNotHideHerNewLaptop(t *testing.T) {
	for name, restarts := range map[string]bool{"he runs": false, "he runs again": true} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			phone := []*sim.Device{w.a, w.b, w.c}[slices.IndexFunc([]*sim.Device{w.a, w.b, w.c}, func(d *sim.Device) bool {
				placed := w.Bundle.Roster.Home
				return placed(nameOf(d)) != placed(nameOf(w.outsider)) && placed(nameOf(d)+"--2") != placed(nameOf(w.outsider))
			})]
			w.deliver(w.outsider, phone, "hello")
			inside := append(sim.NodesOf(w.outsider.Home()), w.outsider.Node)
			cut := w.Block(func(from, to *world.Node) bool { return slices.Contains(inside, from) != slices.Contains(inside, to) })
			laptop := w.another(phone)
			w.write(w.outsider, phone, "leave the valley", report.Terms{})
			if w.Run(8 * second); restarts {
				w.outsider.Kill()
			}
			if cut.Heal(); restarts {
				w.Run(minute)
				w.outsider.Start()
			}
			w.awaitPost("leave the valley", laptop)
		})
	}
}

func TestAListAndATimerReachALaptopThatTheirSenderHadNotHeardOf(t *testing.T) {
	for name, isPhoneOn := range map[string]bool{"her phone takes them first": true, "her phone is off": false} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.manager.Kill()
			laptop := w.another(w.a)
			w.awaitList(w.a, laptop)
			if laptop.Kill(); !isPhoneOn {
				w.a.Kill()
			}
			w.manager.Start()
			w.Must(w.update(w.manager, team.Update{Remove: just(w.c)}))
			w.Must(w.setTimer(w.manager, w.a.Address(), time.Hour))
			w.Await("all to be saved", minute, func() bool { return w.manager.Status().Unsaved == 0 && !w.manager.Status().Checking })
			for _, d := range []*sim.Device{w.manager, w.a, w.b, w.c} {
				d.Destroy()
			}
			laptop.Start()
			w.Await("her laptop to have both", minute, func() bool {
				return !w.lists(laptop, w.c) && laptop.Endpoint.Conversation(w.manager.Address()).Timer == time.Hour
			})
		})
	}
}

func TestReceiptsAloneCheckATextBetweenPeopleWithOneDevice(t *testing.T) {
	w := startCrew(t)
	w.deliver(w.outsider, w.a, "first")
	w.a.Kill()
	w.Run(minute)
	questions := sim.Tally(w.Network, func(from, _ *world.Node, f wire.Frame) int {
		if _, is := f.(*wire.SlotsRequest); is && from == w.outsider.Node {
			return 1
		}
		return 0
	})
	w.awaitState(w.outsider, w.write(w.outsider, w.a, "second", report.Terms{}).Pos, report.Saved)
	if w.Run(5 * second); *questions > 0 {
		t.Errorf("it has taken %d questions", *questions)
	}
}

func TestMailThatWaitsFindsADeviceThatIsAddedLater(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	w.awaitState(w.outsider, w.write(w.outsider, w.a, "are you there?", report.Terms{}).Pos, report.Saved)
	w.outsider.Kill()
	w.Run(minute)
	laptop := w.another(w.a)
	w.outsider.Start()
	w.awaitPost("are you there?", laptop)
}

func TestAConnectedSenderGivesMailThatHasWaitedForHoursToHerNewDeviceAtOnce(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	w.write(w.outsider, w.a, "are you there?", report.Terms{})
	w.Run(3 * time.Hour)
	w.awaitPost("are you there?", w.another(w.a))
}

func TestMailForHerLastLaptopGoesToHerNextPhone(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.a.Destroy()
	w.PublishCards(w.a.Revoke())
	w.deliver(w.outsider, w.a, "only the laptop")
	w.Run(minute)
	laptop.Destroy()
	w.PublishCards(laptop.Revoke())
	w.Run(minute)
	sent := w.write(w.outsider, w.a, "for whichever comes", report.Terms{})
	w.Await("her to have no device", minute, func() bool { now, _ := w.outsider.Endpoint.Outgoing(sent.Pos); return now.NoDevice })
	restartDevice(w.outsider)
	w.Run(10 * minute)
	w.awaitPost("for whichever comes", w.another(w.a))
}

func TestADeviceFindsASilentSiblingWithinTheHour(t *testing.T) {
	w := startCrew(t)
	spy := w.AddDevice(w.a.Address())
	w.Await("its owner to be warned", 62*minute, func() bool {
		w.Run(minute)
		return slices.ContainsFunc(w.a.Status().Devices, func(d report.PersonsDevice) bool { return d.New && d.Name == spy.Identity.Name })
	})
}

func TestMailByStickFindsHerLaptop(t *testing.T) {
	v := newValley(t, sim.Config{})
	v.member.Unwatched = true
	laptop := v.AddDevice(v.town.Address())
	v.town.Destroy()
	v.PublishCards(v.town.Revoke())
	v.Run(second)
	laptop.Start()
	v.On(v.member, func() {
		v.member.Endpoint.Send(v.town.Address(), []byte("we need water"), "", func(report.Outgoing, error) {})
	})
	v.trips(v.member, 2, 0)
	if _, count := received(laptop, "we need water"); count != 1 {
		t.Errorf("after two trips her laptop has it %d times", count)
	}
}

func TestHerNextPhoneNamesAGapForMailThatOnlyHerLostLaptopWasSent(t *testing.T) {
	for name, isPhoneLostFirst := range map[string]bool{"only the laptop was sent it": true, "her phone took it": false} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			phone, laptop := w.spreadOut()
			laptop.Destroy()
			revoke := func(d *sim.Device) {
				record := *d.Revoke()
				terms := record.Terms()
				terms.Signed = w.Time()
				record.SetTerms(terms)
				w.PublishCards(card.Reissue(sim.NetworkName, w.Enroller, &record, record.Serial))
				d.Destroy()
				w.Run(minute)
			}
			if isPhoneLostFirst {
				revoke(phone)
			}
			w.writeAndVanish(w.outsider, phone, "the convoy leaves at five")
			if w.Run(minute); !isPhoneLostFirst {
				revoke(phone)
			}
			revoke(laptop)
			next := w.another(phone)
			if isTold := w.Within(3*minute, func() bool { return len(next.Gaps()) > 0 }); isTold != isPhoneLostFirst {
				t.Errorf("its gaps are %+v", next.Gaps())
			}
		})
	}
}

func TestATextThatIsErasedBeforeItsCheckReachesHerLaptop(t *testing.T) {
	w := startCrew(t)
	phone, laptop := w.spreadOut()
	sent := w.write(w.outsider, phone, "soon deleted", report.Terms{})
	w.Run(5 * time.Millisecond)
	w.Must(w.deleteSent(w.outsider, sent.Pos))
	w.awaitPost("soon deleted", phone)
	if !w.Within(minute, func() bool { _, count := received(laptop, "soon deleted"); return count == 1 }) {
		t.Error("her laptop lacks it")
	}
}

func TestHerLaptopNamesAGapForATextThatWasErasedWhileNoRelayWouldCheckIt(t *testing.T) {
	for name, c := range map[string]struct {
		isPhoneOn bool
		life      time.Duration
	}{"deleted on its way": {}, "deleted once delivered": {isPhoneOn: true}, "expired": {true, second}} {
		t.Run(name, func(t *testing.T) {
			w, isSilent := startCrew(t), false
			w.eachRelaySpeaks(func(_ *sim.Relay, f wire.Frame) bool { _, isAnswer := f.(*wire.Slots); return !isAnswer || !isSilent })
			phone, laptop := w.spreadOut()
			if isSilent = true; !c.isPhoneOn {
				phone.Kill()
			}
			sent := w.write(w.outsider, phone, "soon gone", report.Terms{ExpiresIn: c.life})
			w.outsider.Hear = func(e report.Event) {
				if e.Kind == report.Progressed && e.Outgoing.Pos == sent.Pos && e.Outgoing.State == report.Saved {
					t.Errorf("it is called saved: %+v", e.Outgoing)
				}
			}
			if w.Run(second / 2); c.life == 0 {
				w.Must(w.deleteSent(w.outsider, sent.Pos))
			}
			w.Run(5 * second)
			if texts := conversationAt(w.outsider, nameOf(phone)); slices.Contains(texts, "soon gone") {
				t.Errorf("he still has %q", texts)
			}
			restartDevice(w.outsider)
			isSilent = false
			w.Await("her laptop to name a gap", 3*minute, func() bool { return len(laptop.Gaps()) > 0 })
			w.deliver(w.outsider, laptop, "the next")
			if now, _ := w.outsider.Endpoint.Outgoing(sent.Pos); !c.isPhoneOn && now.State != report.Abandoned {
				t.Errorf("he is shown %+v", now)
			}
			if len(laptop.Gaps()) != 1 || len(phone.Gaps()) != 0 {
				t.Errorf("her laptop's gaps are %+v, and her phone's %+v", laptop.Gaps(), phone.Gaps())
			}
		})
	}
}

// The desk gives her laptop its pass only after wire.ApartWithin, since a cell has not shown its card.
func TestMailWithinACellThatIsCutOffReachesHerNewLaptop(t *testing.T) {
	for name, c := range map[string]struct{ reachesOthers, restarts bool }{
		"he is cut off too": {}, "he reaches the other cells": {reachesOthers: true}, "all of them restart": {restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			from, phone := w.manager, w.a
			if from.Home()[0] != phone.Home()[0] {
				t.Fatal("they are in two cells")
			}
			w.deliver(from, phone, "hello")
			inside := append(sim.NodesOf(from.Home()), from.Node, phone.Node)
			cut := w.Block(func(a, b *world.Node) bool {
				return slices.Contains(inside, a) != slices.Contains(inside, b) && !(c.reachesOthers && (a == from.Node || b == from.Node))
			})
			laptop := w.AddDevice(nameOf(phone))
			if w.Run(wire.ApartWithin); c.restarts {
				for _, r := range from.Home() {
					r.Kill()
					r.Start()
				}
			}
			laptop.Start()
			sent := w.write(from, phone, "leave the valley", report.Terms{})
			from.Hear = func(e report.Event) {
				if e.Kind == report.Progressed && e.Outgoing.Pos == sent.Pos && e.Outgoing.State == report.Saved && len(e.Outgoing.Copies) == 0 {
					w.Failf("it is called saved for her phone alone")
				}
			}
			if !c.reachesOthers {
				w.Await("his wait to end", minute, func() bool { now, _ := from.Endpoint.Outgoing(sent.Pos); return now.HasCome(report.Delivered) })
			}
			if w.Run(minute); c.restarts {
				restartDevice(from)
			}
			cut.Heal()
			w.Await("her laptop to have it", 3*minute, func() bool { _, count := received(laptop, "leave the valley"); return count == 1 })
		})
	}
}

func TestACellThatIsCutOffCallsNoMailSavedAndSaysWhy(t *testing.T) {
	w := startCrew(t)
	from, phone := w.manager, w.a
	w.deliver(from, phone, "hello")
	phone.Kill()
	home, relays := sim.NodesOf(from.Home()), sim.NodesOf(w.Relays)
	cut := w.Block(func(a, b *world.Node) bool {
		return slices.Contains(relays, a) && slices.Contains(relays, b) && slices.Contains(home, a) != slices.Contains(home, b)
	})
	w.Run(wire.ApartWithin)
	sent := w.write(from, phone, "leave the valley", report.Terms{})
	w.Await("him to be told, or another cell to answer", minute, func() bool {
		now, _ := from.Endpoint.Outgoing(sent.Pos)
		return strings.Contains(now.Reason, "cut off from the other cells")
	})
	cut.Heal()
	w.awaitState(from, sent.Pos, report.Saved)
}

func TestBesideOldRelaysHeIsToldWhichCellHoldsUpSaved(t *testing.T) {
	w := startCrew(t)
	w.eachRelaySpeaks(func(_ *sim.Relay, f wire.Frame) bool {
		if welcome, is := f.(*wire.Welcome); is {
			welcome.ShowsSlots = false
		}
		return true
	})
	phone := w.phoneToSpreadOut()
	w.another(w.outsider) // or these relays' receipts would check his mail, as no old one's do
	phone.Kill()
	unrelated := w.Cell(w.Bundle.Roster.Cells[w.Bundle.Roster.Home(nameOf(phone)+"--2")].Name)
	outage := w.PowerDown(unrelated...)
	w.Run(2 * minute)
	sent := w.write(w.outsider, phone, "leave the valley", report.Terms{})
	w.Run(minute)
	if now, _ := w.outsider.Endpoint.Outgoing(sent.Pos); now.State != report.Queued || !strings.Contains(now.Reason, "need cell "+unrelated[0].Cell) {
		t.Errorf("it is %s, because %q", now.State, now.Reason)
	}
	phone.Start()
	w.awaitState(w.outsider, sent.Pos, report.Delivered)
	if now, _ := w.outsider.Endpoint.Outgoing(sent.Pos); !now.Unsaved || !strings.Contains(now.Reason, "need cell "+unrelated[0].Cell) {
		t.Errorf("once her phone has it, it is %+v", now)
	}
	outage.Heal()
	for _, r := range unrelated {
		r.Start()
	}
	w.Await("it to be saved", 3*minute, func() bool { now, _ := w.outsider.Endpoint.Outgoing(sent.Pos); return now.HasCome(report.Saved) })
}

func TestASavedTextStaysSavedBehindAFileThatIsCheckedAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Kill()
	from.Layer = without[*wire.Chunks]()
	from.Kill()
	from.Start()
	from.SendFile(to, 100_000)
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	n.Confine(from)
	for range 2 {
		n.Run(second)
		from.Kill()
		from.Start()
	}
	if sent := from.Endpoint.Outbox(1, 2); sent[0].State != report.Queued || sent[1].State != report.Saved {
		t.Errorf("the file is %v, and the text %v", sent[0].State, sent[1].State)
	}
}
