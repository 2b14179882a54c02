package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
)

// preferences keeps the home relays told how the device wants its mail.
type preferences struct {
	env     *env.Env
	budget  *budget.Budget
	ranked  *ranking
	crowd   *crowd
	metered func() bool // may be nil

	toldAt  time.Duration // when a relay was last told its rank
	telling host.Alarm    // see tellOfLoss
	// substitute is the standby that last pushed a letter first in an overload, or nil.
	substitute *Path
	// watchfulUntil is when standbys may rest again. One that fell silent in its rest may have been forgotten by an address translator.
	watchfulUntil time.Duration
	// patience is the least retry timeout to tell, while the home relays are known to be late.
	patience, patientUntil time.Duration
}

// mayRest reports whether the standbys can do with fewer heartbeats, which are a third of an idle device's bytes. The lead's
// still show a dead link as soon. A slow link needs them all, since it has none of P3's minute to spare.
func (pr *preferences) mayRest() bool {
	if pr.metered == nil || !pr.metered() || pr.budget.RetryTimeout() > timers.SlowestResting || pr.budget.Thin() {
		return false
	}
	isAway := func(p *Path) bool { return !p.AtHome() || !p.direct() }
	return len(*pr.ranked) == 3 && !slices.ContainsFunc(*pr.ranked, isAway) && pr.env.Now() >= pr.watchfulUntil
}

// noteSilent follows a path that is given up.
func (pr *preferences) noteSilent(p *Path) {
	if p.prefer != nil && p.prefer.Resting {
		pr.watchfulUntil = pr.env.Now() + timers.Watchful
	}
}

// mailLead is the best home relay, unless a standby has taken its mail over for as long as an overload lasts.
func (pr *preferences) mailLead() *Path {
	if p := pr.substitute; p != nil && !p.closed && p.AtHome() && pr.env.Now() < pr.budget.HeldUntil() {
		return p
	}
	return lists.Find(*pr.ranked, (*Path).AtHome)
}

// TellPreference tells each home relay its rank, the retry timeout and the downlink's rate, if one
// has changed enough to be worth the bytes. Only a new rank or a doubled timeout is told at once.
// Otherwise jitter would make a busy device send more of these than letters.
func (l *Set) TellPreference() { l.preferences.tell() }

func (pr *preferences) tell() {
	if pr.env.Now() < pr.toldAt+timers.PreferenceRest {
		pr.tellBelow(0)
	} else {
		pr.tellBelow(1.0 / 2)
	}
}

// tellBelow counts a fall in retry timeout as a change only past a share of what was told.
func (pr *preferences) tellBelow(share float64) {
	// Only handshakes and look-ups time the downlink, and two lost packets would make it seem thin for
	// good. It is hardly ever slower than the uplink.
	now := wire.Prefer{RetryTimeout: min(pr.budget.AckTimeout(), wire.MaxRetryTimeout), Rate: pr.budget.BestRate(), Alarms: true}
	if pr.env.Now() < pr.patientUntil {
		now.RetryTimeout = max(now.RetryTimeout, pr.patience)
	}
	rise := 5.0 / 4
	if share == 0 { // or a timeout that grows with each late answer would cost three frames each time
		rise = 2
	}
	lead, standbyRank := pr.mailLead(), now.Rank
	for _, p := range *pr.ranked {
		if p.seat == nil {
			continue
		}
		now.Rank = 0
		if p != lead {
			standbyRank = min(standbyRank+1, 2)
			now.Rank = standbyRank
		}
		if p.sounded {
			now.Rank = 0
		}
		if pr.budget.TwoWays() && !pr.budget.Cramped() {
			now.CopyDelay = pr.budget.CopyDelayAt(now.Rank)
		}
		now.Resting = now.Rank > 0 && pr.mayRest()
		was := p.prefer
		if was == nil || was.Rank != now.Rank || was.Resting != now.Resting || now.Rank == 1 && (was.CopyDelay == 0) != (now.CopyDelay == 0) ||
			now.RetryTimeout.Seconds() > was.RetryTimeout.Seconds()*rise || now.RetryTimeout.Seconds() < was.RetryTimeout.Seconds()*share ||
			share > 0 && (now.Rate > 4*was.Rate || now.Rate < was.Rate/2 || (now.CopyDelay-was.CopyDelay).Abs() > was.CopyDelay/4) {
			p.prefer, pr.toldAt = new(now), pr.env.Now()
			pr.budget.Occupy(requestBytes)
			p.link.Send(p.prefer)
			if was != nil && was.Resting && !now.Resting {
				p.wake()
			}
		} else if now.RetryTimeout > was.RetryTimeout*5/4 {
			pr.telling.NoLater(pr.env.Host, pr.toldAt+timers.PreferenceRest, pr.tell)
		}
	}
}

// tellOfLoss tells the home relays their new ranks after a path has closed. When a relay dies, all its
// devices find out in one moment, and their frames would hold up the cell's uploads for seconds. So a
// large cell spreads them. Meanwhile the standby steps in, and any mail makes the device tell at once.
func (pr *preferences) tellOfLoss() {
	covered := slices.ContainsFunc(*pr.ranked, func(p *Path) bool { return p.prefer != nil && p.prefer.Rank <= 1 })
	span := pr.crowd.span(timers.RankSpanPerDevice)
	if !covered || span < timers.LeastRankSpan {
		pr.tell()
		return
	}
	pr.telling.NoLater(pr.env.Host, pr.env.Now()+pr.crowd.draw(span), pr.tell)
}

// Suspect notes that a relay has passed on a false proof.
func (l *Set) Suspect() { l.suspiciousUntil = l.env.Now() + timers.Suspicion }

// Suspicious reports whether requests should ask for all three proofs, not the first two.
func (l *Set) Suspicious() bool { return l.env.Now() < l.suspiciousUntil }
