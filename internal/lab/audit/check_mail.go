//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// A mail is one send to one recipient, and what became of it.
type mail struct {
	call            record   // the first attempt
	answer, arrival *record  // nil if there was none. The arrival is the first, in any of the name's folders.
	saved           bool     // as its sender was shown
	savedBy         []string // the relays that it last named
	delivered       time.Time
	cancel          string // how far a call to cancel it came
	final           string // its state in the last listing
}

// An address is the sum or the id of a message, and one recipient.
type address struct{ message, to string }

func (m *mail) String() string {
	return fmt.Sprintf("%s's message %d to %s (%d bytes, %d files), sent at %s,", m.call.Who, m.call.Seq, m.call.Peer, m.call.Size, len(m.call.Files), clock(m.call.At))
}

func clock(t time.Time) string { return t.Format("15:04:05.000") }

func (j *judgement) judgeMail(folders []string) {
	sent := map[string][]*mail{}
	j.mails = map[address]*mail{}
	for _, folder := range folders {
		for _, r := range j.stories[folder][sending] {
			if at := (address{r.Sum, r.Peer}); j.mails[at] == nil {
				j.mails[at] = &mail{call: r}
				sent[folder] = append(sent[folder], j.mails[at])
			}
		}
	}
	byID := map[address]*mail{}
	for _, folder := range folders {
		j.judgeInbox(folder, j.stories[folder])
		j.judgeCalls(folder, j.stories[folder], sent[folder], byID)
	}
	for _, folder := range folders {
		j.judgeOutbox(folder, j.stories[folder], byID)
	}
	for _, folder := range folders {
		overtaken := map[string]bool{}
		for _, m := range slices.Backward(sent[folder]) {
			j.judgeFate(j.stories[folder], m, overtaken[m.call.Peer])
			overtaken[m.call.Peer] = overtaken[m.call.Peer] || m.arrival != nil
		}
		j.judgeSuccession(folder)
	}
}

func (j *judgement) judgeCalls(folder string, s story, sent []*mail, byID map[address]*mail) {
	bySeq, first := map[address]*mail{}, map[int]*mail{}
	of := func(r record) address { return address{fmt.Sprint(r.Seq), r.Peer} }
	for _, m := range sent {
		bySeq[of(m.call)], first[m.call.Seq] = m, m
	}
	for _, r := range s[answered] {
		m := bySeq[of(r)]
		if m == nil || m.call.Team != "" {
			j.expect(postsReach, m != nil, "%s's message %d also went to %s", folder, r.Seq, r.Peer)
		}
		if m != nil {
			m.answer, byID[address{r.ID, r.Peer}] = &r, m
		}
	}
	for _, r := range s[repeated] {
		m := bySeq[of(r)]
		j.expect(repeatable, m != nil && m.answer != nil && m.answer.ID == r.ID && m.answer.Pos == r.Pos, "%s's repeat of message %d to %s gave %s%s", folder, r.Seq, r.Peer, r.ID, r.Code)
	}
	for _, r := range s[misused] {
		j.expect(repeatable, r.Code == "id_reused", "%s answered %q to another body under the id of message %d", folder, r.Code, r.Seq)
	}
	for _, r := range s[cancelled] {
		if m := first[r.Seq]; m != nil && (r.State != "" || r.Code == "left") {
			m.cancel = r.State
		}
	}
}

func (j *judgement) judgeOutbox(folder string, s story, byID map[address]*mail) {
	j.judgeStates(folder, s, byID)
	// Each event that makes a message saved names the relays. One that leaves it so may only give a new reason.
	savedAt, shown := map[address][]time.Time{}, map[address]string{}
	for _, r := range s.states() {
		at := address{r.ID, r.Peer}
		if r.State == "saved" && shown[at] != "saved" {
			savedAt[at] = append(savedAt[at], r.At)
		}
		shown[at] = r.State
	}
	for i, r := range s[progress] {
		m := byID[address{r.ID, r.Peer}]
		if m == nil {
			continue
		}
		m.show(r)
		switch {
		case r.State != "saved":
		case len(r.Relays) > 0:
			j.judgeReceipts(j.stories[m.call.Who], m, r)
		case slices.ContainsFunc(savedAt[address{r.ID, r.Peer}], r.At.Equal):
			j.judgeOvertaken(s, m, i)
		}
	}
	for _, r := range s[relisted] {
		if m := byID[address{r.ID, r.Peer}]; m != nil {
			m.show(r)
		}
	}
	listed := map[*mail]bool{}
	for _, r := range s[finalOutbox] {
		m := byID[address{r.ID, r.Peer}]
		j.expect(refusalClean, m != nil && !listed[m], "%s's outbox has %s to %s, which no answer accounts for", folder, r.ID, r.Peer)
		if m == nil {
			continue
		}
		listed[m] = true
		m.show(r)
		if m.call.Who == folder {
			m.final = r.State
		} else {
			j.expect(allDelivered, r.State == "delivered", "%s ended as %q in the restored folder. %s", m, r.State, r.Text)
		}
	}
}

func (m *mail) show(r record) {
	m.saved = m.saved || r.State == "saved" || r.State == "delivered"
	if len(r.Relays) > 0 {
		m.savedBy = r.Relays
	}
	if r.State == "delivered" && (m.delivered.IsZero() || r.At.Before(m.delivered)) {
		m.delivered = r.At
	}
}

// states relies on one reader having noted the events and the listings in turn.
func (s story) states() []record {
	all := slices.Concat(s[progress], s[relisted])
	slices.SortStableFunc(all, func(a, b record) int { return a.At.Compare(b.At) })
	return all
}

func (j *judgement) judgeStates(folder string, s story, byID map[address]*mail) {
	order, shown := []string{"queued", "saved", "delivered"}, map[address]string{}
	for _, r := range s.states() {
		if before, ok := shown[address{r.ID, r.Peer}]; ok {
			forward := r.State == before || before == "queued" || before != "cancelled" && slices.Index(order, r.State) > slices.Index(order, before)
			// Mail that was saved for a phone before its revocation took hold waits again, for the replacement.
			m, peer := byID[address{r.ID, r.Peer}], j.stories[r.Peer]
			resent := before == "saved" && r.State == "queued" && peer.revokingBy(r.At) && (m == nil || !peer.outBy(m.call.At))
			j.expect(statesStay, forward || resent, "%s showed %s to %s as %s, and at %s as %s", folder, r.ID, r.Peer, before, clock(r.At), r.State)
		}
		shown[address{r.ID, r.Peer}] = r.State
	}
}

func (j *judgement) judgeFate(s story, m *mail, laterArrived bool) {
	j.counts["sends"]++
	arrived, senderLives := m.arrival != nil, len(s[destroyed])+len(s[revoking]) == 0
	j.judgeRevokedSender(s, m)
	if m.answer == nil {
		j.expect(allDelivered, len(s[destroyed]) > 0, "%s was never answered", m)
		return
	}
	j.judgeAnswer(s, m)
	if m.cancel == "cancelled" || m.cancel == "asked" && m.final == "cancelled" {
		j.expect(cancelHolds, !arrived && !m.saved && m.final == "cancelled", "%s was cancelled, and ended as %q; arrived: %t", m, m.final, arrived)
		return
	}
	if m.answer.Code != "" {
		return
	}
	if !arrived && !senderLives && m.delivered.IsZero() && j.writtenOff(m) {
		j.counts["messages lost with both their sender and a whole cell"]++
		return
	}
	if !arrived && j.erasedUnread(m) {
		j.counts["messages that a phone may have erased before they were read"]++
		return
	}
	if arrived {
		j.expect(onceIntact, m.arrival.ID == m.answer.ID, "%s has another id at its recipient", m)
	} else {
		j.expect(inOrder, !laterArrived, "%s is missing, and a later one came", m)
	}
	if m.saved {
		j.expect(savedArrives, arrived, "%s was saved and never came", m)
	}
	if !m.delivered.IsZero() {
		j.expect(trueStates, arrived, "%s is shown as delivered and never came", m)
	}
	switch {
	case senderLives:
		j.expect(allDelivered, arrived && (m.final == "delivered" || m.final == "" && m.call.Brief), "%s ended as %q; arrived: %t", m, m.final, arrived)
		if m.call.Brief && !m.delivered.IsZero() && s.listedAfter(m.delivered.Add(life+skew)) {
			j.expect(staysErased, m.final == "", "%s has outlived its time in the outbox", m)
		}
	case m.saved:
		j.counts["saved messages that outlived their sender"]++
	case !arrived:
		j.counts["unsaved messages that died with their sender"]++
	}
}

func (s story) listedAfter(t time.Time) bool {
	return len(s[finished]) > 0 && s[finished][0].Began.After(t)
}

// hadTeam reports whether the list of a post's team must have reached its sender: it is the manager, or has read a post.
func (j *judgement) hadTeam(s story, m *mail) bool {
	return m.call.Team == crewOf(m.call.Who) || m.call.Team == shiftOf(m.call.Who) || slices.ContainsFunc(s[received], func(r record) bool {
		return r.Team == m.call.Team && r.Team == crewOf(r.Peer) && r.At.Before(m.call.At)
	})
}

// judgeOvertaken is for mail whose acknowledgement came before its receipts. It is shown as saved by
// nobody, and must be shown as delivered in the same batch of events, unless the daemon dies just
// then. Answered status calls measure that moment, since they stop when the daemon does.
func (j *judgement) judgeOvertaken(s story, m *mail, i int) {
	j.counts["messages delivered before their receipts came"]++
	shown, later := s[progress][i], s[progress][i+1:]
	polls := s[status][s.statusFrom(shown.At):]
	follows := len(polls) < 3 ||
		slices.ContainsFunc(s[up], func(r record) bool { return r.At.After(shown.At) && r.At.Before(polls[2].At) }) ||
		slices.ContainsFunc(later, func(r record) bool {
			return r.ID == shown.ID && r.Peer == shown.Peer && r.State == "delivered" && r.At.Before(polls[2].At)
		})
	j.expect(savedProven, follows && (m.arrival != nil || j.erasedUnread(m)), "%s was saved on nobody's word, and not delivered", m)
}
