package deliver

import (
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A device that has just written to many has all their cards. Sent again with their replies, those would be a fifth of
// what its link carries. If it has lost one after all, it asks for that letter, which then comes with the card.

// rememberedCorrespondents is enough for a roll call of a whole network.
const rememberedCorrespondents = 1 << 16

// correspondents says when a key last wrote to another in a bundle.
type correspondents = *recent.Map[[2]wire.KeyID, time.Duration]

// NoteBundled takes the route of a letter that one of the cell's devices has sent in a bundle.
func (all *Feeds) NoteBundled(route *wire.Route) {
	if all.written == nil {
		all.written = recent.New[[2]wire.KeyID, time.Duration](rememberedCorrespondents)
	}
	all.written.Put([2]wire.KeyID{route.FromKey, route.ToKey}, all.node.Host.Now())
}

// hasCardFor reports whether a letter's recipient has lately written to its sender.
func (all *Feeds) hasCardFor(l *wire.Letter) bool {
	if all.written == nil || l.Form == wire.Converted {
		return false
	}
	at, wrote := all.written.Get([2]wire.KeyID{l.ToKey, l.FromKey})
	return wrote && all.node.Host.Now() < at+timers.RepliesToMany
}

// A presumption is for a relay that did not carry the bundles, and has since become the lead. A throng of senders on a slow link is most
// likely replying. So a few letters go without cards, and all do once the device has had those and has not asked for them again.
type presumption struct {
	tried, ended int // letters that went without; and any that have been answered or recalled since the last of those
	wanted       int // how often the device has asked for letters
}

const trialLetters = 16

func (f *Feed) presumesCards(l *wire.Letter) bool {
	p := &f.presumption
	if l.Form == wire.Converted || p.wanted >= trialLetters/2 || f.turns.Len() < throng || !f.isSlow() {
		return false
	}
	if p.tried < trialLetters {
		p.tried, p.ended = p.tried+1, -len(f.flights)
		return true
	}
	return p.ended > 0
}
