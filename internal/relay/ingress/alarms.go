package ingress

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/timers"
)

// enterAlarm passes the gate, where the device's own mail may wait.
func (s *session) enterAlarm(f *wire.Alarm) {
	const atOnce = 64
	in, to := s.in, f.Letter.To
	if f.Letter.From != s.card.Name || !s.alarms.Take(in.node.Host.Now(), timers.EnteredAlarm, atOnce) {
		return
	}
	f.Card = s.card.Bytes()
	s.fanOut(in.node.Roster().Home(to), f, false)
	if cell, found := wire.StandIn(in.node.Roster(), to, in.isDown); found && in.lacksHome(to) {
		s.fanOut(cell, f, false)
	}
}

// passedAlarms is what a stand-in remembers of those that it has passed on.
type passedAlarms struct {
	checks pace.Ration
	byPair *recent.Map[wire.Route, *pairsAlarms]
}

type pairsAlarms struct {
	ration pace.Ration
	latest []wire.ID // so that an entry relay's replays use up no ration
	ticket uint64    // of the session that was given those
}

// PassAlarm takes one for a name that this relay does not own, and gives it to that name's listener at once or never. It has no
// tag for this relay, so its signature is checked, within a ration.
func (in *Ingress) PassAlarm(f *wire.Alarm) {
	l, now, passed := &f.Letter, in.node.Host.Now(), &in.standIn.alarms
	to := in.standIn.listeners[l.To]
	if to == nil || to.isOver() || !to.readsAlarms || to.key != l.ToKey || !in.standIn.mayPass(&l.Route) {
		return
	}
	if passed.byPair == nil {
		passed.byPair = recent.New[wire.Route, *pairsAlarms](mostPassages)
	}
	pair, _ := passed.byPair.Get(l.Route)
	pair = cmp.Or(pair, new(pairsAlarms))
	if pair.ticket != to.ticket {
		pair.ticket, pair.latest = to.ticket, nil
	}
	ration := pair.ration
	if slices.Contains(pair.latest, l.ID) || !ration.Take(now, wire.AlarmGap, wire.AlarmsAtOnce) || !passed.checks.Take(now, timers.SignatureCheck, 250) {
		return
	}
	sender := in.cards.Check(f.Card)
	if sender == nil || sender.Name != l.From || sender.KeyID() != l.FromKey || in.cards.MayUpload(sender) != wire.None {
		return
	}
	if (to.card.Terms().Role.Duty || sender.Terms().Role.Duty) && letter.AlarmSigned(sender.Key, l) {
		pair.ration, pair.latest = ration, append(pair.latest[max(len(pair.latest)-2*wire.AlarmsAtOnce, 0):], l.ID)
		passed.byPair.Put(l.Route, pair)
		to.Tell(&wire.Alarm{Letter: *l, Card: f.Card})
	}
}

// TakeAlarm takes one that this relay owns, and whose tag is true.
func (in *Ingress) TakeAlarm(f *wire.Alarm, sender *card.Card, forSeat bool) {
	l := &f.Letter
	var feed *deliver.Feed
	for _, s := range in.sessions[l.To] {
		if s.feed != nil && s.key == l.ToKey {
			feed = s.feed
		}
	}
	in.feeds.TakeAlarm(f, sender, forSeat, feed)
}
