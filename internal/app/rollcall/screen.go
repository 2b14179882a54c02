package rollcall

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A round of look-ups takes a minute for each person on a thin link. So each batch also asks, for as many bytes again,
// whether the phones of those who are safe have been revoked or replaced. That covers about 30 people for each name in the batch.
// Relays reply with the keys that have lately ended, and whoever is safe by one of those is asked about next.

// screen returns what that costs.
func (s *Set) screen(c *call, batch *lookUps) (bytes int) {
	if !c.mine || len(batch.names) == 0 || c.counts[Safe] == 0 {
		return 0
	}
	w, people := &c.watch, s.listing(c)
	if w.screenFrom == "" { // a phone may never run for longer than one batch
		w.screenFrom = people[s.Env.Chance.IntN(len(people))].name
	}
	first, _ := slices.BinarySearchFunc(people, w.screenFrom, listed.compare)
	safe := slices.Clone(w.suspects)
	for i := range len(people) {
		if p := people[(first+i)%len(people)]; p.state == Safe && !slices.Contains(batch.names, p.name) {
			if safe = append(safe, p.name); len(safe) > batchSize {
				break
			}
		}
	}
	taken, bytes := s.Cards.Screen(safe, len(batch.names)*lookUpBytes)
	if taken < len(safe) && taken >= len(w.suspects) {
		w.screenFrom = safe[taken]
	}
	// A relay sends only a few records at once, and one that lies can make anyone a suspect.
	w.suspects = w.suspects[min(taken, len(w.suspects), wire.MaxScreenedEnds):]
	return bytes
}

// followRumours gives each open table its suspects.
func (s *Set) followRumours() {
	ended := make(map[wire.EndedKey]bool)
	for _, key := range s.Cards.RumouredEnds() {
		ended[key] = true
	}
	for _, c := range s.calls {
		if len(ended) == 0 || !c.mine || !s.watched(c) {
			continue
		}
		for _, row := range s.listing(c) {
			if w := &c.watch; ended[row.key] && row.state == Safe && len(w.suspects) < batchSize && !slices.Contains(w.suspects, row.name) {
				w.suspects = append(w.suspects, row.name)
			}
		}
	}
}
