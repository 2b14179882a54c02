//go:build linux

package main

import (
	"slices"
	"sort"
	"time"
)

const (
	rosterLimit = 60 * time.Second
	// A device counts time from the signer's clock too, so it may refuse early by the skew between them.
	skew = 2 * time.Second
	// Two machines' clocks agree to within this.
	jitter = 250 * time.Millisecond
)

// statusFrom is the index of a device's first status at or after a time.
func (s story) statusFrom(t time.Time) int {
	return sort.Search(len(s[status]), func(i int) bool { return !s[status][i].At.Before(t) })
}

// heldBefore is the last version that a device showed before a time.
func (s story) heldBefore(t time.Time) uint64 {
	if i := s.statusFrom(t); i > 0 {
		return s[status][i-1].Version
	}
	return 0
}

// between lists the rosters that a device can have held, from one version to another. Zero is unknown.
func (j *judgement) between(low, high uint64) []record {
	return slices.DeleteFunc(slices.Clone(j.rosters), func(r record) bool { return r.Version < low || high != 0 && r.Version > high })
}

// judgeRosters excuses no outage: a scenario must leave each device a path within the 60 s.
func (j *judgement) judgeRosters(name string, s story) {
	for _, r := range s[exported] {
		j.expect(onlySigned, slices.ContainsFunc(j.rosters, func(p record) bool { return p.Sum == r.Sum }), "%s holds a roster that was never published, at %s", name, r.At)
	}
	for _, r := range s[offered] {
		p := map[string]promise{"old": onlyUp, "altered": onlySigned}[r.Text]
		j.expect(p, r.Code == "roster_refused", "%s answered %q to an %s roster at %s", name, r.Code, r.Text, r.At)
	}
	var last record
	isHeir := name != nameOf(name)
	for _, r := range s[status] {
		j.expect(onlyUp, r.Version >= last.Version, "%s went from version %d to %d at %s", name, last.Version, r.Version, r.At)
		j.expect(durable, r.Pos >= last.Pos && r.Seq >= last.Seq, "%s's inbox and outbox went from %d and %d to %d and %d at %s", name, last.Pos, last.Seq, r.Pos, r.Seq, r.At)
		j.expect(noFalseAlarm, r.State == "" || r.State == "restored" && isHeir, "%s's status says %q at %s", name, r.State, r.At)
		last = r
		own := j.between(r.Version, r.Version)
		j.expect(onlySigned, len(own) == 1, "%s holds version %d, which was never published", name, r.Version)
		if len(own) != 1 {
			continue
		}
		if r.Began.After(own[0].Expires) {
			j.expect(stopsExpired, !r.CanSend, "%s says at %s that it can send under version %d", name, r.At, r.Version)
		}
		for _, relay := range r.Relays {
			j.expect(burnedLeft, own[0].Seats[relay] != "", "%s is connected to %s under version %d, at %s", name, relay, r.Version, r.At)
		}
	}
	for i := 1; i < len(j.rosters) && len(s[up]) > 0; i++ {
		// Relays owe a revoked phone nothing.
		if !s.revokingBy(j.rosters[i].At.Add(rosterLimit)) {
			j.judgeSpread(name, s, j.rosters[i-1], j.rosters[i])
		}
	}
	newest := j.rosters[len(j.rosters)-1].Version
	for _, r := range s[finished] {
		j.expect(rosterInTime, r.Version == newest || len(s[revoking]) > 0, "%s ended with version %d, not %d", name, r.Version, newest)
	}
}

func (j *judgement) judgeSpread(name string, s story, before, roster record) {
	from := slices.MaxFunc([]time.Time{roster.At, s[up][0].At}, time.Time.Compare)
	deadline := from.Add(rosterLimit)
	if i := slices.IndexFunc(s[status], func(r record) bool { return r.Version >= roster.Version }); i >= 0 {
		took := s[status][i].At.Sub(from)
		j.longest["wait for a roster, outages included"] = max(j.longest["wait for a roster, outages included"], took)
		j.expect(rosterInTime, took <= rosterLimit, "%s took %s to show version %d", name, took, roster.Version)
	} else if n := len(s[status]); n > 0 && s[status][n-1].Began.After(deadline) {
		j.expect(rosterInTime, false, "%s never showed version %d", name, roster.Version)
	}
	for _, r := range s[status] {
		if !r.Began.After(deadline) {
			continue
		}
		for _, relay := range r.Sockets {
			burned := before.Seats[relay] != "" && roster.Seats[relay] == ""
			j.expect(burnedLeft, !burned, "%s has a socket to %s at %s", name, relay, r.At)
		}
	}
}

// judgeAnswer holds a send's answer against the rosters under which it can have been decided.
func (j *judgement) judgeAnswer(s story, m *mail) {
	held := j.between(s.heldBefore(m.call.At), m.answer.Version)
	anyValid := slices.ContainsFunc(held, func(r record) bool { return r.Expires.After(m.call.At) })
	anyExpired := slices.ContainsFunc(held, func(r record) bool { return r.Expires.Before(m.answer.At.Add(skew)) })
	if !anyValid {
		j.expect(stopsExpired, m.answer.Code != "", "%s was accepted under an expired roster", m)
	}
	if m.answer.Code != "" {
		j.counts["sends refused as "+m.answer.Code]++
		cause := m.answer.Code == "expired" && anyExpired || m.answer.Code == "revoked" && s.revokingBy(m.answer.At) ||
			m.answer.Code == "no_team" && !j.hadTeam(s, m)
		j.expect(refusalClean, cause, "%s was refused with %s: %s", m, m.answer.Code, m.answer.Text)
		j.expect(refusalClean, m.arrival == nil, "%s was refused, and arrived", m)
	}
}

// judgeReceipts wants two of the recipient's relays, seated together in a roster no older than the send.
func (j *judgement) judgeReceipts(s story, m *mail, shown record) {
	relays := slices.Compact(slices.Sorted(slices.Values(shown.Relays)))
	proven := slices.ContainsFunc(j.between(s.heldBefore(m.call.At), 0), func(roster record) bool {
		home := j.homeUnder(roster, m.call.Peer)
		return len(slices.DeleteFunc(slices.Clone(relays), func(relay string) bool { return roster.Seats[relay] != home })) >= 2
	})
	j.expect(savedProven, proven, "%s was saved on the word of %v", m, shown.Relays)
}

// homeUnder is a name's cell: its first, or the last that it showed once a cell has come or gone.
func (j *judgement) homeUnder(roster record, name string) string {
	if len(roster.Seats) != len(j.rosters[0].Seats) {
		for _, folder := range []string{name + heirSuffix, name} {
			if statuses := j.stories[folder][status]; len(statuses) > 0 {
				return statuses[len(statuses)-1].Cell
			}
		}
	}
	return j.homes[name]
}

// judgeVerdicts holds each "safe to burn" against the times when a relay is known to have been stopped.
func (j *judgement) judgeVerdicts() {
	for _, v := range j.stories[""][verdicts] {
		for _, relay := range v.Relays {
			s, stopped := j.stories[relay], false
			for _, r := range s[down] {
				woke := func(w record) bool { return w.At.After(r.At) && w.At.Before(v.At.Add(jitter)) }
				stopped = stopped || r.At.Before(v.Began.Add(-jitter)) && !slices.ContainsFunc(s[up], woke) && !slices.ContainsFunc(s[resumed], woke)
			}
			j.expect(trueVerdicts, !stopped, "%s's cell was called safe at %s", relay, v.At)
		}
	}
}
