package live

import (
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// TestPolled runs the tests of links again, and start gives their hosts a poller.
func TestPolled(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"sizes":       TestFramesOfEverySizeArriveInOrder,
		"one write":   TestOneTurnMakesOneWrite,
		"unhurried":   TestAnUnhurriedFrameSharesTheNextWriteOrGoesAlone,
		"close":       TestCloseAndFailDropWhatTheTurnQueued,
		"broken":      TestABrokenLinkIsReported,
		"last words":  TestFramesAheadOfTheEndAreHandedOver,
		"tunnel":      TestATunnelEndsWithEitherEnd,
		"tunnels":     TestOnePeerCannotTakeEveryTunnel,
		"malformed":   TestMalformedFramesCloseOnlyTheirLink,
		"deaf":        TestAPeerThatNeverReadsIsClosedAndBlocksNobody,
		"hoarders":    TestStrangersTogetherHoldBoundedMemory,
		"storm":       TestAStormGetsInAndIdleStrangersMakeWay,
		"descriptors": TestSilentConnectionsGiveUpTheirDescriptors,
		"flood":       TestAFloodingStrangerIsReadSlowly,
		"few frames":  TestAStrangersFramesAreDecodedAFewAtATime,
		"no text":     TestRecordsThatBringNoTextEndALink,
		"pause":       TestAPausedLinkGoesOnByItself,
		"room":        TestDevicesAndIdlersLeaveRoomForRelaysAndOperators,
		"leak":        TestALinkThatIsClosedAsTheHostFailsIsReallyClosed,
		"unsent":      TestClosingAnAcceptedLinkStopsWhatTheKernelHolds,
		"fronts":      TestOnlyAListedFrontMayNameItsCaller,
	} {
		t.Run(name, test)
	}
}

func TestAPolledLinkHasNoGoroutineAndLeavesNothingBehind(t *testing.T) {
	const links = 100
	files := func() int {
		open, err := os.ReadDir("/proc/self/fd")
		must(t, err)
		return len(open)
	}
	server := start(t, Config{Crowded: true}, echo)
	goroutines, before := runtime.NumGoroutine(), files()
	var conns []*Conn
	for range links {
		conns = append(conns, connect(t, server.route))
		checkEcho(t, conns[len(conns)-1])
	}
	eventually(t, "the handshakes' goroutines end", func() bool { return runtime.NumGoroutine() < goroutines+links/2 })
	for _, conn := range conns {
		conn.Close()
		if c := next(t, server.closed); c.err != io.EOF {
			t.Fatal(c.err)
		}
	}
	eventually(t, "all is given back", func() bool {
		server.poller.mu.Lock()
		defer server.poller.mu.Unlock()
		return len(server.poller.links) == 0 && files() <= before
	})
}

func TestAPatientPollerHurriesOnlyBetweenSlicesOfWork(t *testing.T) {
	h := New(Config{})
	defer h.Close()
	p := &poller{host: h}
	h.inRound.Store(true) // so no timer rings by itself
	pausing := func() bool {
		h.timers.serial = 0 // nor at the end of the round
		pausing, _ := p.endRound(false)
		return pausing
	}
	h.Do(func() { h.After(time.Second, func() {}) })
	if pausing() {
		t.Error("a long timer shortens the rounds")
	}
	var pause host.Timer
	h.Do(func() { pause = h.After(tick, func() {}) })
	if !pausing() {
		t.Error("a pause has to wait for a whole gap")
	}
	h.Do(pause.Stop)
	if pausing() {
		t.Error("the rounds stay short")
	}
}

func TestARoundServesRelaysFirst(t *testing.T) {
	var order []host.Link
	held, release := make(chan struct{}), make(chan struct{})
	server := start(t, Config{Crowded: true}, func(l host.Link, f wire.Frame) {
		switch f.(type) {
		case *wire.Spliced:
			close(held)
			<-release
		case *wire.Ping:
			order = append(order, l)
		default:
			l.Send(f)
		}
	})
	var conns []*Conn
	var last host.Link
	for _, class := range []host.Class{host.Device, host.Device, host.Device, host.Relay} {
		conns, last = append(conns, connect(t, server.route)), next(t, server.opened)
		server.Do(func() { last.Allow(class) })
		checkEcho(t, conns[len(conns)-1])
	}
	must(t, conns[0].Send(&wire.Spliced{}))
	next(t, held)
	for _, conn := range conns[1:] {
		must(t, conn.Send(&wire.Ping{}))
	}
	eventually(t, "the relay's frame arrives", func() bool { return waitingBytes(last.(*link)) > 0 })
	close(release)
	eventually(t, "all are served", func() (all bool) {
		server.Do(func() { all = len(order) == len(conns)-1 })
		return all
	})
	if place := slices.Index(order, last); place != 0 {
		t.Errorf("%d devices went first", place)
	}
}

func TestDevicesAreReadWhileARelayIsBehind(t *testing.T) {
	const frames = 200
	var fromRelay, meanwhile int
	done := make(chan struct{})
	server := start(t, Config{Crowded: true}, func(l host.Link, f wire.Frame) {
		switch {
		case fromRelay == frames:
			return
		case l.(*link).isRelay():
			fromRelay++
		case fromRelay > 0:
			meanwhile++
		}
		time.Sleep(tick)
		if fromRelay == frames {
			close(done)
		}
	})
	var conns []*Conn
	for _, class := range []host.Class{host.Relay, host.Device, host.Device, host.Device, host.Device} {
		conns = append(conns, connect(t, server.route))
		l := next(t, server.opened)
		server.Do(func() { l.Allow(class) })
	}
	server.Do(func() {
		for _, conn := range conns {
			must(t, conn.Send(slices.Repeat([]wire.Frame{&wire.Ping{}}, frames)...))
		}
	})
	next(t, done)
	if meanwhile < frames/2 {
		t.Errorf("%d frames of devices were read beside %d of a relay's", meanwhile, frames)
	}
}

func waitingBytes(l *link) (n int) {
	l.socket.raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return n
}

// Under load the poller takes over the timers and other goroutines' writes, and must hand them back.
func TestTimersAndWritesGoOnAsTheLoadComesAndGoes(t *testing.T) {
	server := start(t, Config{Crowded: true}, trustingEcho)
	watcher, watched := connect(t, server.route), next(t, server.opened)
	check := func() {
		server.Do(func() {
			watched.Send(&wire.Ping{})
			server.After(3*tick, func() { watched.Send(&wire.Ping{}) })
		})
		for range 2 {
			_, err := watcher.Receive()
			must(t, err)
		}
	}
	for _, talkers := range []int{1, 4 * ownWrites} {
		var load sync.WaitGroup
		until := time.Now().Add(300 * time.Millisecond)
		for range talkers {
			conn := connect(t, server.route)
			load.Go(func() {
				for time.Now().Before(until) {
					checkEcho(t, conn)
				}
			})
		}
		for time.Now().Before(until) {
			check()
		}
		load.Wait()
		eventually(t, "the poller parks", func() bool { check(); return !server.inRound.Load() })
		check()
	}
}

func TestLongTimersRingTogetherAndNeverEarly(t *testing.T) {
	server := start(t, Config{Crowded: true}, echo)
	server.Do(func() {
		server.clock.stop(server.Now())
		defer server.clock.resume()
		moments := make(map[time.Duration]bool)
		for wait := longTimer; wait < longTimer+time.Second; wait += tick {
			due := server.After(wait, func() {}).(*timer).due
			if late := due - server.Now() - wait; late < 0 || late > longTimerSlack {
				t.Errorf("a timer of %v rings %v late", wait, late)
			}
			moments[due] = true
		}
		if len(moments) > int(time.Second/longTimerSlack)+1 {
			t.Errorf("a second's timers ring at %d moments", len(moments))
		}
		if due := server.After(tick, func() {}).(*timer).due; due != server.Now()+tick {
			t.Errorf("a timer of %v rings after %v", tick, due-server.Now())
		}
	})
}
