package rollcall

import "slices"

// A round of look-ups takes a minute for each person on a thin link. So each batch also asks, for as many bytes again,
// whether the phones of those who are safe have been revoked or replaced. That covers about 30 people for each name in the batch.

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
	var safe []string
	for i := range len(people) {
		if p := people[(first+i)%len(people)]; p.state == Safe && !slices.Contains(batch.names, p.name) {
			if safe = append(safe, p.name); len(safe) > batchSize {
				break
			}
		}
	}
	taken, bytes := s.Cards.Screen(safe, len(batch.names)*lookUpBytes)
	if taken < len(safe) {
		w.screenFrom = safe[taken]
	}
	return bytes
}
