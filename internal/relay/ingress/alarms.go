package ingress

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/timers"
)

// enterAlarm passes the gate, where the device's own mail may wait.
func (s *session) enterAlarm(f *wire.Alarm) {
	const atOnce = 64
	if f.Letter.From == s.card.Name && s.alarms.Take(s.in.node.Host.Now(), timers.EnteredAlarm, atOnce) {
		f.Card = s.card.Bytes()
		s.fanOut(s.in.node.Roster().Home(f.Letter.To), f, false)
	}
}

// TakeAlarm takes one that this relay owns, and whose tag is true.
func (in *Ingress) TakeAlarm(l *wire.Letter, sender *card.Card, forSeat bool) {
	var feed *deliver.Feed
	for _, s := range in.sessions[l.To] {
		if s.feed != nil && s.key == l.ToKey {
			feed = s.feed
		}
	}
	in.feeds.TakeAlarm(l, sender, forSeat, feed)
}
