package teams

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A name means the team of that name which this device manages, or else a new one. A device that has lately lost a store may manage one
// that it has not heard of. So before it founds a team, it asks a few of those whom it would list. Each must say that she
// knows of none, since any one may be a newcomer. If the team has ended, they show their farewells, which the new list must follow.
// An id leaves no doubt which team is meant, but its removals would still win. So the device asks then too, and only does not insist.

const (
	// canvassFor is how long after the loss it does so.
	canvassFor = 30 * 24 * time.Hour
	// idPatience is how long it waits for the answers if it was given the id.
	idPatience = 10 * time.Second
)

// A loss is when the device last lost a store, in milliseconds.
type loss int64

func (l *loss) Code(c *wire.Coder) { c.Count((*int64)(l)) }

var lossKey = rows.Rewind('t').Key()

// lastLoss is now for a phone that has replaced another, and has neither a team nor a stored time.
func (s *Set) lastLoss() (at loss, stored bool) {
	stored = record.Get(s.env.Store, lossKey, &at)
	if !stored && len(s.load()) == 0 && s.cards.Own().Serial > 1 {
		at = loss(s.nowMs())
	}
	return at, stored
}

func (s *Set) noteLoss(at loss) { record.Put(s.env.Store, lossKey, &at) }

func (s *Set) mayLackTeams() bool {
	at, _ := s.lastLoss()
	return at != 0 && s.nowMs() < int64(at)+canvassFor.Milliseconds()
}

// A canvass is that question about one team, in this run.
type canvass struct {
	listed, awaited []string
	began           time.Duration
	patienceEnds    host.Alarm
}

// MayFound comes before an update. Its error is an ErrOldList, and it may pass after the next TeamChanged.
func (s *Set) MayFound(typed string, u team.Update) error {
	if !u.Replace || !s.mayLackTeams() {
		return nil
	}
	if h, err := s.findToUpdate(typed, u); err != nil || h.list.Changes != nil {
		return nil
	}
	id, err := s.Check(s.Shown(), typed, u)
	if err != nil || s.outbox.MayAccept(0, 1) != nil {
		return nil // the update itself says what is wrong
	}
	c := s.canvasses[id]
	listed := slices.DeleteFunc(slices.Concat(u.Appoint, u.Added()), func(name string) bool { return name == s.self() })
	if c == nil || s.env.Now() > c.began+askAfter || !slices.Equal(c.listed, listed) {
		c = &canvass{listed: listed, began: s.env.Now()}
		s.canvasses[id] = c
		const most = 2 * hinters
		for i := range min(len(listed), most) {
			c.awaited = append(c.awaited, listed[i*len(listed)/min(len(listed), most)])
		}
		// The first question is for whatever a member holds, which may be her farewell. Her answer to the second comes behind that.
		s.tell(team.Ref{ID: id, Serial: anyList}, nil, c.awaited...)
		s.tell(team.Ref{ID: id}, nil, c.awaited...)
		s.env.After(&c.patienceEnds, idPatience, func() { s.notify(id) })
	}
	if _, isID := team.ParseID(typed); isID && s.env.Now() >= c.began+idPatience {
		return nil
	}
	if len(c.awaited) > 0 || s.Judging(id.String()) {
		return report.UnaskedTeam(id.String())
	}
	return nil
}

// answerCanvass is for a founder's question about a team of which this device has no list.
func (s *Set) answerCanvass(id team.ID) {
	hers := slices.DeleteFunc(s.named(id.Name), func(h *held) bool { return !h.open() || !h.list.Manages(id.Founder) })
	for _, h := range hers {
		s.answer(h, id.Founder)
	}
	if none := (team.Ref{ID: id}); len(hers) == 0 && s.maySay(saying{to: id.Founder, ref: none}) {
		s.tell(none, nil, id.Founder)
	}
}

func (s *Set) takeDenial(id team.ID, from string) {
	if c := s.canvasses[id]; c != nil && slices.Contains(c.awaited, from) {
		c.awaited = slices.DeleteFunc(c.awaited, func(name string) bool { return name == from })
		s.notify(id)
	}
}

// farewellsFor returns the news by which members have shown a device with no list that they are out of its team.
func (s *Set) farewellsFor(h *held) []*news {
	return slices.DeleteFunc(s.newsOf(h.ref.ID), func(n *news) bool { return h.list.Changes != nil || n.standing != early || n.ref.Version != 0 })
}

// knownOf returns a team's list or, without one, the removals in those farewells. They would win over a list that had not seen them.
func (s *Set) knownOf(h *held) *team.List {
	var removals []*team.Change
	isUnproven := s.unproven(h)
	for _, n := range s.farewellsFor(h) {
		removals = append(removals, slices.DeleteFunc(h.list.Unknown(n.changes()), func(c *team.Change) bool {
			return c.Gives() || !c.Signed(s.env.Roster().Network) || isUnproven(c)
		})...)
	}
	if known := h.list.With(removals...); known.Fits() {
		return known
	}
	return h.list
}

// checkFarewells refuses a first list that its members' phones would not take, since it cannot follow their removal.
func (s *Set) checkFarewells(h *held, base *team.List, u team.Update) error {
	if !base.Manages(s.device()) {
		return fmt.Errorf("%w, and this device does not manage %s", report.ErrNotManager, h.ref.ID)
	}
	var out []string
	for _, n := range s.farewellsFor(h) {
		isUnknown := func(c *team.Change) bool { return c.Removes(n.from) && !base.Holds(c.Hash()) }
		if slices.Contains(slices.Concat(u.Added(), u.Appoint), n.from) && !slices.Contains(out, n.from) && slices.ContainsFunc(n.changes(), isUnknown) {
			out = append(out, n.from)
		}
	}
	if out != nil {
		return fmt.Errorf("%w: a manager whom this device does not know has removed %s from %s: choose another name for the team", report.ErrBadTeam, strings.Join(out, ", "), h.ref.ID)
	}
	return nil
}
