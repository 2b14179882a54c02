package deliver

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// An alarm (wire.Alarm) does two things. Its sender's next few letters go ahead of other senders', which mostly brings the call
// itself. If that is not acknowledged in time, the alarm is pushed too, outside the window.
//
// Alarms are kept only in memory, for a recipient that is away. The call's letter is what is saved. Its sender repeats the alarm, and
// a relay that restarts is given it again by its cellmates.

const (
	// bytesAhead of a sender's letters go first for each alarm.
	bytesAhead = 2 * wire.MaxPart
	// mostAlarmBytes are kept for duty addresses, and as many for those whom they answer.
	mostAlarmBytes = 16 << 20
	// alarmOverhead is about what one takes beyond its seal, in memory or on a link.
	alarmOverhead = 400
)

type alarms struct {
	byMailbox map[mailbox.Address]*pace.Line[*alarm]
	byPair    map[wire.Route][]*alarm
	rations   *recent.Map[wire.Route, pace.Ration]
	pools     [2]alarmPool
}

type alarmPool struct {
	alarms pace.Line[*alarm] // the oldest first
	bytes  int
}

type alarm struct {
	letter            *wire.Letter
	tags              wire.Tags
	sender            *card.Card
	pool              *alarmPool
	inPool, inMailbox pace.Place[*alarm]
}

func (a *alarm) size() int { return len(a.letter.Seal) + alarmOverhead }

func addressOf(l *wire.Letter) mailbox.Address { return mailbox.Address{Name: l.To, Key: l.ToKey} }

// TakeAlarm takes one whose sender is proved. The feed is its recipient's, or nil. An entry relay can replay alarms, so
// only one that would be kept counts against its sender's ration.
func (all *Feeds) TakeAlarm(frame *wire.Alarm, sender *card.Card, forSeat bool, f *Feed) {
	as, l := &all.alarms, &frame.Letter
	if as.rations == nil {
		as.byMailbox, as.byPair = make(map[mailbox.Address]*pace.Line[*alarm]), make(map[wire.Route][]*alarm)
		as.rations = recent.New[wire.Route, pace.Ration](1 << 16)
	}
	held := as.byPair[l.Route]
	isOlder := len(held) == wire.AlarmsAtOnce && l.Written() <= held[0].letter.Written()
	if isOlder || slices.ContainsFunc(held, func(a *alarm) bool { return a.letter.ID == l.ID }) || all.isOver(l) {
		return
	}
	ration, _ := as.rations.Get(l.Route)
	allowed := ration.Take(all.node.Host.Now(), wire.AlarmGap, wire.AlarmsAtOnce)
	as.rations.Put(l.Route, ration)
	if !allowed || !letter.AlarmSigned(sender.Key, l) {
		return
	}
	a := &alarm{letter: l, tags: frame.Tags, sender: sender, pool: &as.pools[0]}
	if forSeat {
		a.pool = &as.pools[1]
	}
	if len(held) == wire.AlarmsAtOnce {
		as.forget(held[0])
	}
	as.keep(a)
	for a.pool.bytes > mostAlarmBytes || all.hasLapsed(a.pool.alarms.First().letter) {
		as.forget(a.pool.alarms.First())
	}
	if f != nil {
		f.sound(a)
		f.pump()
	}
}

// RepeatAlarms gives a cellmate the newest of those that are not over, as their entry relays did.
func (all *Feeds) RepeatAlarms(send func(wire.Frame) bool) {
	const most = 1000
	for i := range all.alarms.pools {
		line := &all.alarms.pools[i].alarms
		for left := line.Len(); left > 0; left-- {
			if a := line.First(); left <= most && !all.isOver(a.letter) {
				send(&wire.Forward{Device: a.sender.Key, Frame: &wire.Alarm{Letter: *a.letter, Tags: a.tags, Card: a.sender.Bytes()}})
			}
			line.Rotate()
		}
	}
}

func (all *Feeds) hasLapsed(l *wire.Letter) bool {
	return all.node.Keeper.Now().Sub(l.Date.Time()).Abs() > wire.AlarmLife
}

func (all *Feeds) isOver(l *wire.Letter) bool {
	return all.hasLapsed(l) || all.mail.Ack(addressOf(l), l.From, l.ID) != nil
}

func (as *alarms) keep(a *alarm) {
	to, held := addressOf(a.letter), as.byPair[a.letter.Route]
	if as.byMailbox[to] == nil {
		as.byMailbox[to] = new(pace.Line[*alarm])
	}
	as.byMailbox[to].Join(&a.inMailbox, a)
	at := len(held)
	for at > 0 && held[at-1].letter.Written() > a.letter.Written() {
		at--
	}
	as.byPair[a.letter.Route] = slices.Insert(held, at, a)
	a.pool.alarms.Join(&a.inPool, a)
	a.pool.bytes += a.size()
}

func (as *alarms) forget(a *alarm) {
	to, route := addressOf(a.letter), a.letter.Route
	a.inMailbox.Leave()
	a.inPool.Leave()
	a.pool.bytes -= a.size()
	if as.byMailbox[to].Len() == 0 {
		delete(as.byMailbox, to)
	}
	if as.byPair[route] = slices.DeleteFunc(as.byPair[route], func(other *alarm) bool { return other == a }); len(as.byPair[route]) == 0 {
		delete(as.byPair, route)
	}
}

// A sounder is a feed's part in its mailbox's alarms.
type sounder struct {
	ahead   map[string]int // by sender, the bytes that may still go first
	due     []dueAlarm
	next    host.Alarm
	account pace.Account
}

type dueAlarm struct {
	*alarm
	at time.Duration
}

// soundHeld is for the alarms that came before the feed started.
func (f *Feed) soundHeld() {
	if held := f.all.alarms.byMailbox[f.mailbox.Address()]; held != nil {
		for range held.Len() {
			f.sound(held.First())
			held.Rotate()
		}
	}
}

func (f *Feed) sound(a *alarm) {
	s, from := &f.sounder, a.letter.From
	if s.ahead == nil {
		s.ahead = make(map[string]int)
	}
	s.ahead[from] = bytesAhead
	if q := f.mailbox.Queue(from); q != nil {
		f.enqueue(f.stream(q))
	}
	wait := min(f.prefer.RetryTimeout, timers.LongestAlarmWait) * time.Duration(1+f.prefer.Rank)
	s.due = append(s.due, dueAlarm{a, f.host.Now() + wait})
	s.next.NoLater(f.host, s.due[0].at, f.pushAlarms)
}

// spendAhead follows a letter that has gone first.
func (f *Feed) spendAhead(st *stream, e mailbox.Entry) {
	ahead, from := f.sounder.ahead, st.queue.From()
	if ahead[from] -= sizeOf(e); ahead[from] <= 0 {
		delete(ahead, from)
		f.enqueue(st)
	}
}

// pushAlarms takes at most half of the link from the lead, and an eighth from each standby.
func (f *Feed) pushAlarms() {
	s, now := &f.sounder, f.host.Now()
	share := pace.Share{OneIn: 8, Ceiling: 1 << 20, Burst: time.Second}
	if f.leads() {
		share.OneIn = 2
	}
	for looks := pace.LooksATurn; len(s.due) > 0; looks-- {
		a := s.due[0]
		if at := max(a.at, now+s.account.Wait(share, now)); at > now || looks == 0 {
			s.next.Set(f.host, max(at, now+timers.Breather), f.pushAlarms)
			return
		}
		s.due = pace.Shift(s.due)
		switch {
		case !a.inPool.Waits():
		case f.all.isOver(a.letter):
			f.all.alarms.forget(a.alarm)
			if f.all.alarms.byPair[a.letter.Route] == nil {
				delete(s.ahead, a.letter.From)
			}
		case f.prefer.Alarms:
			f.link.Send(&wire.Alarm{Letter: *a.letter, Card: a.sender.Bytes()})
			s.account.Spend(share, now, a.size(), f.rate())
		}
	}
}
