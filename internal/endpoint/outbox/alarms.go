package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A call for help, or a word on one, keeps its place among its stream's letters. It also goes as an alarm (wire.Alarm), which waits for
// no other mail. Nobody answers that, so it goes again, ever more slowly and by each way in turn, until the message is acknowledged.

// An alarm is how far that has come for one message. None of it is stored.
type alarm struct {
	*message
	sounded  int         // times
	via      *links.Path // of the last
	rationed bool        // it has been counted against its stream's ration
	syncing  bool        // it waits for the disk to have that the message has left
	next     host.Alarm
	place    pace.Place[*alarm]
}

// alarms paces those that are due, since a desk may answer thousands of calls at once.
type alarms struct {
	due     pace.Line[*alarm]
	account pace.Account
	next    host.Alarm
}

func (s *stream) trackAlarm(m *message) {
	if m.priority() == calling && len(m.claims) == 0 {
		s.alarms = append(s.alarms, &alarm{message: m})
	}
}

func (s *stream) endAlarm(m *message) {
	if at := slices.IndexFunc(s.alarms, func(a *alarm) bool { return a.message == m }); at >= 0 {
		s.alarms[at].next.Stop()
		s.alarms[at].place.Leave()
		s.alarms = slices.Delete(s.alarms, at, at+1)
	}
}

// latestAlarms are as many as owners keep.
func (s *stream) latestAlarms() []*alarm { return s.alarms[max(len(s.alarms)-wire.AlarmsAtOnce, 0):] }

// reviewAlarms follows any change to a stream.
func (x *transmitter) reviewAlarms(s *stream) {
	for _, a := range s.latestAlarms() {
		if !a.next.IsSet() && x.maySound(a) {
			x.alarms.due.Join(&a.place, a)
		}
	}
	x.serveAlarms()
}

// followAlarms follows receipts that came through p. An alarm that went another way may be lost, and a short command is about to end.
func (x *transmitter) followAlarms(s *stream, p *links.Path, from, upTo uint64) {
	for _, a := range s.alarms {
		if a.pos >= from && a.pos <= upTo && a.via != p {
			a.next.Stop()
			a.via, a.sounded = p, 0
		}
	}
}

func (x *transmitter) maySound(a *alarm) bool {
	o, s, m := x.outbox, a.stream, a.message
	switch {
	case a.syncing || m.pos > o.synced || s.standing != addressed || !s.queues(m) || m.mayBeCancelled || m.awaitsWelcome || m.row.Erased || m.givenUp:
		return false
	case !o.parts.Cards.IsSeat(s.to) && !o.parts.Cards.Own().Terms().Role.Duty:
		return false
	case m.saved && time.Duration(o.nowMs()-m.row.SentMs)*time.Millisecond > wire.AlarmLife:
		return false
	case x.links.Budget().Thin() && s.after(s.confirmed) == m: // its letter is next, and rings as soon
		return false
	}
	return m.pos <= s.durable || m.pos > s.sealed
}

func (x *transmitter) serveAlarms() {
	as, link := &x.alarms, x.links.Budget()
	for as.due.Len() > 0 && x.mayUpload() {
		share := pace.Share{OneIn: 2, Ceiling: 1 << 20, Burst: time.Second}
		if !link.MeasuredThin() {
			share.Burst = max(share.Burst, pace.Transfer(budget.BlindBytes, share.Rate(link.Rate())))
		}
		if wait := as.account.Wait(share, x.env.Now()); wait > 0 {
			as.next.NoLater(x.env.Host, x.env.Now()+wait, x.serveAlarms)
			return
		}
		a := as.due.First()
		if a.place.Leave(); x.maySound(a) {
			as.account.Spend(share, x.env.Now(), x.sound(a), link.Rate())
		}
	}
}

// sound returns what the alarm has cost the link.
func (x *transmitter) sound(a *alarm) (cost int) {
	o, s, m := x.outbox, a.stream, a.message
	now, _, timed := o.dater.now(o.parts.BreakUndated())
	if !timed || !o.readyAlarm(a, now) {
		return 0
	}
	if !a.rationed && !s.alarmRation.Take(x.env.Now(), wire.AlarmGap, wire.AlarmsAtOnce) { // owners would drop it
		x.env.After(&a.next, wire.AlarmGap, func() { x.reviewAlarms(s) })
		return 0
	}
	a.rationed = true
	frame := o.alarmOf(m, now)
	if frame == nil {
		return 0
	}
	frame.Tags = x.env.LetterTags(s.to, letter.AlarmRef(&frame.Letter))
	if ways := x.ways(s); a.sounded > 0 || a.via == nil || a.via.Closed() {
		a.via = ways[a.sounded%len(ways)]
	}
	first := max(timers.FirstAlarmRepeat, 2*x.links.Budget().RetryTimeout())
	x.env.After(&a.next, pace.Backoff(first, 2*a.sounded, timers.SlowestAlarmRepeat), func() { x.reviewAlarms(s) })
	m.left, a.sounded = true, a.sounded+1
	a.via.Send(frame)
	return links.Cost(frame)
}

// readyAlarm reports whether an alarm may leave. For a message that has no letter yet, the disk must first have that it can no longer be
// cancelled, and its key. The letter will take the same, so the recipient's erasing of that closes both.
func (o *Outbox) readyAlarm(a *alarm, now wire.Date) bool {
	s, m, to := a.stream, a.message, o.parts.Cards.Usable(a.stream.to)
	switch {
	case to == nil || a.syncing:
		return false
	case m.pos <= s.sealed:
		return m.pos <= s.durable
	case m.left && m.toKey == to.KeyID():
		return true
	}
	m.key = o.keyFor(m, wire.Route{To: s.to, ToKey: to.KeyID()}, now)
	m.left, m.toKey, a.syncing = true, to.KeyID(), true
	m.save(o.env.Store)
	o.env.Store.Sync(func() {
		a.syncing = false
		o.transmitter.reviewAlarms(s)
		o.parts.Moved(s.to)
	})
	return false
}

// alarmOf returns nil if the message cannot be sealed.
func (o *Outbox) alarmOf(m *message, now wire.Date) *wire.Alarm {
	box, err := o.boxFor(o.parts.Cards.Usable(m.row.Peer))
	if err != nil {
		return nil
	}
	frame := &wire.Alarm{Letter: wire.Letter{Date: now}}
	if m.timedByRelays() {
		frame.Letter.Waited = now - min(m.writtenAt, now)
	}
	if box.SealUnder(m.key, &frame.Letter, m.salt, m.label(m.text(o.env.Store))); frame.Letter.ID != m.ref.ID {
		return nil // the disk has damaged its text
	}
	letter.SignAlarm(o.env.Identity.Key, &frame.Letter)
	return frame
}

// CarryAlarms is Carry for the alarms of the messages after a position, if they wait behind others. It returns the position to go on from.
func (o *Outbox) CarryAlarms(name string, after uint64, take func(*wire.Alarm)) (last uint64) {
	s := o.carriable(name)
	if s == nil {
		return after
	}
	for _, a := range s.latestAlarms() {
		if a.pos <= after || !s.queues(a.message) || s.before(a.pos) == nil || a.row.Erased || a.givenUp {
			continue
		}
		now, _ := o.dater.atOnce(o.parts.BreakUndated())
		if !o.readyAlarm(a, now) {
			break
		}
		if frame := o.alarmOf(a.message, now); frame != nil {
			a.left, after = true, a.pos
			take(frame)
		}
	}
	return after
}
