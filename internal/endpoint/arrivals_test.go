package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestOnlyAHomeRelayCanSayThatNoMailIsOnItsWay(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	to.CutPower()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	n.Sever(to, sim.Parties(to.Home())...)
	sim.Radio(to, 60, second)
	to.Start()
	n.Await("a relay of another cell", minute, func() bool { return len(to.Status().Connected) > 0 })
	var watch func() (known, arriving bool)
	n.On(to, func() { watch = to.Endpoint.WatchArrivals() })
	n.Await("the text", minute, func() bool {
		if known, arriving := watch(); known && !arriving {
			n.Failf("nothing is said to be on its way")
		}
		return m.Received
	})
}

// catchUp asks until the device says that no text is on its way, as Device.CatchUp does.
func (s *stage) catchUp(d *sim.Device, within time.Duration) bool {
	return s.watchUntilQuiet(d, within, (*endpoint.Endpoint).WatchTexts)
}

type watcher = func(*endpoint.Endpoint) func() (known, arriving bool)

func (s *stage) watchUntilQuiet(d *sim.Device, within time.Duration, begin watcher) bool {
	for until := s.Elapsed() + within; s.Elapsed() < until; {
		var watch func() (known, arriving bool)
		var known, arriving bool
		s.On(d, func() { watch = begin(d.Endpoint) })
		for !known && s.Elapsed() < until {
			s.Run(20 * milli)
			s.On(d, func() { known, arriving = watch() })
		}
		if known && !arriving {
			return true
		}
	}
	return false
}

// Any one owner may be the only honest one that has the mail. Its notices are dropped, since they come only when it has time.
func TestNoTextIsLeftWhenTheOwnersHaveNoMore(t *testing.T) {
	for _, l := range []link{lte, satellite} {
		for honest := range 3 {
			t.Run(fmt.Sprint(l.trip, " owner ", honest), func(t *testing.T) {
				play(t, sim.Config{Cells: 2}, func(s *stage) {
					s.to.Kill()
					var texts []*sim.Message
					for range 12 {
						texts = append(texts, s.from.Send(s.to, 3000))
					}
					s.AwaitSaved(minute, texts...)
					s.Run(minute)
					for i, r := range s.to.Home() {
						s.taps[r].Speak = func(l host.Link, f wire.Frame) {
							if _, isNotice := f.(*wire.Offer); !isNotice && (i == honest || !isMail(f)) {
								l.Send(f)
							}
						}
					}
					s.start(l, s.to)
					if !s.catchUp(s.to, minute) || slices.ContainsFunc(texts, func(m *sim.Message) bool { return !m.Received }) {
						s.Failf("the device has not caught up, or says so with texts left")
					}
				})
			})
		}
	}
}

func TestItTakesTwoOwnersToSayThatNoTextIsLeft(t *testing.T) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.put(lte, s.to)
		leads := count(s, s.to, func(f *wire.Prefer) bool { return f.Rank == 0 })
		standsBy := count(s, s.to, func(f *wire.Prefer) bool { return f.Rank > 0 })
		if !s.catchUp(s.to, second) || *leads == 0 || *standsBy < 2 {
			s.Failf("%d relays were told to lead, and %d to stand by again", *leads, *standsBy)
		}
		next, last := s.ranked(s.to, 1), s.ranked(s.to, 2)
		last.Pause()
		if !s.catchUp(s.to, 5*second) {
			s.Failf("one silent owner holds the device up")
		}
		next.Pause()
		if s.catchUp(s.to, 2*minute) {
			s.Failf("one owner's word is enough")
		}
	})
}

func TestNoTextIsLeftAtAFormerHomeWhenTheNewOneHasNoMore(t *testing.T) {
	t.Run("CatchUp", func(t *testing.T) { watchAMove(t, (*endpoint.Endpoint).WatchTexts) })
	t.Run("SyncUntil", func(t *testing.T) { watchAMove(t, (*endpoint.Endpoint).WatchArrivals) })
}

func watchAMove(t *testing.T, begin watcher) {
	play(t, sim.Config{Cells: 2}, func(s *stage) {
		s.ByCommand = true
		s.to.Kill()
		m := s.from.Send(s.to, 100)
		s.AwaitSaved(minute, m)
		s.from.Kill()
		slowUntil := s.Elapsed() + 15*second
		for _, r := range s.to.Home() {
			s.taps[r].Speak = func(l host.Link, f wire.Frame) {
				if _, isParcel := f.(*wire.Parcel); (isParcel || isMail(f)) && s.Elapsed() < slowUntil {
					s.After(slowUntil-s.Elapsed(), func() { r.Do(func() { l.Send(f) }) })
				} else {
					l.Send(f)
				}
			}
		}
		s.RetireCell(s.to.Home()[0].Cell)
		s.Publish()
		s.to.Start()
		s.Await("the roster", minute, s.to.Current)
		if !s.watchUntilQuiet(s.to, 2*minute, begin) || !m.Received {
			s.Failf("the device has not caught up, or says so with a text left")
		}
	})
}
