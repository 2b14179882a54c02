package rollcall

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/roster"
)

// A Question is what starts a roll call.
type Question struct {
	Text      string
	To        []string      // the names to ask
	Team      string        // the team that they are, if any
	NotSafeIn string        // or the id of a call: see NotSafe, which the device asks
	ValidFor  time.Duration // zero for as long as it is not closed
	Key       string        // if it is not empty, a repeated start returns the first call
}

// Start stores a call with all its rows, and returns its id. The questions then enter the outbox, in this run or the next.
func (s *Set) Start(q Question) (string, error) {
	for _, c := range s.calls {
		if q.Key == "" || c.keySum != keySum(q.Key) {
			continue
		}
		if c.deleted {
			return "", errDeleted
		}
		added, _ := s.newcomers(c, q.To)
		if c.question != q.Text || max(c.untilMs-c.startMs, 0) != q.ValidFor.Milliseconds() || c.team != q.Team || (q.Team == "" && len(added) > 0) {
			return "", report.ErrKeyReused
		}
		return c.id.String(), nil
	}
	if err := q.check(); err != nil {
		return "", err
	}
	c := &call{caller: s.Env.Identity.Name, question: q.Text, keySum: keySum(q.Key), header: header{team: q.Team, topic: shorten(q.Text, mostTopic)}}
	names, err := s.newcomers(c, q.To)
	if err != nil {
		return "", err
	}
	if len(names) == 0 {
		return "", fmt.Errorf("%w: there is nobody else to ask", ErrInvalid)
	}
	if err := s.Outbox.MayAccept(len(q.Text), len(names)); err != nil {
		return "", err
	}
	c.salt = s.saltFor(c.header, q)
	if recovered := s.callWith(c.caller, c.salt); recovered != nil && q.Key != "" {
		return s.resume(recovered, q)
	}
	s.begin(c, q.ValidFor)
	c.asked, c.restored = len(names), q.Key != "" && s.BrokeOff() // a lost store may have started it, and added people
	if c.restored {
		c.era = s.newEra()
	}
	s.enlist(s.add(c), names, names, peer{opens: true})
	return c.id.String(), nil
}

var errDeleted = fmt.Errorf("%w, under a new id: the one with this id has been deleted", ErrEnded)

// resume is for a start that a lost store had made, and that the answers have brought back.
func (s *Set) resume(c *call, q Question) (string, error) {
	if c.deleted {
		return "", errDeleted
	}
	added, err := s.newcomers(c, q.To)
	if err != nil {
		return "", err
	}
	c.question, c.keySum = q.Text, keySum(q.Key)
	s.confirm(c)
	s.enlist(c, q.To, added, peer{opens: true})
	return c.id.String(), nil
}

func (q Question) check() error {
	switch {
	case strings.TrimSpace(q.Text) == "":
		return fmt.Errorf("%w: the question is empty", ErrInvalid)
	case q.ValidFor != 0 && (q.ValidFor < time.Second || q.ValidFor > label.LongestLife):
		return fmt.Errorf("%w: it can be valid for one second to ten years", ErrInvalid)
	}
	return checkText(q.Text)
}

// newcomers returns those of some names that a call has yet to ask, in order.
func (s *Set) newcomers(c *call, names []string) (added []string, err error) {
	for _, name := range s.addresses(names) {
		if err := roster.CheckName(name); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if name != s.Persons.Own() && (c.asked == 0 || !s.peer(c, name).stored) {
			added = append(added, name)
		}
	}
	if c.rows()+len(added) > MaxPeople && len(added) > 0 {
		return nil, fmt.Errorf("%w: it can ask up to %d people", ErrInvalid, MaxPeople)
	}
	return added, nil
}

// addresses returns those of some names, in order.
func (s *Set) addresses(names []string) []string {
	all := make([]string, len(names))
	for i, name := range names {
		all[i] = s.Cards.AddressOf(name)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// rows counts people.
func (c *call) rows() (count int) {
	for _, inState := range c.counts {
		count += inState
	}
	return count - c.further
}

func (s *Set) findMine(typed string) (*call, error) {
	c, err := s.find(typed)
	if err == nil && !c.mine {
		return nil, ErrNotCaller
	}
	return c, err
}

// Remind asks again those who have no sure answer, unless the last question is still on its way. It also asks
// any of some names that have no row. A call that has ended takes names only while it lacks people, and tells them of its end.
func (s *Set) Remind(typed string, names []string) error { return s.RemindOf(typed, "", names) }

// RemindOf is Remind with the whole question, for a caller that has only its start.
func (s *Set) RemindOf(typed, question string, names []string) error {
	c, err := s.findMine(typed)
	if err != nil {
		return err
	}
	open := s.phase(c) == Open
	if !open && (len(names) == 0 || c.unknown() == 0) && (!c.unconfirmed || question == "") {
		return ErrEnded
	}
	added, err := s.newcomers(c, names)
	switch {
	case err != nil:
		return err
	case question == "" && c.unconfirmed && len(added) > 0:
		return errUnconfirmed
	case question == "" && c.isCut() && len(added) > 0 && open:
		return fmt.Errorf("%w: this device has only the start of the question, so give all of its text again to ask more people", ErrInvalid)
	case question != "" && question != c.question && (!c.isCut() || shorten(question, mostTopic) != c.topic):
		return fmt.Errorf("%w: the text is not that of its question, %q", ErrInvalid, c.topic)
	}
	isGiven := question != ""
	question = cmp.Or(question, c.question)
	if err := checkText(question); err != nil {
		return err
	}
	var silent []*peer
	folded, t := s.foldsOf(c).byAddress, s.ownTable(c)
	for p := range s.peers(c, "") {
		first, _ := t.rows.find(p.person())
		hasCalledSince := t.doubtBeside(first) != NoDoubt && !t.concerns[first.name].isCalling && !p.revoked
		if open && (hasCalledSince || (p.silent() && (p.doubt() != NoDoubt || !folded[p.person()].hasAnswered()))) {
			silent = append(silent, p)
		}
	}
	if err := s.Outbox.MayAccept(len(question), max(len(silent)+len(added), 1)); err != nil {
		return err
	}
	c.question = question
	if isGiven {
		s.confirm(c)
	}
	for _, p := range silent {
		if !s.isUnderWay(p.last) || (p.lastKeyed && (c.restored || c.recovered)) { // her phone may hide that question, as a lost store's repeat
			p.opens, p.reminder = false, s.tagging
			s.savePeer(c, p)
			s.owe(duty{c.id, p.name}, aloud)
		}
	}
	s.enlist(c, names, added, peer{reminder: s.tagging})
	return nil
}

// silent reports whether a reminder is for her.
func (p *peer) silent() bool {
	return !p.revoked && p.state != Safe && (p.state != Help || p.doubt() != NoDoubt)
}

// Close tells everyone that a call is over. Answers are still taken. Closing it again is only for those whose closing message was cancelled.
// A call has one closing text, so they get that or none, unless nobody has been told.
func (s *Set) Close(typed, text string) error {
	c, err := s.findMine(typed)
	if err != nil {
		return err
	}
	var untold []*peer
	isFirst := true
	for p := range s.peers(c, "") {
		if c.closedMs == 0 || (p.unclosed && !p.isUntold()) {
			untold = append(untold, p)
		} else if !p.isUntold() {
			isFirst = false
		}
	}
	switch {
	case !isFirst && text != "" && text != c.closingText:
		return ErrEnded
	case !isFirst && untold == nil && !c.withheld: // a text that is withheld may still be for rows that are made later
		return nil
	}
	if err := checkText(text); err != nil {
		return err
	}
	if err := s.Outbox.MayAccept(len(text), max(len(untold), 1)); err != nil {
		return err
	}
	now, _ := s.nowMs()
	if c.closedMs = cmp.Or(c.closedMs, now); isFirst || text == c.closingText {
		c.closingText, c.withheld = text, false
	}
	s.save(c)
	for _, p := range untold {
		if p.unclosed {
			p.wordless = text != c.closingText
			s.savePeer(c, p)
		}
		s.settle(duty{c.id, p.name}) // the end takes its own place in her order
		s.owe(duty{c.id, p.name}, aloud)
	}
	return nil
}

// PutAway notes that the user, at either end, has dealt with the calls for help of a call that has ended. The next one undoes that.
func (s *Set) PutAway(typed string) error {
	if _, m, _ := s.findAny(typed); m != nil && s.phaseOf(m) == Open {
		return ErrOpen
	} else if m != nil {
		m.putAway = true
		s.saveMirror(m)
		return nil
	}
	c, err := s.find(typed)
	if err != nil {
		return err
	}
	if s.phase(c) == Open {
		return ErrOpen
	}
	c.putAway = true
	s.save(c)
	return nil
}

// Newcomers returns those of some names that have no row in an open call. While a table lacks people, nothing shows who is new.
func (s *Set) Newcomers(typed string, names []string) []string {
	c, err := s.findMine(typed)
	if err != nil || s.phase(c) != Open || c.unknown() > 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool {
		_, hasRow := s.listingOf(c).find(name)
		return hasRow || name == s.Persons.Own()
	})
}

// Delete erases a call's rows, but not its messages. A caller must have ended it, and told everyone so. It
// keeps a call in which someone needs help.
func (s *Set) Delete(typed string) error {
	switch c, m, err := s.findAny(typed); {
	case err != nil:
		return err
	case m != nil:
		return s.deleteMirror(m, false)
	case c.mine && s.phase(c) != Open && s.countsOf(c)[Help] > 0:
		return fmt.Errorf("%w: %d of the %d", ErrNeedsHelp, s.countsOf(c)[Help], c.rows())
	case s.mends(c) && needsHelp(c, s.peer(c, c.caller)):
		return fmt.Errorf("%w: you do, and this device could not say so again to a caller who has lost that", ErrNeedsHelp)
	}
	return s.DeleteDespiteHelp(typed)
}

// DeleteDespiteHelp is Delete for a caller who knows of the calls for help.
func (s *Set) DeleteDespiteHelp(typed string) error {
	c, m, err := s.findAny(typed)
	if err != nil {
		return err
	}
	if m != nil {
		return s.deleteMirror(m, true)
	}
	if c.mine && s.phase(c) == Open {
		return ErrOpen
	}
	if slices.ContainsFunc(s.listing(c), func(p listed) bool { return s.duties[duty{c.id, p.name}].voice == aloud }) {
		return report.ErrUndelivered
	}
	s.erase(c)
	return nil
}

// erasedMs stands for the time at which a deleted call ended.
const erasedMs = 1

// erase leaves a trace. Without that, a late note would bring the call back as open, and a repeated start would ask everyone again.
func (s *Set) erase(c *call) {
	trace, i := &call{caller: c.caller, closedMs: erasedMs, deleted: true, keySum: c.keySum}, traceID(c.caller, c.salt)
	if !c.mine {
		trace.source, trace.closedMs = c.source, max(c.closedMs, erasedMs)
		trace.lastWord = s.lastWordOf(c)
		s.armTrace(trace, i, c)
	} else {
		helps := c.erasedHelps
		for p := range s.peers(c, "") {
			helps = append(helps, p.answers.ids(answer.standingHelp)...)
		}
		trace.erasedHelps = helps[max(len(helps)-MaxPeople, 0):]
	}
	s.forget(c)
	if earlier := s.byID[i]; earlier != nil {
		s.forget(earlier)
	}
	s.hold(i, trace)
	s.save(trace)
}

// forget leaves no trace.
func (s *Set) forget(c *call) {
	s.endFeeds(c)
	s.eraseReports(c.id)
	for _, p := range s.listing(c) {
		s.Env.Store.Delete(peerKey(c.id, p.name))
		s.settle(duty{c.id, p.name})
	}
	s.forgetWords(c, true)
	c.watch.alarm.Stop()
	c.expiring.Stop()
	s.Env.Store.Delete(callKey(c.id))
	s.calls = slices.DeleteFunc(s.calls, func(other *call) bool { return other == c })
	delete(s.byID, c.id)
	s.touch(c)
	*c = call{id: c.id, closedMs: erasedMs, deleted: true}
}

// revive returns an empty call in place of a trace.
func (s *Set) revive(trace *call) *call {
	c := &call{caller: trace.caller, source: trace.source, closedMs: trace.closedMs, keySum: trace.keySum, erasedHelps: trace.erasedHelps}
	s.forget(trace)
	return c
}
