package outbox

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A text to many goes up once. Each name still has a message and a letter of its own, with every rule of the outbox.
// The messages are entered as a crowd (here). Owners say whose keys read the form (readers.go), those letters are sealed
// together (sharing.go), and whichever of them are due to leave go in one frame (bundles.go). All others go singly.

// leastCrowd is about the number of short letters that fill a link's first window. Fewer would only wait for readers.go.
const leastCrowd = 32

// A crowd is the messages of one send. They have one salt and one time, so their labels differ in few bytes or none.
type crowd struct {
	post   proof.MessageID
	salt   letter.Salt
	sentMs int64
	since  time.Duration
}

// crowding is the state of entering them.
type crowding struct {
	entering bool
	// now is the relays' time in the turn that enters them, or zero. Nothing else happens in that turn, so it serves for all.
	now    time.Time
	latest *crowd
}

func (o *Outbox) leastCrowd() int { return cmp.Or(o.parts.LeastCrowd, leastCrowd) }

func (o *Outbox) isCrowd(names int) bool {
	return names >= o.leastCrowd() && o.env.Roster().LettersToMany
}

// asCrowd calls enter, whose messages are part of a send to so many names.
func (o *Outbox) asCrowd(names int, enter func()) {
	before := o.crowding.entering
	o.crowding.entering = o.isCrowd(names)
	enter()
	o.crowding.entering, o.crowding.now = before, time.Time{}
}

// timeOfWriting is the relays' time, if that is known.
func (o *Outbox) timeOfWriting() (now time.Time, agreed bool) {
	now, agreed = o.dater.agreed()
	if agreed && o.crowding.entering {
		o.crowding.now = cmp.Or(o.crowding.now, now)
		return o.crowding.now, true
	}
	return now, agreed
}

// enterInTurns calls send for each of a crowd's names, and then done. Between turns, the first letters are sealed and leave.
func (o *Outbox) enterInTurns(names []string, size int, send func(name string), done func()) {
	const inOneTurn = 128
	o.env.Host.After(0, func() {
		now := names[:min(len(names), inOneTurn)]
		o.asCrowd(size, func() {
			for _, name := range now {
				send(name)
			}
		})
		if len(now) == len(names) {
			done()
		} else {
			o.enterInTurns(names[len(now):], size, send, done)
		}
	})
}

// crowdFor returns the crowd that a new message joins, or nil. No name joins one twice, since equal texts would then have one id.
// A copy for another device has its original's time and a salt of its own, so it joins none, and must not end its original's.
func (o *Outbox) crowdFor(s *stream, p parcel) *crowd {
	if !o.crowding.entering || p.original != nil {
		return nil
	}
	c := o.crowding.latest
	if c == nil || c.post != p.post || s.crowd == c || o.env.Now() > c.since+timers.OneCrowd {
		c = &crowd{p.post, o.newSalt(), o.nowMs(), o.env.Now()}
	}
	o.crowding.latest, s.crowd = c, c
	return c
}

func (o *Outbox) nowMs() int64 { return max(o.env.Host.Clock().Wall.UnixMilli(), 0) }

// mayShareText reports whether a crowd's text is better in its letters than as a blob, which costs each name a claim. A
// long one is not, unless the name is known to need no letter of its own.
func (s *stream) mayShareText(size int) bool {
	const worthTheRisk = 2 << 10
	return size <= worthTheRisk || s.reader != wire.KeyID{}
}
