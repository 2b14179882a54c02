package live

import (
	"runtime"
	"sync"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

var frameLists = sync.Pool{New: func() any { return new([]wire.Frame) }}

// An inflow is what a link has read and the machine has not had yet. It is the reader's.
type inflow struct {
	list   *[]wire.Frame // borrowed while frames wait
	frames []wire.Frame  // the rest of list
	after  error         // what follows them: nil for more bytes, errEmpty, or the link's end
	cost   time.Duration // of decoding them, until that is charged
}

// read is the one lasting goroutine of a link that is not polled.
func (l *link) read() {
	var err error
	// TLS may have read past the handshake, so look there before waiting.
	for err == nil {
		var pause time.Duration
		if t := l.tunnel.Load(); t != nil {
			err = t.carry(l)
		} else if pause, err = l.step(); pause > 0 {
			l.pause(pause)
		} else if len(l.in.frames) > 0 {
			runtime.Gosched()
		}
		if err == errEmpty {
			err = l.socket.fill()
		}
	}
	l.finish(err)
}

// finish reports the end of what the link will bring. Closing a polled socket calls it again, and
// that call may reach the loop first.
func (l *link) finish(err error) {
	l.cause.CompareAndSwap(nil, &err)
	l.socket.Close()
	if t := l.tunnel.Load(); t != nil {
		t.close()
	}
	l.host.Do(func() { l.fail(*l.cause.Load()) })
}

// decrypt takes up to a bufferful from what the socket has read. With errEmpty, that was all.
func (l *link) decrypt(most int) (plain *buffer, err error) {
	plain = readBuffers.get()
	for err == nil && len(plain.bytes) < most {
		var n int
		n, err = l.socket.readText(l.tls, plain.bytes[len(plain.bytes):most])
		plain.extend(n)
	}
	if l.account.queue(0) > allowances[classes-1].backlog {
		err = errNotReading // TLS answers some messages by itself
	}
	return plain, err
}

// step gives the machine one turn of the link's frames, and waits only for the loop. It returns
// how long the link must pause, and errEmpty once all that the socket has read is handled.
func (l *link) step() (pause time.Duration, err error) {
	in := &l.in
	l.decodeMore()
	if !l.enter() {
		return 0, ErrStopped
	}
	handled, pause := l.turn(in.frames, in.cost)
	l.host.leave()
	in.cost = 0
	clear(in.frames[:handled]) // the rest may wait for long, and one of these may be large
	in.frames = in.frames[handled:]
	if len(in.frames) > 0 {
		return pause, nil
	}
	frameLists.Put(in.list)
	in.list, in.frames = nil, nil
	return pause, in.after
}

// decodeMore decrypts and decodes the link's next frames. It does nothing while earlier ones have yet to be
// handed to the machine.
func (l *link) decodeMore() {
	in := &l.in
	if in.list != nil {
		return
	}
	began := elapsed()
	plain, err := l.decrypt(allowances[l.sharedClass.Load()].bytesAStep)
	in.list = frameLists.Get().(*[]wire.Frame)
	*in.list, in.after = l.decoder.decode((*in.list)[:0], plain.bytes)
	if in.after == nil {
		in.after = err
	} else {
		l.host.stats.malformed.Add(1)
	}
	in.frames = *in.list
	readBuffers.put(plain)
	l.account.setPartial(l.decoder.held())
	in.cost = elapsed() - began // bytes that make no frame are charged for too
}

// enter lets only one device or stranger at a time queue for the loop. Otherwise thousands of
// them bring new work faster than the few links between relays can finish it, and an overloaded
// cell spends its time on second offers.
func (l *link) enter() bool {
	if !l.isRelay() {
		l.host.lobby.Lock()
		defer l.host.lobby.Unlock()
	}
	return l.host.enter()
}

// turn runs on the loop. It returns how many frames it is done with, and how long to pause.
func (l *link) turn(frames []wire.Frame, cost time.Duration) (handled int, pause time.Duration) {
	h := l.host
	began, jobs := elapsed(), h.waitingJobs()
	if h.poller != nil {
		h.clock.stop(h.Now())
		defer h.clock.resume()
	}
	for handled < len(frames) && !l.ended && !h.stopped.Load() {
		l.decoder.handOver()
		l.notePreference(frames[handled])
		l.machine.Received(l, frames[handled])
		handled++
		if allowed := &allowances[l.class]; handled == allowed.framesATurn || (h.contended() && elapsed()-began > allowed.turnLength) {
			break
		}
	}
	if l.ended {
		return len(frames), 0
	}
	pause = h.charge(l, handled, cost+elapsed()-began)
	if h.waitingJobs() > max(jobs, crowdedJobs) {
		pause = max(pause, 10*time.Millisecond)
	}
	return handled, pause
}

func (l *link) pause(d time.Duration) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-l.socket.gone:
	}
}
