package rollcall

import (
	"fmt"
	"reflect"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
)

// Her words and her place can get her found. So of her call for help, a roll call's caller is told only that she needs help, and only
// while he may alarm her. He gets what she has said if he is of her duty addresses, or if the form named him when she last added
// to the call. Someone whom she has blocked never does.

// ErrBlocked refuses an answer that says more than "safe" or "help".
var ErrBlocked = fmt.Errorf("%w: you have blocked its caller, so answer with no text and no location, or accept the caller first", ErrInvalid)

func (s *Set) hasBlocked(c *call) bool { return s.IsBlocked(s.Cards.AddressOf(c.caller)) }

// followsCall reports whether a call, or its trace, is open and takes the user's calls for help as answers.
func (s *Set) followsCall(c *call) bool {
	if c.deleted {
		return c.answersCalls && c.closedMs == erasedMs && !s.expired(c) && s.MayAlarm(c.caller)
	}
	return !c.mine && s.phase(c) == Open && s.MayAlarm(c.caller)
}

// hearsHelp reports whether the form names a call's caller. On a device with no duty address anyone may alarm her, which is not enough.
func (s *Set) hearsHelp(c *call) bool {
	return !c.deleted && s.followsCall(c) && !s.hasBlocked(c) && !s.Duty.IsSeat() &&
		(s.Cards.IsSeat(c.caller) || s.IsManager(s.Cards.AddressOf(c.caller)))
}

// noteTouch follows any change to the calls for help. Only her touch gives her own call another id: one that opens again keeps its own.
func (s *Set) noteTouch() {
	before := s.touched
	s.touched = s.Duty.Own()
	isOpen := func(call report.HelpCall) bool { return call.ID != "" && call.State != report.HelpClosed }
	if !isOpen(before) {
		if !isOpen(s.touched) {
			return
		}
		before = report.HelpCall{ID: before.ID}
	}
	addsText := s.touched.Text != "" && s.touched.Text != before.Text
	addsPlace := s.touched.Location != nil && !reflect.DeepEqual(s.touched.Location, before.Location)
	if isOpen(s.touched) && (s.touched.ID == before.ID || !addsText && !addsPlace) { // calling again has no form
		return
	}
	for _, c := range s.calls {
		if named := isOpen(s.touched) && s.hearsHelp(c); named != c.named {
			c.named = named
			s.save(c)
		}
	}
}

// asToldTo returns as much of her call for help as a caller may have.
func (s *Set) asToldTo(c *call, open report.HelpCall) report.HelpCall {
	isHerDesk := s.Cards.IsSeat(c.caller) && s.Duty.MayHaveWords(open.Device, s.Cards.AddressOf(c.caller))
	if !isHerDesk && !(c.named && open.Device == s.Env.Identity.Name && s.hearsHelp(c)) {
		open.Text, open.Location = "", nil
	}
	return open
}

// awaitsLists reports whether a manager's dismissal, or a block from another of her devices, may lie in the mailbox.
func (s *Set) awaitsLists(c *call) bool {
	const toLink = 10 * time.Second
	if s.Cards.IsSeat(c.caller) {
		return false
	}
	if linkedBy := s.openedAt + toLink; !s.Offline && !s.Links.Connected() && !s.InCamp() && s.Env.Now() < linkedBy {
		s.helping.NoLater(s.Env.Host, min(s.Env.Now()+retryAfter, linkedBy), s.followHelp)
		return true
	}
	return !s.ListsAreCurrent(c.cameAt)
}

// mayRepeat reports whether a caller who asks for an answer again also gets its words.
func (s *Set) mayRepeat(c *call, a answer) bool {
	return !s.hasBlocked(c) && (!a.help || s.MayAlarm(c.caller))
}

// takeBackWords cancels those that still wait in the outbox for a caller who may no longer have them.
func (s *Set) takeBackWords(c *call) {
	if c.mine || c.deleted || !s.mends(c) || (!s.hasBlocked(c) && (!c.named || s.MayAlarm(c.caller))) {
		return
	}
	c.named = false
	for _, a := range s.peer(c, c.caller).answers {
		if (a.text != "" || a.place != nil) && !s.mayRepeat(c, a) && s.mayBeCancelled(a.pos) {
			s.Env.Store.Sync(func() { s.cancel([]uint64{a.pos}) }) // only what is on disk can be cancelled
		}
	}
}
