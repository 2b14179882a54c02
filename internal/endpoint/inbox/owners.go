package inbox

import (
	"maps"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/roster"
)

// owners knows which of the mailbox's owners a letter must wait for. An owner is away if its dial has failed, or if it
// has been overdue for timers.AwayAfter in all. It then stays away until it has been prompt for timers.BackAfter.
// So a dead or lying owner delays the device's mail once, and not each letter.
type owners struct {
	env   *env.Env
	links *links.Set
	byKey map[roster.Key]*owner
	alarm host.Alarm
}

type owner struct {
	overdue, prompt *stopwatch
	withholding     *stopwatch               // see awaitLetters
	mending         *stopwatch               // see awaitMending
	way             Way                      // on which these were asked:
	owes            map[uint64]time.Duration // the questions that it has not replied to, and when each was asked
	mute            bool                     // a whole wait for its reply has run out, and it has given none on that way since
	overdueBefore   time.Duration            // for how long it had been overdue when that way began
	pushedAt        time.Duration            // when it last brought a new letter
}

func (o *owner) hasBeenOverdue() bool {
	return o.overdue.stored+o.withholding.stored+o.mending.stored > 0
}

// mostOwed bounds the questions that are remembered of an owner that never replies.
const mostOwed = 1024

func newOwners(env *env.Env, links *links.Set) *owners {
	return &owners{env: env, links: links, byKey: make(map[roster.Key]*owner)}
}

func (os *owners) of(key roster.Key) *owner {
	o := os.byKey[key]
	if o == nil {
		row := func(which byte) []byte { return append(record.Key(rows.OwnerTable, key[:]), which) }
		o = &owner{overdue: loadStopwatch(os.env, row('o')), prompt: loadStopwatch(os.env, row('p')), owes: make(map[uint64]time.Duration)}
		o.withholding, o.mending = loadStopwatch(os.env, row('w')), loadStopwatch(os.env, row('m'))
		os.byKey[key] = o
	}
	return o
}

// ways lists the ways to owners that serve mail, the best first.
func (os *owners) ways() (ways []Way) {
	for _, p := range os.links.Ranked() {
		if p.AtHome() && p.Ready() {
			ways = append(ways, p)
		}
	}
	return ways
}

func (os *owners) wayTo(key roster.Key) Way {
	for _, p := range os.links.Ranked() {
		if p.AtHome() && p.Ready() && p.Relay().Key == key {
			return p
		}
	}
	return nil
}

func (os *owners) isAway(key roster.Key) bool {
	return os.links.Unreachable(key) || os.of(key).overdue.spent >= timers.AwayAfter
}

// awaitReply reports whether an owner that was asked for something at some time must still be waited for. It counts the
// time for which that is overdue, so it must be called at every timers.HoldLook.
func (os *owners) awaitReply(key roster.Key, askedAt time.Duration) bool {
	if os.isAway(key) {
		return false
	}
	os.countOverdue(key, askedAt, os.of(key).overdue)
	return !os.isAway(key)
}

// awaitLetters is awaitReply for an owner that alone lists earlier mail. That may be saved mail whose other holder lies, so the owner
// may be overdue for much longer. The time is still the owner's, and not each name's.
func (os *owners) awaitLetters(key roster.Key, askedAt time.Duration) bool {
	return os.awaitUpTo(timers.LoneListing, key, askedAt, os.of(key).withholding)
}

// awaitMending is awaitLetters for an owner that alone has a body, and cannot read it.
func (os *owners) awaitMending(key roster.Key, askedAt time.Duration) bool {
	return os.awaitUpTo(timers.LongestMending, key, askedAt, os.of(key).mending)
}

func (os *owners) awaitUpTo(limit time.Duration, key roster.Key, askedAt time.Duration, on *stopwatch) bool {
	if on.spent >= limit {
		return false
	}
	os.countOverdue(key, askedAt, on)
	return true
}

func (os *owners) countOverdue(key roster.Key, askedAt time.Duration, on *stopwatch) {
	if os.env.Now() > os.dueAt(key, askedAt) {
		on.tick()
		os.of(key).prompt.reset()
		os.alarm.NoLater(os.env.Host, os.env.Now()+timers.HoldLook, os.look)
	}
}

// awaitReturn is awaitReply for an owner that is away, and is linked. It may be overdue for only so long on each
// way, or a liar could hold up every letter in turn.
func (os *owners) awaitReturn(key roster.Key, askedAt time.Duration) bool {
	o := os.onPresentWay(key)
	return os.env.Now() <= os.dueAt(key, askedAt) || o.overdue.tick() < o.overdueBefore+2*timers.AwayAfter
}

// dueAt allows for a link without room. On a thin one a reply waits behind letters, and a handshake for its turn.
func (os *owners) dueAt(key roster.Key, askedAt time.Duration) time.Duration {
	link := os.links.Budget()
	allowed := 2 * link.RetryTimeout()
	if os.links.Queued() {
		return max(askedAt, os.env.Now()) + allowed
	}
	if link.Thin() {
		allowed += 2 * link.PartTime()
	}
	if os.wayTo(key) == nil {
		allowed += 2 * link.TurnLength()
	}
	return askedAt + allowed
}

func (os *owners) noteLetter(way Way) {
	if key, isOwner := way.Owner(); isOwner {
		os.of(key).pushedAt = os.env.Now()
	}
}

func (os *owners) noteAsked(key roster.Key, question uint64, at time.Duration) {
	o := os.onPresentWay(key)
	if len(o.owes) >= mostOwed {
		clear(o.owes)
	}
	o.owes[question] = at
}

// onPresentWay returns an owner, and forgets what it left unanswered on an earlier way.
func (os *owners) onPresentWay(key roster.Key) *owner {
	o, way := os.of(key), os.wayTo(key)
	if o.way != way {
		o.way, o.mute, o.overdueBefore = way, false, o.overdue.spent
		clear(o.owes)
	}
	return o
}

// giveUpOnAllBut follows a wait for replies that has run out.
func (os *owners) giveUpOnAllBut(replied func(roster.Key) bool) {
	for _, relay := range os.env.Home().Relays {
		os.onPresentWay(relay.Key).mute = !replied(relay.Key)
	}
}

func (os *owners) allMuteBut(replied func(roster.Key) bool) bool {
	for _, relay := range os.env.Home().Relays {
		if !replied(relay.Key) && !os.onPresentWay(relay.Key).mute {
			return false
		}
	}
	return true
}

// noteReply reports whether the owner owed that reply. Much older questions are forgotten then: a relay that was busy may have dropped them.
func (os *owners) noteReply(key roster.Key, question uint64) (owed bool) {
	o := os.of(key)
	askedAt, owed := o.owes[question]
	if !owed {
		return false
	}
	o.mute = false
	maps.DeleteFunc(o.owes, func(number uint64, at time.Duration) bool { return number == question || at < askedAt-timers.BackAfter })
	if os.env.Now() > os.dueAt(key, askedAt) {
		o.prompt.reset()
	}
	os.pathsChanged()
	return true
}

func (os *owners) pathsChanged() {
	for _, relay := range os.env.Home().Relays {
		if os.of(relay.Key).hasBeenOverdue() {
			os.alarm.NoLater(os.env.Host, os.env.Now()+timers.HoldLook, os.look)
		}
	}
}

// look counts the time for which each owner that has been overdue is linked and owes nothing, and then forgives it.
func (os *owners) look() {
	for _, relay := range os.env.Home().Relays {
		o, way := os.of(relay.Key), os.wayTo(relay.Key)
		if !o.hasBeenOverdue() || way == nil || (o.way == way && os.owesLate(relay.Key)) {
			continue
		}
		if o.prompt.tick() < timers.BackAfter {
			os.alarm.NoLater(os.env.Host, os.env.Now()+timers.HoldLook, os.look)
			continue
		}
		o.overdueBefore = 0
		o.overdue.reset()
		o.withholding.reset()
		o.mending.reset()
		o.prompt.reset()
	}
}

func (os *owners) owesLate(key roster.Key) bool {
	for _, askedAt := range os.of(key).owes {
		if os.env.Now() > os.dueAt(key, askedAt) {
			return true
		}
	}
	return false
}
