//go:build linux

package main

import (
	"maps"
	"slices"
	"time"
)

func (s story) revokingBy(t time.Time) bool {
	return len(s[revoking]) > 0 && s[revoking][0].At.Before(t.Add(jitter))
}

// outBy reports whether a phone's revocation must have been in force. A relay that did not confirm it
// has as long to hear as a roster has to spread.
func (s story) outBy(t time.Time) bool {
	if len(s[revoked]) == 0 {
		return false
	}
	r := s[revoked][0]
	return len(r.Relays) == 0 && r.At.Add(jitter).Before(t) || r.At.Add(rosterLimit).Before(t)
}

func (j *judgement) judgeRevokedSender(s story, m *mail) {
	if s.outBy(m.call.At) {
		j.expect(staysOut, m.arrival == nil && !m.saved, "%s after its sender was revoked at %s, was saved or arrived", m, clock(s[revoked][0].At))
	}
}

func (j *judgement) judgeRevokedRecipient(s story, m *mail) {
	if len(s[revoked]) > 0 {
		j.expect(staysOut, !s.outBy(m.call.At), "%s reached the phone that was revoked at %s", m, clock(s[revoked][0].At))
	}
}

// judgeKey is given the latest message from each folder before this one.
func (j *judgement) judgeKey(m *mail, r record, latest map[string]*mail) {
	replaced := len(j.stories[r.Peer][revoking]) > 0
	firstOfNewKey := replaced && m.call.Who != r.Peer && latest[m.call.Who] == nil && latest[r.Peer] != nil
	if firstOfNewKey || r.NewKey {
		j.expect(newKeysTold, r.NewKey && replaced, "%s is at position %d of %s, and key_changed is %t", m, r.Pos, r.Who, r.NewKey)
	}
}

func (j *judgement) judgeWipe(folder string, s story) {
	if len(s[erased]) == 0 && (len(s[revoking]) == 0 || s[revoking][0].Text != wiped) {
		return
	}
	done := len(s[erased]) > 0 && s.revokingBy(s[erased][0].At) && s[erased][0].Code == "1"
	j.expect(wipes, done, "%s did not stop and become unreadable after the order, or did so before", folder)
}

// judgeSuccession holds an heir's inbox against that of the folder which it follows.
func (j *judgement) judgeSuccession(folder string) {
	name, s := nameOf(folder), j.stories[folder]
	first := j.stories[name]
	j.judgeWipe(folder, s)
	told := map[string]bool{}
	for _, r := range s[gap] {
		told[r.Peer] = true
	}
	restored := folder != name && len(first[revoking]) == 0
	if !restored {
		// A replacement is told of a revoked sender's mail that its predecessor never took.
		maps.DeleteFunc(told, func(peer string, _ bool) bool { return folder != name && len(j.stories[peer][revoking]) > 0 })
		j.expect(gapsTold, len(told) == 0, "%s reports %d gaps, and was never restored", folder, len(s[gap]))
	}
	if folder == name || len(s[up]) == 0 {
		return
	}
	top, before, has, goesOn := 0, map[string]int{}, map[string]bool{}, map[string]time.Time{}
	for _, r := range first.inbox() {
		top, before[r.Sum] = r.Pos, r.Pos
	}
	for _, r := range s.inbox() {
		has[r.Sum] = true
		m := j.mails[address{r.Sum, name}]
		if m == nil || restored && before[r.Sum] == r.Pos {
			continue
		}
		if m.call.At.After(goesOn[r.Peer]) {
			goesOn[r.Peer] = m.call.At
		}
		j.expect(positionsRise, r.Pos > top, "%s put a message at position %d, and the lost folder had reached %d", folder, r.Pos, top)
		acknowledged := !m.delivered.IsZero() && m.delivered.Before(s[up][0].At.Add(-jitter))
		j.expect(onceByName, !acknowledged, "%s was delivered at %s, and came again at position %d of %s", m, clock(m.delivered), r.Pos, folder)
	}
	for _, r := range first.inbox() {
		// Expiring mail may have been in the backup, and erased since.
		m := j.mails[address{r.Sum, name}]
		if restored && m != nil && !m.call.Brief && !has[r.Sum] && goesOn[r.Peer].After(m.call.At) {
			j.expect(gapsTold, told[r.Peer], "%s is not in %s, which reports no gap although later mail came", m, folder)
		}
	}
}

// writtenOff reports whether a message was sent to a cell that is given up, before its sender had the roster that says so,
// and was not saved by the replacements after all.
func (j *judgement) writtenOff(m *mail) bool {
	held := j.stories[m.call.Who].heldBefore(m.call.At)
	return slices.ContainsFunc(j.stories[""][givenUp], func(r record) bool {
		replaces := func(relay string) bool {
			return slices.ContainsFunc(j.between(r.Version, 0), func(roster record) bool { return roster.Seats[relay] != "" })
		}
		return r.Cell == j.homes[m.call.Peer] && held < r.Version && !slices.ContainsFunc(m.savedBy, replaces)
	})
}
