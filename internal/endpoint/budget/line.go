package budget

import "time"

// Several parts spend the Background share. If each waited until nothing was owed, the one whose alarm goes off first
// would win every time. So each waits only for what was owed when it came.

// A Place is one part's in the line for the Background share. The zero value is not in line.
type Place struct {
	taken bool
	until time.Duration
}

// Leave follows the spending of a turn.
func (p *Place) Leave() { p.taken = false }

// WaitInLine is how long it is until a part's turn, which lasts until it leaves.
func (b *Budget) WaitInLine(p *Place) time.Duration {
	now, wait := b.now(), b.Wait(Background)
	if !p.taken {
		p.taken, p.until = true, now+wait
	}
	return max(min(wait, p.until-now), b.heldUntil-now, 0)
}
