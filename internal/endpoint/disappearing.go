package endpoint

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A conversation has one timer, which either of two people may set, or a team's managers. It goes out in a notice, and again
// with every message. It touches only what is written afterwards, so nobody can erase earlier mail with it, and it leaves roll calls alone.

// SetTimer sets a conversation's timer, or ends it with zero. In a team that the device does not manage, it covers only
// what the device posts. A Sync must follow.
func (e *Endpoint) SetTimer(conversation string, life time.Duration) error {
	if life != 0 && (life < time.Second || life > label.LongestLife) {
		return report.ErrBadLife
	}
	timer := e.index.Timer(conversation)
	others, note := []string{conversation}, label.TimerNote{}
	if id, isTeam := team.ParseID(conversation); isTeam {
		if !e.teams.Manages(id, e.env.Identity.Name) {
			return e.setOwnTimer(conversation, timer, life)
		}
		others, note.Team = e.teams.Describe(id).Everyone(), conversation
	}
	// The time puts it above settings that a restored phone has forgotten, and the count above those of a faster clock.
	note.Setting = label.Setting{Life: life, Version: max(timer.Version+1, uint64(e.timerTime().UnixMilli()))}
	e.index.SetTimer(conversation, index.Timer{Setting: note.Setting, By: e.people.Own(), Since: wire.DateOf(e.timerTime())})
	e.tellTimer(conversation, note, others)
	return nil
}

func (e *Endpoint) tellTimer(conversation string, note label.TimerNote, others []string) {
	if e.outbox.MayKeep(0, len(others)) != nil {
		return // a full disk must not keep a timer off; they hear of it with the next message
	}
	for _, address := range lists.Without(slices.Clone(others), e.people.Own()) {
		e.people.Tell(address, nil, outbox.TimerNotice(note)...)
	}
	for _, sibling := range e.people.Readers() {
		if note.Team != "" {
			e.outbox.TellTimer(sibling, note)
		} else {
			e.outbox.TellTimer(sibling, note, label.Field{Kind: label.OwnCopy, Value: []byte(conversation)})
		}
	}
}

func (e *Endpoint) setOwnTimer(conversation string, timer index.Timer, life time.Duration) error {
	if timer.Own == 0 && label.Shorter(life, timer.Life) != life {
		return fmt.Errorf("%w, or lengthen its timer, which %s has set", report.ErrNotManager, timer.By)
	}
	timer.Own = life
	e.index.SetTimer(conversation, timer)
	for _, sibling := range e.people.Readers() {
		e.restateTimer(sibling, conversation, timer)
	}
	return nil
}

// restateTimers follows a device that gets an address's mail from now on. The user's own is told of all her timers, also
// of those that have been ended, since it may hear of an older setting elsewhere.
func (e *Endpoint) restateTimers(address, name string) {
	if address != e.people.Own() {
		return
	}
	for conversation, timer := range e.index.Timers() {
		if timer.Version != 0 || timer.Own != 0 {
			e.restateTimer(name, conversation, timer)
		}
	}
}

// restateTimer tells a sibling how a conversation's timer stands here. A notice about a team is marked as the user's own by her address.
func (e *Endpoint) restateTimer(sibling, conversation string, timer index.Timer) {
	note, to := label.TimerNote{Setting: timer.Setting, Asked: timer.Own}, conversation
	if _, isTeam := team.ParseID(conversation); isTeam {
		note.Team, to = conversation, e.people.Own()
	}
	if e.outbox.MayKeep(0, 1) == nil {
		e.outbox.TellTimer(sibling, note, label.Field{Kind: label.OwnCopy, Value: []byte(to)})
	}
}

// takeSiblingsTimer takes such a notice about a team. It is no manager's word, so it replaces no setting, and covers only the user's posts.
func (e *Endpoint) takeSiblingsTimer(conversation string, note label.TimerNote) {
	timer := e.index.Timer(conversation)
	timer.Own = note.Asked
	if e.index.SetTimer(conversation, timer); timer.Version == 0 && e.isInReach(note.Setting) {
		e.adoptTimer(conversation, note.Setting, e.people.Own())
	}
}

func (e *Endpoint) timerTime() time.Time {
	if agreed, known := e.env.Keeper.Agreed(); known {
		return agreed
	}
	return e.env.Keeper.Latest()
}

// heedTimer comes before a message is acted on. It takes the setting that the message tells of.
func (e *Endpoint) heedTimer(m *rows.Message) {
	note, told := m.Fields.Timer()
	id, inTeam := team.ParseID(note.Team)
	if ref, isPost := m.Fields.Team(label.Post); isPost {
		id, inTeam = ref.ID, true
	}
	switch conversation := cmp.Or(m.To, m.Person()); {
	case inTeam && m.Fields.Automatic() && m.IsOwnCopy():
		e.takeSiblingsTimer(e.teams.Spelled(id).String(), note)
	case inTeam:
		e.heedTeamsTimer(m, e.teams.Spelled(id))
	case told && e.isInReach(note.Setting) && note.Replaces(e.index.Timer(conversation).Setting):
		e.adoptTimer(conversation, note.Setting, m.Person())
	default:
		e.imposeTimer(m, conversation)
	}
}

// isInReach is false for a setting that nobody has made, or that nobody could outbid.
func (e *Endpoint) isInReach(s label.Setting) bool {
	return s.Version > 0 && s.Version < uint64(e.timerTime().Add(label.LongestLife).UnixMilli())
}

func (e *Endpoint) adoptTimer(conversation string, setting label.Setting, by string) {
	timer := e.index.Timer(conversation)
	if timer.By = by; timer.Setting != setting {
		timer.Setting, timer.Since = setting, wire.DateOf(e.timerTime())
	}
	e.index.SetTimer(conversation, timer)
}

// imposeTimer gives a message its conversation's timer, if its sender knew only an older one.
func (e *Endpoint) imposeTimer(m *rows.Message, conversation string) {
	timer := e.index.Timer(conversation)
	note, told := m.Fields.Timer()
	if note.Version >= timer.Version || m.Fields.Automatic() || m.Fields.Has(label.RollCall) {
		return
	}
	if timer.Since != 0 && m.FirstWritten() > timer.Since { // it may have been on its way for days
		m.TimerLife = timer.Life
	}
	if (told || timer.Life != 0) && !m.IsOwnCopy() {
		e.remindOfTimer(m.Peer, conversation, timer.Setting)
	}
}

// remindOfTimer tells a setting to someone who has written without it. In a team, she would heed only a manager.
func (e *Endpoint) remindOfTimer(name, conversation string, setting label.Setting) {
	note := label.TimerNote{Setting: setting}
	if id, isTeam := team.ParseID(conversation); isTeam {
		if !e.teams.Manages(id, e.env.Identity.Name) || !slices.Contains(e.teams.Describe(id).Everyone(), e.cards.AddressOf(name)) {
			return
		}
		note.Team = conversation
	}
	e.outbox.TellTimer(name, note)
}
