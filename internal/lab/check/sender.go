package check

import (
	"slices"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/workload"
)

const (
	// maxBody is the largest body that a device must accept.
	maxBody = 8 << 20

	// reportDelay is how long after a device decides something its program may hear of it.
	reportDelay = 2 * second

	// signingDelay is how much earlier than its publication a roster may be dated.
	signingDelay = 2 * second
)

// rostersOf checks P1 for one device. A restore lowers its highest version to
// the one in the snapshot, and no further.
func (j *judge) rostersOf(d *device) {
	var highest uint64
	life := 0
	for _, r := range d.reports {
		if now := d.life(r.at); now != life {
			life, highest = now, d.reports.at(d.restores[now-1].snapshot-1).version
		}
		version := r.value.version
		switch p := j.roster(version); {
		case p == nil || p.sum != r.value.sum:
			j.violate(Unpublished, "device %d held version %d with sum %q at %s", d.number, version, r.value.sum, j.when(r.at))
		case r.at+j.skew()+reportDelay < p.at:
			j.violate(Unpublished, "device %d held version %d at %s, before its publication at %s", d.number, version, j.when(r.at), j.when(p.at))
		}
		if version < highest {
			j.violate(Rollback, "device %d went from version %d to %d at %s", d.number, highest, version, j.when(r.at))
		}
		highest = max(highest, version)
	}
}

// answersOf checks P4 for one device: that it refused the sends that it had to, and no others.
func (j *judge) answersOf(d *device) {
	type known struct {
		life    int
		version uint64
	}
	knewExpired := map[known]int64{}
	for _, m := range d.sent {
		held := d.reports.at(m.handed).version
		switch {
		case m.accepted != never:
			at, knew := knewExpired[known{m.life, held}]
			j.acceptance(d, m, knew && at <= m.handed)
		case m.refused != never:
			j.refusal(d, m)
			key := known{m.life, d.reports.at(m.refused).version}
			if _, ok := knewExpired[key]; !ok && m.why == history.WhyExpired && key.version == held {
				knewExpired[key] = m.refused
			}
		case min(m.saved, m.received) == never && !d.killedBetween(m.handed, never):
			j.violate(Unanswered, "%s", j.describe(m))
		}
	}
}

// acceptance judges an accepted send. The device decided at some time between
// being handed it and answering, so any roster that it held then may justify it.
func (j *judge) acceptance(d *device, m *message, knewExpired bool) {
	var last *published
	for _, r := range d.reports.during(m.handed, m.accepted) {
		p := j.roster(r.value.version)
		if p == nil || m.handed < p.expires {
			return
		}
		last = p
	}
	if last == nil {
		return
	}
	var slow int64
	for _, c := range d.clock.during(m.handed-reportDelay, m.accepted) {
		slow = max(slow, -c.value)
	}
	late := m.handed - last.expires
	if !knewExpired && late < slow && late < j.unmeasured(d, m.handed) {
		j.Excused[SlowClock]++
		return
	}
	j.violate(SentExpired, "%s; version %d expired at %s", j.describe(m), last.version, j.when(last.expires))
}

// unmeasured returns how far a device that cannot trust its wall clock may be
// behind at a time: it knows when its rosters were signed and how long it has
// run since it got them, but not how long they travelled or it was down.
func (j *judge) unmeasured(d *device, t int64) int64 {
	behind := never
	for _, r := range d.reports.during(0, t) {
		p := j.roster(r.value.version)
		if p == nil {
			continue
		}
		lag := r.at - p.at + signingDelay
		for _, o := range d.outages {
			if o.from >= r.at && o.from <= t {
				lag += min(o.to, t) - o.from
			}
		}
		for _, back := range d.restores {
			if back.restarted > r.at && back.restarted <= t {
				lag += back.restarted - back.snapshot
			}
		}
		behind = min(behind, lag)
	}
	return behind
}

func (j *judge) refusal(d *device, m *message) {
	if m.received != never {
		j.violate(RefusedArrived, "%s was refused as %q and arrived at %s", j.describe(m), m.why, j.when(m.received))
	}
	if m.size > maxBody || m.why == history.WhyExpired && j.mayBeExpired(d, m) {
		return
	}
	j.violate(RefusedWrongly, "%s was refused as %q under version %d", j.describe(m), m.why, d.reports.at(m.refused).version)
}

// mayBeExpired reports whether the device's clock had, at any time while it
// held its roster, passed that roster's expiry. Once seen expired, it stays so.
func (j *judge) mayBeExpired(d *device, m *message) bool {
	for _, r := range d.reports.during(m.handed, m.refused) {
		p := j.roster(r.value.version)
		if p == nil || m.refused+j.skew() >= p.expires {
			return true
		}
		for _, c := range d.clock.during(d.firstHolds(p.version)-reportDelay, m.refused) {
			if m.refused+c.value >= p.expires {
				return true
			}
		}
	}
	return false
}

// savesOf checks that each "saved" that a device showed had the proof that rule 7 asks for.
func (j *judge) savesOf(d *device) {
	for _, m := range d.sent {
		if m.saved == never || len(*m.relays) == 0 {
			continue // with no relays it stands on the recipient's word, and must have arrived
		}
		relays := *m.relays
		// The device may have decided just before a crash, and told its program afterwards.
		decided := m.saved - reportDelay
		for _, o := range slices.Backward(d.outages) {
			if o.from <= m.saved && o.to >= decided {
				decided = min(decided, o.from-reportDelay)
			}
		}
		held := d.reports.during(max(decided, m.handed), m.saved)
		enough := func(r timed[report]) bool { return distinct(relays, j.roster(r.value.version).owners(m.to)) >= 2 }
		if distinct(relays, nil) < 2 || len(held) > 0 && !slices.ContainsFunc(held, enough) {
			version := d.reports.at(m.saved).version
			j.violate(FalseSaved, "%s counted %q at %s; under version %d its relays are %q",
				j.describe(m), relays, j.when(m.saved), version, j.roster(version).owners(m.to))
			continue
		}
		j.removedWord(m)
	}
}

// distinct counts the different names that are among the owners; all, if the owners are unknown.
func distinct(names, owners []string) int {
	n := 0
	for i, name := range names {
		if !slices.Contains(names[:i], name) && (owners == nil || slices.Contains(owners, name)) {
			n++
		}
	}
	return n
}

// removedWord judges a save that needed the receipt of a relay removed before
// the send. That is fair only while honest relays may still be on the old roster.
func (j *judge) removedWord(m *message) {
	var by *published
	seated := 0
	for _, name := range *m.relays {
		if p := j.removedBy[name]; p != nil && p.at < m.handed {
			by = p
		} else {
			seated++
		}
	}
	if by == nil || seated >= 2 {
		return
	}
	j.Figures.Messages.SavedOnRemoved++
	spread := by.at
	for _, s := range j.steps {
		if s.Op == workload.HoldRoster && len(s.Relays) > 0 && s.at < m.handed {
			spread = max(spread, s.at+s.ForMS*millisecond)
		}
	}
	if m.handed > spread+rosterDeadline {
		j.violate(FrozenSaved, "%s counted %q; version %d removed one of them at %s", j.describe(m), *m.relays, by.version, j.when(by.at))
	}
}
