package deliver

import (
	"math"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// A class says how soon a stream's next letter is needed. Streams of one class take turns, and a class goes only when the
// earlier ones have nothing that may go.
type class uint8

const (
	calls class = iota // its sender has sounded an alarm
	mail
	unawaited // an ask or a grant, for which no user waits
	classes
)

// enqueue follows whatever may have given a stream something else to push. Its turn shows whether that is only an ask or a grant.
func (f *Feed) enqueue(st *stream) {
	switch {
	case st.ended() || !f.leads() && len(st.asked) == 0:
	case f.sounder.ahead[st.queue.From()] > 0:
		f.turns[calls].Add(&st.turn, st)
	default:
		f.turns[mail].Add(&st.turn, st)
	}
}

// inLine counts the streams that wait, in a class and those before it.
func (f *Feed) inLine(last class) (streams int) {
	for c := range last + 1 {
		streams += f.turns[c].Len()
	}
	return streams
}

// pump pushes one letter from each stream in turn, while the window has room.
func (f *Feed) pump() {
	if f.isThronged() {
		f.nextBurst.NoLater(f.host, f.host.Now()+min(f.prefer.RetryTimeout/8, timers.PushTogether), f.pumpNow)
	} else {
		f.pumpNow()
	}
}

// isThronged reports whether many senders' letters wait for a slow link that is full, as a roll call's answers do. If each ack let
// one more go, each would have a packet and a TLS record of its own, which are a quarter of a short letter.
func (f *Feed) isThronged() bool {
	const throng = 32
	return len(f.flights) >= throng && f.inLine(mail) >= throng && !f.window.Open() && pace.Transfer(wire.MaxPart, f.rate()) > timers.PushTogether/4
}

func (f *Feed) pumpNow() {
	if f.hasBacklog() {
		f.all.backlogs.await(f)
	} else {
		f.pushSome(math.MaxInt)
	}
}

// pushSome returns how many letters it pushed.
func (f *Feed) pushSome(most int) (pushed int) {
	now, looks := f.host.Now(), pace.LooksATurn
	for pushed < most && f.pushNext(f.window.Room(now), &looks) {
		pushed++
	}
	if at := f.window.HeldUntil(); at > now && f.inLine(unawaited) > 0 {
		f.nextBurst.NoLater(f.host, at, f.pump)
	} else if looks == 0 {
		f.nextBurst.NoLater(f.host, now+timers.Breather, f.pump)
	}
	f.reviewLine()
	return pushed
}

// pushNext reports whether any letter could go.
func (f *Feed) pushNext(room pace.Room, looks *pace.Looks) bool {
	var next mailbox.Entry
	var asked, small bool
	for c := range classes {
		if c == unawaited && (f.inLine(mail) > 0 || !f.window.Open()) {
			break
		}
		st, found := f.turns[c].Next(room, looks, func(st *stream) (has, _ bool) {
			f.all.looks++
			next, asked = f.nextAsked(st)
			if has = asked; !has && f.leads() {
				next, has = f.nextInOrder(st)
			}
			if has && !asked && isKeyLetter(next) {
				f.turns[unawaited].Add(&st.turn, st)
			}
			small = sizeOf(next) <= pace.Small && st.flying < pace.SmallAtOnce
			return has, small
		})
		if found {
			f.window.Serve(small, func() { f.push(st, next, asked) })
			if c == calls {
				f.spendAhead(st, next)
			}
			return true
		}
	}
	return false
}
