package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
)

// A routine keep-alive is one question, the roll. A cell is asked too only if the roll cannot be a proof, or is late.
// Repeats of either wait for the budget's share of questions, so relays that are late are asked little more than usual.
type keepAlives struct {
	rounds    int           // the paths take turns, so each is tried both ways now and then
	keptAt    time.Duration // of the last keep-alive
	headStart time.Duration // of the next, since the last proof was slow
	failures  int           // times that a proof has been late since the last good one
	keeping   host.Alarm
	asking    host.Alarm // is set while a proof is awaited
}

// failedPickBytes is what the six answers from two cells take. They may have half of a thin link.
const failedPickBytes = 600

// AskThrough uses a new path at once if the device needs a proof.
func (m *Monitor) AskThrough(p *links.Path) {
	m.search.sweep.lookForReturn()
	switch {
	case m.rollWillProve():
		if !m.asking.IsSet() {
			m.awaitProof(p)
		}
	case m.search.sweep.mostlyTidal && m.keeping.IsSet(): // only the roll can end an overload
		if m.search.roll.awaited() == nil {
			m.search.roll.hurry()
		}
		if !m.asking.IsSet() {
			m.awaitProof(p)
		}
	case m.failures > 0 && !m.behindAsOf(m.env.Now()) || !m.keeping.IsSet():
		m.ask(p)
	}
	if !m.keeping.IsSet() {
		m.keptAt = m.env.Now()
		m.keepAliveAfter(m.period())
	}
}

// rollWillProve reports whether the device is returning from a blackout, and so needs no proof but the roll that it then calls.
func (m *Monitor) rollWillProve() bool {
	return m.search.sweep.returning() && !m.rollFails && !m.doubtsClock() && !m.env.Keeper.Gate().Rebooted
}

// awaitReturnsRoll takes that call for a keep-alive. What failed in the dark says nothing of the relays.
func (m *Monitor) awaitReturnsRoll(p *links.Path) {
	if m.rollWillProve() {
		m.failures, m.keptAt = 0, m.env.Now()
		m.keepAliveAfter(m.period())
		m.awaitProof(p)
	}
}

func (m *Monitor) keepAliveAfter(wait time.Duration) {
	m.keeping.Set(m.env.Host, m.keptAt+wait, m.keepAlive)
}

func (m *Monitor) nextPath() *links.Path {
	m.rounds++
	return m.links.Nth(m.rounds)
}

func (m *Monitor) keepAlive() {
	if !m.links.Connected() {
		return
	}
	p := m.nextPath()
	m.keptAt = m.env.Now()
	m.keepAliveAfter(m.period())
	m.hooks.KeepingAlive(p)
	m.search.keepAlive(p)
	if !m.asking.IsSet() {
		m.seekThrough(p)
	}
}

// seekThrough awaits a keep-alive's proof. A relay drops a device that says nothing, so one that is spared the roll is asked.
func (m *Monitor) seekThrough(p *links.Path) {
	if m.leftToRoll() && m.search.roll.takes(p) {
		m.awaitProof(p)
	} else {
		m.ask(p)
	}
}

// period is shorter while proofs are slow, so that they come before a sweep must rush. On a thin link the answer may
// come behind a part of a large body, and must still be in time.
func (m *Monitor) period() time.Duration {
	sooner := max(m.headStart, m.links.Budget().PartTime()/2-timers.SlowProof/2)
	return max(m.links.KeepAlive()-sooner, timers.KeepAlive/2) - time.Duration(m.env.Chance.Int64N(int64(time.Second)))
}

// followProof times the next keep-alive. The second proof comes soon, to time the link once the rush of connecting is
// over. The third falls anywhere, so that devices that started together do not ask together.
func (m *Monitor) followProof() {
	m.failures, m.headStart = 0, min(max(m.env.Now()-m.askedAt-timers.SlowProof, 0), timers.KeepAlive/2)
	m.asking.Stop()
	if m.askedAt < m.keptAt-timers.KeepAlive*2/5 && m.vouched > 1 && m.links.Connected() { // it is the last keep-alive but one's
		m.seekThrough(m.links.Nth(m.rounds))
	}
	next := m.period()
	switch {
	case m.vouched == 1 && m.links.Busy():
		// The rush is not over, and the first proofs of others need the relays' time.
		next -= time.Duration(m.env.Chance.Int64N(int64(next / 2)))
	case m.vouched == 1:
		next = m.askedAt - m.keptAt + 2*time.Second + time.Duration(m.env.Chance.Int64N(int64(3*time.Second)))
	case m.vouched == 2:
		next = time.Duration(m.env.Chance.Int64N(int64(next)))
	}
	m.keepAliveAfter(next)
}

// leftToRoll reports whether no cell need be asked. While the roll goes unanswered, one pick in each keep-alive shows
// whether entry relays are only withholding it. More would add to the load that has made it late.
func (m *Monitor) leftToRoll() bool {
	c := m.search.roll.awaited()
	if c == nil || m.rollFails || m.doubtsClock() || m.env.Keeper.Gate().Rebooted {
		return false
	}
	return m.failures == 0 || c.answers == 0 && m.picks > 0 && m.env.Now() < m.pickedAt+timers.KeepAlive-timers.SlowProof
}

func (m *Monitor) awaitProof(p *links.Path) { m.awaitFrom(p, m.env.Now(), m.proofTimeout()) }

// awaitFrom allows longer in a large cell, whose devices may all have started together. The first request leaves
// before any relay has said how large the cell is, so that is looked at when the time is up.
func (m *Monitor) awaitFrom(p *links.Path, askedAt, allowed time.Duration) {
	m.asking.Set(m.env.Host, askedAt+allowed, func() {
		inCrowd, wait := min(m.links.CrowdTime(), timers.SlowProof), m.links.Budget().Wait(budget.Questions)
		switch {
		case inCrowd > allowed:
			m.awaitFrom(p, askedAt, inCrowd)
		case m.links.Behind() && allowed < timers.KeepAlive && !m.links.Passed(askedAt, nil):
			m.awaitFrom(p, askedAt, allowed+timers.SlowProof)
		case m.rollWillProve():
			m.awaitFrom(p, askedAt, m.env.Now()-askedAt+timers.SlowProof)
		case wait > 0:
			m.awaitFrom(p, askedAt, m.env.Now()-askedAt+wait)
		default:
			m.failures++
			m.links.Probe(p)
			m.askAgain(p)
			m.search.step()
		}
	})
}

// askAgain goes through another path. The roll tries those by itself.
func (m *Monitor) askAgain(failed *links.Path) {
	switch {
	case !m.links.Connected():
	case m.links.Doubted(): // the checks that are out will show as much
		m.awaitProof(failed)
	case m.search.sweep.mostlyTidal && m.env.Now() < m.pickedAt+timers.KeepAlive:
		m.awaitProof(failed)
	case m.leftToRoll():
		m.awaitProof(m.search.roll.awaited().path)
	default:
		p := m.nextPath()
		if p == failed { // the ranks have changed, and a second failure would send the device to other cells
			p = m.nextPath()
		}
		m.links.Budget().Charge(budget.Questions, budget.QuestionBytes)
		m.ask(p)
	}
}

// proofTimeout is how long a proof may take. Asking again adds to an overload, so only a device
// that lacks a proof hurries, and only until it has tried each home relay.
func (m *Monitor) proofTimeout() time.Duration {
	if m.failures >= 2 && m.behindAsOf(m.env.Now()) {
		return timers.KeepAlive
	}
	retryTimeout := min(400*time.Millisecond+2*m.links.Budget().RetryTimeout(), timers.SlowestPick)
	if m.proved() || m.failures >= 2 || m.links.Busy() {
		retryTimeout = max(retryTimeout, timers.SlowProof)
	}
	if m.proved() && m.failures == 0 && m.search.sweep.vast() && m.leftToRoll() { // a cell's proof costs relays a dozen packets
		retryTimeout = max(retryTimeout, wholeRoll)
	}
	if m.failures == 0 {
		retryTimeout += m.headStart + m.links.Budget().Queueing()
	} else if m.links.Budget().Thin() {
		retryTimeout += m.links.Budget().Queueing() + linkTime(m.links, 2*failedPickBytes)
	}
	return pace.Backoff(retryTimeout, max(m.failures-2, 0), max(retryTimeout, timers.SlowestRetry))
}
