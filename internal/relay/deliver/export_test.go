package deliver

const FewPostponed = fewPostponed

// Limit lowers the bounds for all feeds together.
func (all *Feeds) Limit(watches, postponed int) {
	all.mostWatches, all.mostPostponed = watches, postponed
}

// Totals is what counts against those.
func (all *Feeds) Totals() (watches, postponed int) { return all.watches, all.postponed }

// Looks counts the times that a feed has looked for a stream's next letter.
func (all *Feeds) Looks() int { return all.looks }
