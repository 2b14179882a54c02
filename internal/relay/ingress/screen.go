package ingress

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// mostScreenedEnds bounds what one question brings to a thin link. The device asks about the others again.
const mostScreenedEnds = 4

// screen gives a device the records of those names whose keys have ended, among some that it takes to be held.
// That reads many rows, so it shares the ration of the lists of senders.
func (s *session) screen(keys []wire.HeldKey) {
	if len(keys) == 0 || !s.pages.Take(s.in.node.Host.Now(), timers.SendersPage, 4) {
		return
	}
	told := 0
	for _, held := range keys {
		isHeld := func(id wire.KeyID) bool { return wire.HeldKeyOf(held.Name, id) == held }
		if told < mostScreenedEnds && slices.ContainsFunc(s.in.cards.View(held.Name).EndedKeys(), isHeld) {
			s.contact.Send(s.in.cards.Answer(held.Name))
			told++
		}
	}
}
