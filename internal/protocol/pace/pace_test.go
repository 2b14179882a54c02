package pace

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestTheRetryTimeoutForgetsAStormAndFollowsASlowerLink(t *testing.T) {
	var e Estimate
	e.Observe(time.Second)
	for range 5 {
		e.Observe(2 * time.Millisecond)
	}
	if got := e.RetryTimeout(); got > 25*time.Millisecond {
		t.Errorf("still %v after five quick answers", got)
	}
	e.Observe(2 * time.Second)
	if e.RetryTimeout() < 2*time.Second {
		t.Errorf("only %v after a slow one", e.RetryTimeout())
	}
}

func TestAFlightIsLateForLackOfProgressNotForTime(t *testing.T) {
	const retryTimeout = time.Second
	behindAPhoto := Flight{Size: wire.MaxPart, Ahead: 100 * wire.MaxPart}
	if due := behindAPhoto.Due(retryTimeout, 0); due > 2*retryTimeout {
		t.Errorf("a link that stands still is given %v", due)
	}
	if due := behindAPhoto.Due(retryTimeout, time.Minute); due <= time.Minute {
		t.Errorf("a link that moves is given only %v", due)
	}
	if due := (Flight{Size: 300}).Due(retryTimeout, time.Hour); due > 2*retryTimeout {
		t.Errorf("progress in other streams hides a withheld letter for %v", due)
	}
}

// carry sends parts through a link for a minute, and returns the bytes that arrived and the
// longest that a part queued near the end.
func carry(roundTrip time.Duration, bytesASecond int) (arrived int, queued time.Duration) {
	var w Window
	var flights []Flight
	var lands []time.Duration
	var now, free time.Duration
	for now < time.Minute {
		for w.Open() {
			if now > time.Minute/2 {
				queued = max(queued, free-now)
			}
			free = max(free, now) + wire.MaxPart*time.Second/time.Duration(bytesASecond)
			flights, lands = append(flights, w.Launch(wire.MaxPart, now)), append(lands, free+roundTrip)
		}
		now = lands[0]
		w.Land(flights[0], now)
		flights, lands, arrived = flights[1:], lands[1:], arrived+wire.MaxPart
	}
	return arrived, queued
}

func TestTheWindowFillsALinkWithoutALongQueue(t *testing.T) {
	for _, link := range []struct {
		roundTrip time.Duration
		rate      int
	}{{60 * time.Millisecond, 1_250_000}, {300 * time.Millisecond, 48_000}, {2 * time.Second, 3750}} {
		arrived, queued := carry(link.roundTrip, link.rate)
		if arrived < link.rate*60*8/10 || queued > 2*link.roundTrip {
			t.Errorf("%+v: %d bytes in a minute, queued for %v", link, arrived, queued)
		}
	}
}

func TestASmallLetterPassesAFullWindow(t *testing.T) {
	var w Window
	var turns Turns[string]
	var sent []string
	left := map[string]int{"photo": 100, "text": 1}
	serve := func() {
		serveAll(&turns, &w, 0, func(name string) (bool, bool) { return left[name] > 0, name == "text" }, func(name string) {
			left[name]--
			sent = append(sent, name)
			w.Launch(map[string]int{"photo": wire.MaxPart, "text": 300}[name], 0)
		})
	}
	turns.Add(new(Turn[string]), "photo")
	serve()
	turns.Add(new(Turn[string]), "text")
	serve()
	if !slices.Equal(sent, []string{"photo", "photo", "text"}) {
		t.Errorf("sent %v", sent)
	}
}

func TestKeepAlivesAloneDecideAQuietDevicesRetryTimeout(t *testing.T) {
	const trip = 60 * time.Millisecond
	var quiet Estimate
	quiet.Observe(trip)
	quiet.Observe(4 * trip)
	busy := quiet
	busy.ObserveFlight(Flight{Size: 300}, 4*trip)
	quiet.ObserveKeepAlives(trip, 4*trip)
	busy.ObserveKeepAlives(trip, trip)
	if got := quiet.RetryTimeout(); got <= trip || got > 2*trip {
		t.Errorf("a quiet device waits %v", got)
	}
	if got := busy.RetryTimeout(); got < 3*trip {
		t.Errorf("a device whose uploads were slow waits only %v", got)
	}
}

func TestABusyDeviceRemembersHiccupsAndThenForgetsThem(t *testing.T) {
	const usual, hiccup = 2 * time.Millisecond, 40 * time.Millisecond
	var e Estimate
	now := time.Duration(0)
	// A thousand flights a second, and one in each hundred meets the worst delay.
	fly := func(seconds int, worst time.Duration) {
		for i := range seconds * 1000 {
			now += time.Millisecond
			delay := usual
			if i%100 == 0 {
				delay = worst
			}
			e.ObserveFlight(Flight{At: now - delay, Size: 400}, now)
		}
	}
	fly(3, hiccup)
	if e.RetryTimeout() < hiccup {
		t.Errorf("a retry timeout of %v would send everything again at each hiccup of %v", e.RetryTimeout(), hiccup)
	}
	fly(5, usual)
	if e.RetryTimeout() > usual+slack+2*time.Millisecond {
		t.Errorf("the retry timeout is still %v after five calm seconds", e.RetryTimeout())
	}
}

func TestAnOvertakenFlightGetsNoTimeForWhatWasAhead(t *testing.T) {
	const retryTimeout, trip = 50 * time.Millisecond, 10 * time.Millisecond
	var w Window
	var ahead []Flight
	for range 500 {
		ahead = append(ahead, w.Launch(400, 0))
	}
	lost, later := w.Launch(400, time.Millisecond), w.Launch(400, time.Second)
	for _, f := range ahead {
		w.Land(f, time.Second)
	}
	if due := w.Due(lost, retryTimeout); due <= time.Second {
		t.Errorf("late at %v, though the link was still busy with what was ahead", due)
	}
	w.Land(later, time.Second+trip)
	if due := w.Due(lost, retryTimeout); due > trip+2*retryTimeout {
		t.Errorf("late only at %v, though a later flight took %v", due, trip)
	}
	retries := 0
	for w.MayRetry(lost) {
		retries++
	}
	if want := (len(ahead) + 1) / landingsARetry; retries != want {
		t.Errorf("%d retries were allowed, not %d", retries, want)
	}
}

func TestSmallLettersThatKeepTheWindowFullLeaveALargeOneItsShare(t *testing.T) {
	var w Window
	var turns Turns[int]
	var flights []Flight
	sent := make(map[int]int)
	turns.Add(new(Turn[int]), wire.MaxPart)
	turns.Add(new(Turn[int]), 400)
	for range 2000 {
		serveAll(&turns, &w, 0, func(size int) (bool, bool) { return true, size <= Small }, func(size int) {
			flights, sent[size] = append(flights, w.Launch(size, 0)), sent[size]+size
		})
		if w.Flying() > 2*leastWindow+wire.MaxPart {
			t.Fatalf("%d bytes are in flight", w.Flying())
		}
		w.Abandon(flights[0])
		flights = flights[1:]
	}
	if large, small := sent[wire.MaxPart], sent[400]; large < small*2/3 || small < large*2/3 {
		t.Errorf("%d bytes went in large letters, and %d in small ones", large, small)
	}
}
