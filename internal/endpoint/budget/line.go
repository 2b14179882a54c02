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

// WaitInLine is how long a part waits before it asks again, or zero if it is its turn. That lasts until it leaves.
func (b *Budget) WaitInLine(p *Place) time.Duration {
	now, wait := b.now(), b.Wait(Background)
	if !p.taken {
		p.taken, p.until = true, now+wait
	}
	if b.accounts[Background].MayShrink(shares[Background]) {
		wait = min(wait, lookAgain)
	}
	return max(min(wait, p.until-now), b.heldUntil-now, 0)
}

// lookAgain is how long a part waits at a time, while a quicker link would shorten its wait.
const lookAgain = 10 * time.Second

// quickRate, in bytes a second, is four times that of the link for which the share has its ceiling.
const quickRate = 32_000

// CostAtStart is what a poll that each run makes only once takes from the Background share. On a quick link
// that is its 32nd of the rate, without the ceiling that keeps repeated polls cheap.
func (b *Budget) CostAtStart(bytes int) int {
	if share := shares[Background]; b.Rate() >= quickRate {
		return max(bytes*share.Ceiling*share.OneIn/b.Rate(), 1)
	}
	return bytes
}
