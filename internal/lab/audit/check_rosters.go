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
	for _, r := range s[status] {
		j.expect(onlyUp, r.Version >= last.Version, "%s went from version %d to %d at %s", name, last.Version, r.Version, r.At)
		j.expect(durable, r.Pos >= last.Pos && r.Seq >= last.Seq, "%s's inbox and outbox went from %d and %d to %d and %d at %s", name, last.Pos, last.Seq, r.Pos, r.Seq, r.At)
		last = r
		own := j.between(r.Version, r.Version)
		if j.expect(onlySigned, len(own) == 1, "%s holds version %d, which was never published", name, r.Version); len(own) != 1 {
			continue
		}
		if r.Began.After(own[0].Expires) {
			j.expect(stopsExpired, !r.CanSend, "%s says at %s that it can send under version %d", name, r.At, r.Version)
		}
		for _, relay := range r.Relays {
			j.expect(burnedLeft, own[0].Seats[relay] != "", "%s is connected to %s under version %d, at %s", name, relay, r.Version, r.At)
		}
	}
	if len(s[up]) > 0 {
		for i := 1; i < len(j.rosters); i++ {
			j.judgeSpread(name, s, j.rosters[i-1], j.rosters[i])
		}
	}
	newest := j.rosters[len(j.rosters)-1].Version
	for _, r := range s[finished] {
		j.expect(rosterInTime, r.Version == newest, "%s ended with version %d, not %d", name, r.Version, newest)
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
		j.counts["sends refused"]++
		j.expect(refusalClean, m.answer.Code == "expired" && anyExpired, "%s was refused with %s: %s", m, m.answer.Code, m.answer.Text)
		j.expect(refusalClean, m.arrival == nil, "%s was refused, and arrived", m)
	}
}

// judgeReceipts wants two of the recipient's relays, seated together in a roster no older than the send.
func (j *judgement) judgeReceipts(s story, m *mail, shown record) {
	statuses := j.stories[m.call.Peer][status]
	if len(statuses) == 0 {
		return // its record is incomplete, which is reported
	}
	relays := slices.Compact(slices.Sorted(slices.Values(shown.Relays)))
	proven := slices.ContainsFunc(j.between(s.heldBefore(m.call.At), 0), func(roster record) bool {
		owners := slices.DeleteFunc(slices.Clone(relays), func(relay string) bool { return roster.Seats[relay] != statuses[0].Cell })
		return len(owners) >= 2
	})
	j.expect(savedProven, proven, "%s was saved on the word of %v", m, shown.Relays)
}
