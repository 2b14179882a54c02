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
