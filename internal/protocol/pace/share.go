package pace

import "time"

// A Share is the part of a link that one kind of traffic may take.
type Share struct {
	OneIn   int           // it gets the link's rate divided by this
	Ceiling int           // and at most this many bytes a second, whatever the rate seems to be
	Burst   time.Duration // after a rest, it may spend this long's worth at once
}

// Copies is the share of the second copies of texts (rule 17), in each direction. The ceiling, about
// twenty texts a second, keeps a busy device from doubling its relays' load.
var Copies = Share{OneIn: 4, Ceiling: 10_000, Burst: 2 * time.Second}

// An Account holds traffic to its Share. It may be overdrawn once, so any size gets through.
type Account struct {
	paidUntil time.Duration
	price     int // the bytes a second at which the debt is being paid, on average
}

// Rate is the share's part of a link's rate.
func (s Share) Rate(linkRate int) int { return min(max(linkRate, LeastRate)/s.OneIn, s.Ceiling) }

// Wait is how long it is until more may be spent.
func (a *Account) Wait(share Share, now time.Duration) time.Duration {
	return max(a.paidUntil-share.Burst-now, 0)
}

// Spend charges bytes that were sent on a link of that rate. Negative bytes are a refund.
func (a *Account) Spend(share Share, now time.Duration, bytes, rate int) {
	owed, price := max(a.paidUntil-now, 0), share.Rate(rate)
	cost := Transfer(bytes, price)
	if cost > 0 {
		a.price = int((owed.Seconds()*float64(a.price)+float64(bytes))/(owed+cost).Seconds() + 0.5)
	}
	a.paidUntil = now + owed + cost
}

// repricing is how many times quicker a link must prove before a debt shrinks. Less may be an error of its measure.
const repricing = 4

// Reprice has a debt that was run up on what seemed a far slower link paid at this one's rate.
func (a *Account) Reprice(share Share, now time.Duration, rate int) {
	if price := share.Rate(rate); a.paidUntil > now && price >= repricing*a.price {
		a.paidUntil, a.price = now+(a.paidUntil-now)/time.Duration(price)*time.Duration(a.price), price
	}
}

// MayShrink reports whether Reprice could do that on some link.
func (a *Account) MayShrink(share Share) bool { return share.Ceiling >= repricing*a.price }
