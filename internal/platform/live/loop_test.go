package live

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

func TestTimersRunInOrderUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := New(Config{})
		defer h.Close()
		var rang []time.Duration
		note := func() { rang = append(rang, h.Now()) }
		h.Do(func() {
			h.After(time.Hour, note)
			h.After(time.Minute, note).Stop()
			var doomed host.Timer
			h.After(time.Second, func() { note(); doomed.Stop(); h.After(time.Millisecond, note) })
			doomed = h.After(time.Second, note)
			h.After(-time.Second, note)
			h.After(1<<63-1, note)
		})
		time.Sleep(2 * time.Hour)
		h.Do(func() {
			if want := []time.Duration{0, time.Second, time.Second + time.Millisecond, time.Hour}; !slices.Equal(rang, want) {
				t.Errorf("rang at %v", rang)
			}
		})
	})
}

// Long work goes in slices, and the pause after each is what leaves the loop to live mail.
func TestAPauseBeginsWhenATimersWorkHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, pause = 10 * time.Millisecond, 5 * time.Millisecond
		h := New(Config{})
		defer h.Close()
		rang := make(chan time.Duration, 1)
		h.Do(func() {
			h.After(time.Second, func() {
				h.inRound.Store(true) // as on a busy relay, whose poller rings the timers
				time.Sleep(work)
				var next host.Alarm
				next.Set(h, h.Now()+pause, func() { rang <- h.Now() })
				h.inRound.Store(false)
			})
		})
		if rested := <-rang - time.Second - work; rested != pause {
			t.Errorf("the pause was %v", rested)
		}
	})
}

func TestSleepCountsAndWakesTimers(t *testing.T) {
	h := New(Config{})
	defer h.Close()
	rang := make(chan time.Duration, 1)
	h.Do(func() {
		h.After(time.Hour, func() { rang <- h.Now() })
		// After an hour's sleep the wall clock and the uptime are ahead of the monotonic clock.
		h.clock.drift -= time.Hour
		h.clock.startUptime -= time.Hour
		h.Now()
	})
	if now := next(t, rang); now < time.Hour {
		t.Fatalf("it is %v", now)
	}
}

func TestSystemClock(t *testing.T) {
	first := SystemClock()
	time.Sleep(20 * time.Millisecond)
	if second := SystemClock(); first.Boot == "" || second.Boot != first.Boot || second.Uptime <= first.Uptime {
		t.Fatalf("%+v, then %+v", first, second)
	}
}

func TestCallsThatQueueCallsLetOthersIn(t *testing.T) {
	h := New(Config{})
	defer h.Close()
	stop, stopped := false, make(chan struct{})
	var again func()
	again = func() {
		if stop {
			close(stopped)
		} else {
			h.Later(again)
		}
	}
	h.Do(again)
	h.Do(func() { stop = true })
	next(t, stopped)
}

func TestAClosedHostTakesNoCall(t *testing.T) {
	h := New(Config{})
	h.Close()
	if h.Do(func() { t.Error("it ran") }) {
		t.Error("it says that it ran")
	}
}

func TestBackgroundWorkIsBoundedAndLeavesTheLoopFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := New(Config{})
		defer h.Close()
		var started atomic.Int64
		release, done := make(chan struct{}), 0
		h.Do(func() {
			for range 100 {
				h.Background(func() { started.Add(1); <-release }, func() { done++ })
			}
		})
		synctest.Wait()
		h.Do(func() {
			if n := started.Load(); n != int64(maxWorkers[host.CommonLane]) {
				t.Errorf("%d jobs run at once", n)
			}
		})
		close(release)
		synctest.Wait()
		if done != 100 {
			t.Errorf("%d jobs finished", done)
		}
	})
}

func TestAFailedStartStopsTheHost(t *testing.T) {
	layered := false
	h := New(Config{Layer: func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		layered = true
		return start(h)
	}})
	defer h.Close()
	err := h.Start(func(host.Host) (host.Machine, error) { return nil, io.ErrNoProgress })
	next(t, h.Done())
	if !layered || !errors.Is(err, io.ErrNoProgress) {
		t.Fatal(layered, err)
	}
}
