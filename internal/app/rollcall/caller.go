package rollcall

import (
	"cmp"
	"crypto/sha256"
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
	Text     string
	To       []string      // the names to ask
	Team     string        // the team that they are, if any
	ValidFor time.Duration // zero for as long as it is not closed
	Key      string        // if it is not empty, a repeated start returns the first call
}

func keySum(key string) [16]byte {
	sum := sha256.Sum256([]byte(key))
	return [16]byte(sum[:])
}

// Start stores a call with all its rows, and returns its id. The questions then enter the outbox, in this run or the next.
func (s *Set) Start(q Question) (string, error) {
	for _, c := range s.calls {
		if q.Key == "" || c.keySum != keySum(q.Key) {
			continue
		}
		added, _ := s.newcomers(c, q.To)
		if c.question != q.Text || c.team != q.Team || (q.Team == "" && len(added) > 0) {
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
	s.Env.Host.Random(c.salt[:])
	c.salt = c.boundSalt()
	now, timed := s.nowMs()
	if !timed {
		now = s.wallMs()
	}
	c.startMs, c.undated = now, !timed
	if q.ValidFor != 0 {
		c.untilMs = now + q.ValidFor.Milliseconds()
	}
	s.enlist(s.hold(c), names)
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

func (s *Set) wallMs() int64 { return min(max(s.Env.Host.Clock().Wall.UnixMilli(), 1), lastMs/2) }

// date moves the times of a call that was started without the relays' time onto that time. Otherwise a
// slow clock would have it expire before anyone is asked.
func (s *Set) date(c *call) {
	now, _ := s.nowMs()
	age := max(s.wallMs()-c.startMs, 0)
	if c.startMs < s.Env.Roster().Issued.UnixMilli() {
		age = 0 // the clock may have been put right since
	}
	shift := max(now-age, 1) - c.startMs
	c.startMs, c.undated = c.startMs+shift, false
	if c.untilMs != 0 {
		c.untilMs += shift
	}
	s.save(c)
}

// newcomers returns those of some names that a call has yet to ask, in order.
func (s *Set) newcomers(c *call, names []string) (added []string, err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if err := roster.CheckName(name); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if name != c.caller && (c.asked == 0 || !s.peer(c, name).stored) {
			added = append(added, name)
		}
	}
	if len(s.listing(c))+len(added) > MaxPeople && len(added) > 0 {
		return nil, fmt.Errorf("%w: it can ask up to %d people", ErrInvalid, MaxPeople)
	}
	return added, nil
}

func (s *Set) enlist(c *call, names []string) {
	c.asked = max(c.asked, c.rows()+len(names))
	for _, name := range names {
		s.savePeer(c, &peer{name: name, unsure: c.recovered})
		s.owe(duty{c.id, name}, aloud)
	}
}

func (c *call) rows() (count int) {
	for _, inState := range c.counts {
		count += inState
	}
	return count
}

func (s *Set) findMine(typed string) (*call, error) {
	c, err := s.find(typed)
	if err == nil && !c.mine {
		return nil, ErrNotCaller
	}
	return c, err
}

// Remind asks again those who have no answer that counts, unless the last question is still on its way. It also asks
// any of some names that have no row.
func (s *Set) Remind(typed string, names []string) error {
	c, err := s.findMine(typed)
	if err != nil {
		return err
	}
	if s.phase(c) != Open {
		return ErrEnded
	}
	added, err := s.newcomers(c, names)
	if err != nil {
		return err
	}
	var silent []*peer
	for p := range s.peers(c, "") {
		if p.state != Help && p.state != Safe && p.state != Revoked {
			silent = append(silent, p)
		}
	}
	if err := s.Outbox.MayAccept(len(c.question), max(len(silent)+len(added), 1)); err != nil {
		return err
	}
	for _, p := range silent {
		if s.progress(p).State >= report.Delivered {
			s.owe(duty{c.id, p.name}, aloud)
		}
	}
	if len(added) > 0 && c.rows()+len(added) > c.asked {
		s.tellWitnesses(c)
	}
	s.enlist(c, added)
	return nil
}

// tellWitnesses has a few of those who were asked first keep the new number of people. A caller that loses its
// store would otherwise take their answers for everyone's.
func (s *Set) tellWitnesses(c *call) {
	const enough = 16
	asked := slices.DeleteFunc(slices.Collect(s.peers(c, "")), func(p *peer) bool { return p.revoked })
	slices.SortStableFunc(asked, func(a, b *peer) int { return cmp.Compare(a.askedAt, b.askedAt) })
	for _, p := range asked[:min(len(asked), enough)] {
		s.owe(duty{c.id, p.name}, quietly)
	}
}

// Close tells everyone that a call is over. Answers are still taken. Closing it again changes nothing.
func (s *Set) Close(typed, text string) error {
	c, err := s.findMine(typed)
	switch {
	case err != nil:
		return err
	case c.closedMs != 0 && (text == "" || text == c.closingText):
		return nil
	case c.closedMs != 0:
		return ErrEnded
	}
	if err := checkText(text); err != nil {
		return err
	}
	if err := s.Outbox.MayAccept(len(text), max(c.rows(), 1)); err != nil {
		return err
	}
	c.closedMs, _ = s.nowMs()
	c.closingText = text
	s.save(c)
	for _, p := range s.listing(c) {
		s.owe(duty{c.id, p.name}, aloud)
	}
	return nil
}

// Delete erases a call's rows, but not its messages. A caller must have ended it, and told everyone so.
func (s *Set) Delete(typed string) error {
	c, err := s.find(typed)
	if err != nil {
		return err
	}
	if c.mine && s.phase(c) == Open {
		return ErrOpen
	}
	if slices.ContainsFunc(s.listing(c), func(p listed) bool { return s.duties[duty{c.id, p.name}] == aloud }) {
		return report.ErrUndelivered
	}
	s.erase(c)
	return nil
}

func (s *Set) erase(c *call) {
	for _, p := range s.listing(c) {
		s.Env.Store.Delete(peerKey(c.id, p.name))
	}
	c.watch.alarm.Stop()
	c.expiring.Stop()
	// Without this trace, a late answer would bring the call back as open.
	*c = call{id: c.id, mine: c.mine, caller: c.caller, header: header{salt: c.salt}, closedMs: 1, deleted: true}
	s.save(c)
	if !c.mine {
		s.Env.Store.Delete(callKey(c.id))
		s.calls = slices.DeleteFunc(s.calls, func(other *call) bool { return other == c })
		delete(s.byID, c.id)
	}
}
