package endpoint

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/index"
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
	timer, self := e.index.Timer(conversation), e.env.Identity.Name
	others, note := []string{conversation}, label.TimerNote{}
	if id, isTeam := team.ParseID(conversation); isTeam {
		shown := e.teams.Describe(id)
		if !slices.Contains(shown.Managers, self) {
			return e.setOwnTimer(conversation, timer, life)
		}
		others, note.Team = shown.Everyone(), conversation
	}
	if e.outbox.MayKeep(0, len(others)) != nil {
		others = nil // a full disk must not keep a timer off; they hear of it with the next message
	}
	// The time puts it above settings that a restored phone has forgotten, and the count above those of a faster clock.
	note.Setting = label.Setting{Life: life, Version: max(timer.Version+1, uint64(e.timerTime().UnixMilli()))}
	e.index.SetTimer(conversation, index.Timer{Setting: note.Setting, By: e.people.Own(), Since: wire.DateOf(e.timerTime())})
	for _, address := range lists.Without(slices.Clone(others), e.people.Own()) {
		for _, name := range e.people.Devices(address) {
			e.outbox.TellTimer(name, note)
		}
	}
	for i, siblings := 0, e.people.Readers(); i < len(siblings) && others != nil; i++ {
		if note.Team != "" {
			e.outbox.TellTimer(siblings[i], note)
		} else {
			e.outbox.TellTimer(siblings[i], note, label.Field{Kind: label.OwnCopy, Value: []byte(conversation)})
		}
	}
	return nil
}

func (e *Endpoint) setOwnTimer(conversation string, timer index.Timer, life time.Duration) error {
	if timer.Own == 0 && label.Shorter(life, timer.Life) != life {
		return fmt.Errorf("%w, or lengthen its timer, which %s has set", report.ErrNotManager, timer.By)
	}
	timer.Own = life
	e.index.SetTimer(conversation, timer)
	return nil
}

func (e *Endpoint) timerTime() time.Time {
	if agreed, known := e.env.Keeper.Agreed(); known {
		return agreed
	}
	return e.env.Keeper.Latest()
}

// heedTimer comes before a message is acted on. It takes the setting that the message tells of. If its sender knew
// only an older one, or runs a release without them, the message gets the timer here.
func (e *Endpoint) heedTimer(m *rows.Message) {
	note, told := m.Fields.Timer()
	conversation, maySet := cmp.Or(m.To, m.Person()), true
	id, inTeam := team.ParseID(note.Team)
	if ref, isPost := m.Fields.Team(label.Post); isPost {
		id, inTeam = ref.ID, true
	}
	if inTeam {
		conversation, maySet = e.teams.Spelled(id).String(), told && slices.Contains(e.teams.Describe(id).Managers, m.Peer)
	}
	timer := e.index.Timer(conversation)
	isInReach := note.Version < uint64(e.timerTime().Add(label.LongestLife).UnixMilli()) // or nobody could outbid it
	switch {
	case told && maySet && isInReach && note.Version > 0 && note.Replaces(timer.Setting):
		e.index.SetTimer(conversation, index.Timer{Setting: note.Setting, By: m.Person(), Since: wire.DateOf(e.timerTime()), Own: timer.Own})
	case note.Version >= timer.Version || m.Fields.Automatic() || m.Fields.Has(label.RollCall):
	default:
		if timer.Since != 0 && m.FirstWritten() > timer.Since { // it may have been on its way for days
			m.TimerLife = timer.Life
		}
		if (told || timer.Life != 0) && !m.IsOwnCopy() {
			e.remindOfTimer(m.Peer, conversation, timer.Setting)
		}
	}
}

// remindOfTimer tells a setting to someone who has written without it. In a team, she would heed only a manager.
func (e *Endpoint) remindOfTimer(name, conversation string, setting label.Setting) {
	note := label.TimerNote{Setting: setting}
	if id, isTeam := team.ParseID(conversation); isTeam {
		shown := e.teams.Describe(id)
		if !slices.Contains(shown.Managers, e.env.Identity.Name) || !slices.Contains(shown.Everyone(), e.cards.AddressOf(name)) {
			return
		}
		note.Team = conversation
	}
	e.outbox.TellTimer(name, note)
}
