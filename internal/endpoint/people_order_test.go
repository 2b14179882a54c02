package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestATextThatHerOtherDeviceHasOvertakenIsMarkedLate(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	cut := w.Confine(w.a)
	w.write(w.a, w.outsider, "take the north road", report.Terms{})
	w.Run(20 * second)
	w.write(laptop, w.outsider, "no, it is mined", report.Terms{})
	correction := w.awaitPost("no, it is mined", w.outsider)
	cut.Heal()
	order := w.awaitPost("take the north road", w.outsider)
	w.write(w.a, w.outsider, "so stay", report.Terms{})
	if next := w.awaitPost("so stay", w.outsider); !order.Late || correction.Late || next.Late || next.OrderUnknown {
		t.Errorf("they come as %+v, %+v and %+v", correction, order, next)
	}
}

func TestMailOfARevokedDeviceCountsInHerOrder(t *testing.T) {
	for _, isOrdersDevice := range []bool{true, false} {
		w := startCrew(t)
		laptop := w.known(w.a, w.outsider)
		w.outsider.Kill()
		w.awaitState(w.a, w.write(w.a, w.outsider, "order", report.Terms{}).Pos, report.Saved)
		w.Run(20 * second)
		w.awaitState(laptop, w.write(laptop, w.outsider, "correction", report.Terms{}).Pos, report.Saved)
		if isOrdersDevice {
			w.PublishCards(w.a.Revoke())
		} else {
			w.PublishCards(laptop.Revoke())
		}
		w.Run(minute)

		withheld := []string{nameOf(w.a), nameOf(laptop)}
		w.eachRelaySpeaks(func(_ *sim.Relay, f wire.Frame) bool {
			letter, is := f.(*wire.Deliver)
			return !is || !slices.Contains(withheld, letter.Letter.From)
		})
		w.outsider.Start()
		w.deliver(w.outsider, w.a, "this finds the revocation")
		w.Run(sim.Soon)
		letThrough := func(text string) report.Incoming {
			withheld = withheld[:len(withheld)-1]
			w.outsider.Kill()
			w.outsider.Start()
			return w.awaitPost(text, w.outsider)
		}
		letThrough("correction")
		if order := letThrough("order"); !order.Late {
			t.Errorf("with the order's device revoked: %v, it comes as %+v", isOrdersDevice, order)
		}
	}
}

func TestATextBehindOneThatNoRelayTimedIsOfUnknownOrder(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.Run(minute)
	cut := w.Confine(w.a)
	w.write(w.a, w.outsider, "order", report.Terms{})
	w.Run(20 * second)
	offline := w.Confine(laptop)
	laptop.CutPower()
	laptop.Start()
	w.write(laptop, w.outsider, "correction", report.Terms{})
	w.ByCommand = true
	laptop.Restore(laptop.Backup())
	offline.Heal()
	w.awaitPost("correction", w.outsider)
	cut.Heal()
	if order := w.awaitPost("order", w.outsider); !order.OrderUnknown {
		t.Errorf("it comes as %+v", order)
	}
}

func TestATextFromADeviceThatNobodyKnewOfIsMarkedBehindHerPhones(t *testing.T) {
	w := startCrew(t)
	w.deliver(w.a, w.outsider, "hello")
	laptop := w.AddDevice(nameOf(w.a))
	cut := w.Confine(laptop)
	laptop.Start()
	w.write(laptop, w.outsider, "order", report.Terms{})
	w.Run(20 * second)
	w.deliver(w.a, w.outsider, "correction")
	cut.Heal()
	order := w.awaitPost("order", w.outsider)
	w.write(laptop, w.outsider, "next", report.Terms{})
	if next := w.awaitPost("next", w.outsider); !order.OrderUnknown || next.Late || next.OrderUnknown {
		t.Errorf("they come as %+v and %+v", order, next)
	}
}

func TestNoticesFromHerPhoneMarkNoTextFromHerLaptop(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	cut := w.Confine(laptop)
	w.write(laptop, w.outsider, "text", report.Terms{})
	w.Run(20 * second)
	w.inject(w.a, w.outsider, []byte("Are you safe?"), label.Field{Kind: label.RollCall})
	w.Run(sim.Soon)
	w.Must(w.setTimer(w.a, w.outsider.Address(), time.Hour))
	cut.Heal()
	if text := w.awaitPost("text", w.outsider); text.Late || text.OrderUnknown {
		t.Errorf("it comes as %+v", text)
	}
}

func TestHerNextPhoneIsToldOfATimerOnceItsSetterHearsOfIt(t *testing.T) {
	for name, isSetMeanwhile := range map[string]bool{"it is set while she has no phone": true, "he finds her phone by a post": false} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.Must(w.setTimer(w.b, w.a.Address(), minute))
			w.a.Destroy()
			if isSetMeanwhile {
				w.PublishCards(w.a.Revoke())
				w.Must(w.setTimer(w.b, w.a.Address(), 2*minute))
				w.Must(w.setTimer(w.b, w.a.Address(), time.Hour))
			}
			next, want := w.replace(w.a), time.Hour
			if !isSetMeanwhile {
				w.post(w.b, "good morning")
				want = minute
			}
			w.Run(5 * minute)
			if text := w.write(next, w.b, "text", report.Terms{}); text.ExpiresIn != want {
				t.Errorf("her first text lives for %v", text.ExpiresIn)
			}
		})
	}
}

func TestALaptopThatTakesAnothersPlaceAtOnceGetsHerTimersAndBlocks(t *testing.T) {
	w := startCrew(t)
	laptop := w.known(w.a, w.outsider)
	w.Must(w.setTimer(w.a, w.outsider.Address(), time.Hour))
	w.choose(w.a, w.c, true)
	w.a.Kill()
	laptop.Destroy()
	w.PublishCards(laptop.Revoke())
	w.Run(minute)
	next := w.another(w.a)
	w.a.Start()
	w.Run(5 * minute)
	if text := w.write(next, w.outsider, "text", report.Terms{}); text.ExpiresIn != time.Hour || !next.Endpoint.Screen().IsBlocked(w.c.Address()) {
		t.Errorf("her text lives for %v, and %s blocks %v", text.ExpiresIn, next, next.Endpoint.Screen().Blocked())
	}
}

func TestKnownASavedTextShowsOnHerLaptopThoughItsCellWasDown(t *testing.T) {
	known.Bug(t, "Her own text can be missing on her other device", "has \\[\\] with")
	w := startCrew(t)
	phone, laptop := w.spreadOut()
	w.expectConversation(laptop, w.outsider)
	down := w.PowerDown(laptop.Home()...)
	laptop.Kill()
	w.writeAndVanish(phone, w.outsider, "text")
	w.Run(5 * minute)
	down.Heal()
	w.Heal()
	w.expectConversation(laptop, w.outsider, "text")
}

func TestKnownHerNextPhoneHasTheTimersOfHerLast(t *testing.T) {
	known.Bug(t, "A new phone lacks the timers of the phone that it replaces", "her first text lives for 0s")
	w := startCrew(t)
	w.Must(w.setTimer(w.outsider, w.a.Address(), time.Hour))
	w.a.Destroy()
	next := w.replace(w.a)
	w.Run(time.Hour)
	if text := w.write(next, w.outsider, "text", report.Terms{}); text.ExpiresIn != time.Hour {
		t.Errorf("her first text lives for %v", text.ExpiresIn)
	}
}

func TestARestoredDeviceHearsFromHerLaptopOfATimerThatItsLostStoreHadTaken(t *testing.T) {
	for name, lives := range map[string][2]time.Duration{"set": {0, time.Hour}, "ended": {time.Hour, 0}} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			if w.known(w.a, w.outsider); lives[0] != 0 {
				w.Must(w.setTimer(w.outsider, w.a.Address(), lives[0]))
			}
			backup := w.a.Backup()
			w.Must(w.setTimer(w.outsider, w.a.Address(), lives[1]))
			w.Run(minute)
			w.a.Restore(backup)
			w.Run(2 * minute)
			if text := w.write(w.a, w.outsider, "text", report.Terms{}); text.ExpiresIn != lives[1] {
				t.Errorf("her text lives for %v", text.ExpiresIn)
			}
		})
	}
}

func TestHerTimersHoldForWhatSheWritesOnAnotherDevice(t *testing.T) {
	for name, joinsFirst := range map[string]bool{"it joins afterwards": false, "it has joined": true} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			laptop := w.AddDevice(nameOf(w.a))
			start := func() { w.Run(second); laptop.Start(); w.Run(minute) }
			if joinsFirst {
				start()
			}
			w.Must(w.setTimer(w.a, w.outsider.Address(), time.Hour))
			w.Must(w.setTimer(w.a, w.id, 2*time.Hour)) // she is no manager
			if w.Run(minute); !joinsFirst {
				start()
			}
			text, post := w.write(laptop, w.outsider, "text", report.Terms{}), w.write(laptop, nil, "post", report.Terms{})
			if text.ExpiresIn != time.Hour || post.ExpiresIn != 2*time.Hour {
				t.Errorf("her text lives for %v, and her post for %v", text.ExpiresIn, post.ExpiresIn)
			}
		})
	}
}
