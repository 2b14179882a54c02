package deliver

import (
	"slices"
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
	trial  []wire.ID // the first letters that went without
	passed int       // how many of those have been answered as they came
	wanted int       // how often the device has asked for letters
}

const trialLetters = 16

func (f *Feed) presumesCards(l *wire.Letter) bool {
	p := &f.presumption
	if l.Form == wire.Converted || p.wanted >= trialLetters/2 || f.turns.Len() < throng || !f.isSlow() {
		return false
	}
	if len(p.trial) < trialLetters {
		p.trial = append(p.trial, l.ID)
		return true
	}
	return p.passed >= trialLetters/2
}

// end follows a letter that has left the window.
func (p *presumption) end(id wire.ID, answered bool) {
	if at := slices.Index(p.trial, id); at >= 0 {
		if p.trial[at] = (wire.ID{}); answered {
			p.passed++
		}
	}
}
