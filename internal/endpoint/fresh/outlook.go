package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/endpoint/ways"
)

// Outlook says from when the device is short. Proofs and the roll run end to end, and an honest relay that has a newer
// roster gives no word. So a way that hides such relays makes the device short, and it tries the others (P3).
func (m *Monitor) Outlook() ways.Outlook {
	s := m.search
	pollTime := m.links.ConnectTime() + 3*m.links.Budget().RoundTrip() + linkTime(m.links, searchBytes)
	outlook := ways.Outlook{Mirrors: s.mirrors.answerDue(pollTime), Unheard: m.links.Unheard(), Settles: s.wokeAt}
	switch {
	case m.links.Revoked(): // relays refuse it by every way
		outlook.Relays = m.env.Now() + timers.IdlePass
	case m.links.HomeReached() >= 2 && m.proved():
		outlook.Relays, outlook.Linked = s.sweep.wordDue(), true
	}
	if outlook.Relays > m.env.Now() {
		s.wholeAt = m.env.Now()
	}
	if m.links.Budget().Measured() && s.wholeAt <= s.wokeAt {
		// The first roll may need two more paths. One lying relay must not make a device show its bridges.
		longest := timers.LongestSearch
		if m.links.Dialer().Indirect() && !m.links.Budget().MeasuredThin() {
			longest = timers.WayTrial // its gate may hide a burn, and the next needs the rest of P3's minute
		}
		outlook.Settles += min(max(s.linkDelay(searchBytes), 2*timers.RollRetry), longest)
	}
	return outlook
}

// wordDue is when the device will lack the latest roll's word from a third of the relays and more.
func (s *sweep) wordDue() time.Duration {
	s.hearLinks()
	heard := make([]time.Duration, 0, usualRelays)
	for _, t := range s.targets {
		heard = append(heard, t.heardAt)
	}
	slices.Sort(heard)
	asOf := heard[len(heard)/3]
	if asOf == 0 {
		return 0
	}
	return asOf + timers.KeepAlive + s.rollTime()
}

// answerDue is when no mirror will have answered its latest poll, for which each has some time.
func (w *mirrors) answerDue(allowed time.Duration) (due time.Duration) {
	notYet := w.env.Now() + timers.IdlePass
	if len(w.all) == 0 {
		return notYet
	}
	for _, m := range w.all {
		if _, answered := w.answerSince(m, m.owedSince); answered || m.owedSince == 0 {
			return notYet
		}
		if _, lately := w.answerSince(m, m.owedSince-timers.MirrorEvery); lately && w.links.Dialer().Indirect() {
			due = max(due, m.owedSince+w.links.Budget().RoundTrip()) // its connection is open
		} else {
			due = max(due, m.owedSince+allowed)
		}
	}
	return due
}

// CallRoll asks for every relay's word now.
func (m *Monitor) CallRoll() { m.search.roll.hurry() }

// TryAgain visits the silent relays and mirrors without the usual wait, since another way may reach them.
func (m *Monitor) TryAgain() {
	s := m.search
	var stalled []*links.Path
	for _, t := range s.sweep.targets {
		if p := t.guest; p != nil && t.state != unvisited && p.TakesWorseWay() && p.MovedAt() <= m.env.Now() {
			stalled = append(stalled, p)
			t.endDial(silent)
		}
		if t.state == silent || t.state == claiming {
			t.state = asked
			if t.guest != nil {
				t.state = dialling
			}
			t.forgive()
		}
	}
	m.links.Close(stalled...)
	for _, mirror := range s.mirrors.all {
		if _, answered := s.mirrors.answerSince(mirror, mirror.owedSince); !answered {
			m.env.Keeper.Poll([]string{mirror.url})
		}
	}
	s.step()
}
