package owner

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// serveAlarm takes an alarm only to or from a device of a duty address. The tag comes first, since it is cheap, and no entry relay
// can make one.
func (o *Owner) serveAlarm(device roster.Key, f *wire.Alarm) {
	l := &f.Letter
	if !o.node.Owns(l.To) {
		o.passAlarm(f)
		return
	}
	sender, reason := o.uploader(device, &wire.Upload{Letter: *l, Card: f.Card})
	if reason != wire.None || o.cards.MayUpload(sender) != wire.None {
		return
	}
	to, pair := o.cards.View(l.To), o.pairs.With(device)
	if !to.Holds(l.ToKey) || pair == nil || !pair.CheckLetterTag(letter.AlarmRef(l), f.Tags[o.node.Seat()]) {
		return
	}
	if isSeat(to.Holder) || isSeat(sender) {
		o.alarmed(f, sender, isSeat(to.Holder))
	}
}

func isSeat(c *card.Card) bool { return c.Terms().Role.Duty }
