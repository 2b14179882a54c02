package rollcall

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
)

func (s *Set) findAsked(typed string) (*call, *peer, error) {
	c, err := s.find(typed)
	if err != nil {
		return nil, nil, err
	}
	if c.mine {
		return nil, nil, ErrNotAsked
	}
	return c, s.peer(c, c.caller), nil
}

// Answer queues an answer to the caller alone. A call that has ended still takes one, and so does a device whose roster
// has expired: the answer then waits in the outbox.
func (s *Set) Answer(typed string, help bool, text string, place *label.Location) error {
	c, p, err := s.findAsked(typed)
	if err != nil {
		return err
	}
	if err := checkText(text); err != nil {
		return err
	}
	if other, isHelp := s.elsewhere(c); isHelp && !help && !needsHelp(c, p) {
		return fmt.Errorf("%w (%s)", ErrHelpElsewhere, other)
	}
	told, where := text, place
	if s.hasBlocked(c) && (text != "" || place != nil) {
		if told, where = "", nil; !help || len(s.Duty.Addresses()) == 0 {
			return ErrBlocked
		}
	}
	if !help {
		s.Duty.EndWithoutDesk()
		if _, isCalling := s.Duty.Calling(); isCalling {
			return ErrCallOpen
		}
	}
	p.byCall = help && len(s.Duty.Addresses()) > 0
	if err := s.give(c, p, help, told, where); err != nil || !p.byCall {
		return err
	}
	if _, err := s.Duty.Call(text, place); err != nil {
		s.Env.Log.Warn("the answer is stored, but the duty desk was not called", "err", err)
	}
	return nil
}

func (s *Set) give(c *call, p *peer, help bool, text string, place *label.Location) error {
	a := answer{tag: s.tagging, help: help, text: text, follows: slices.Concat(p.helps[:min(len(p.helps), mostNamed)], p.answers.ids(func(answer) bool { return true }))}
	if place != nil {
		if err := place.Check(); err != nil {
			return err
		}
		a.place = label.Fields{place.Field()}
	}
	if err := s.Outbox.MayKeep(len(text), 1); err != nil {
		return err
	}
	s.followCard(c, p)
	s.Env.Host.Random(a.id[:])
	a.atMs, a.timed = s.nowMs()
	s.tell(c, p, &note{kind: answerNote, answer: a, current: true}, a.body(), aloudIf(help || text != ""))
	a.pos = p.pos
	p.answers = append(p.answers[max(len(p.answers)+1-mostKept, 0):], a)
	p.seen, p.unsure, p.withdrawn, c.putAway = true, false, false, false
	p.owesAhead = help && s.needsAheadHelp(c)
	s.tellAheadIfOwed(c, p)
	s.savePeer(c, p)
	s.tellSiblings(c, p, s.Persons.Siblings()...)
	if d := (duty{c.id, p.name}); len(p.answers) == 1 {
		s.settle(d) // the answer says that she has seen it
	}
	return nil
}

// withdraw forgets an answer whose first message was cancelled, so that it is never repeated. If that was her latest she owes
// another, and meanwhile the caller is told what stands.
func (s *Set) withdraw(c *call, p *peer, cancelled answerID, pos uint64) {
	at := slices.IndexFunc(p.answers, func(a answer) bool { return a.id == cancelled && (a.pos == pos || a.pos == 0) })
	if at < 0 {
		return
	}
	p.answers = slices.Delete(p.answers, at, at+1)
	if at < len(p.answers) {
		return
	}
	p.unsure, p.withdrawn = true, true
	if len(p.answers) > 0 {
		s.owe(duty{c.id, p.name}, quietly)
	}
}

// needsHelp reports whether this device's user last answered a call with a call for help.
func needsHelp(c *call, p *peer) bool {
	return !c.mine && len(p.answers) > 0 && p.answers[len(p.answers)-1].help
}

// See notes that the user has been shown a call's question, and tells the caller once.
func (s *Set) See(typed string) error {
	c, p, err := s.findAsked(typed)
	if err != nil || p.seen {
		return err
	}
	p.seen = true
	s.savePeer(c, p)
	if s.phase(c) == Open {
		s.oweAfter(duty{c.id, p.name}, quietly, seenDelay(c.asked))
	}
	return nil
}

// seenDelay lets a prompt answer take the place of the note. In a large call the notes would otherwise double
// the caller's work just as the answers come.
func seenDelay(asked int) time.Duration {
	const few, each = 1000, time.Millisecond
	return time.Duration(max(min(asked, MaxPeople)-few, 0)) * each
}
