package endpoint

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Only a manager sets a team's timer, and her appointment or her dismissal may lie in the same mailbox as her setting. So a setting
// is stored as a bid, and judged once the lists are current. A dismissal can still come later. The timer then lacks a manager's
// word: it erases nobody else's posts, and yields to the next manager who posts.

// A bid is one device's latest setting for a team. One with no team is for the conversation with someone who is blocked, and waits
// for the end of that.
type bid struct {
	label.TimerNote
	from     string
	isNotice bool // its sender takes herself for a manager

	cameAt time.Duration // not stored
}

func (b *bid) Code(c *wire.Coder) {
	b.TimerNote.Code(c)
	c.Name(&b.from)
	c.Flags(&b.isNotice)
}

func (b *bid) key() []byte { return append(rows.NamePrefix(rows.TimerBidTable, b.from), b.Team...) }

type bids struct {
	all     []*bid
	judging host.Alarm
}

// mostBidsOfOne bounds what one device can make another keep.
const mostBidsOfOne = 64

func (e *Endpoint) loadBids() {
	for _, b := range record.Values[bid](e.env.Store, []byte{rows.TimerBidTable}, nil) {
		e.bids.all = append(e.bids.all, b)
	}
	e.judgeBids()
}

func (e *Endpoint) takeBid(b *bid) {
	hers := slices.DeleteFunc(slices.Clone(e.bids.all), func(other *bid) bool { return other.from != b.from })
	at := slices.IndexFunc(hers, func(other *bid) bool { return other.Team == b.Team })
	switch {
	case at >= 0 && b.Replaces(hers[at].Setting):
		*hers[at] = *b
	case at < 0 && len(hers) < mostBidsOfOne:
		e.bids.all = append(e.bids.all, b)
	default:
		return
	}
	record.Put(e.env.Store, b.key(), b)
	e.bids.judging.NoLater(e.env.Host, e.env.Now(), e.judgeBids)
}

func (e *Endpoint) judgeBids() {
	e.bids.all = slices.DeleteFunc(e.bids.all, func(b *bid) bool {
		judge := e.judgeTeamsBid
		if b.Team == "" {
			judge = e.judgeBlockedBid
		}
		isOver := judge(b)
		if isOver {
			e.env.Store.Delete(b.key())
		}
		return isOver
	})
}

// judgeTeamsBid keeps a member's notice, since the list that appoints her may still be on its way.
func (e *Endpoint) judgeTeamsBid(b *bid) (isOver bool) {
	id, _ := team.ParseID(b.Team)
	id = e.teams.Spelled(id)
	switch timer := e.index.Timer(id.String()); {
	case !b.Replaces(timer.Setting) && b.Setting != timer.Setting:
		return true
	case !e.teams.AreCurrent(b.cameAt):
		return false
	case e.teams.Manages(id, b.from):
		e.adoptTimer(id.String(), b.Setting, b.from)
		return true
	}
	return !b.isNotice || !e.teams.Lists(id, b.from)
}

func (e *Endpoint) judgeBlockedBid(b *bid) (isOver bool) {
	if e.screen.IsBlocked(b.from) {
		return false
	}
	if b.Replaces(e.index.Timer(b.from).Setting) {
		e.adoptTimer(b.from, b.Setting, b.from)
	}
	return true
}

// keepBlockedTimer follows a message that is blocked, from a device with some key.
func (e *Endpoint) keepBlockedTimer(m *rows.Message, by wire.KeyID) {
	note, told := m.Fields.Timer()
	if told && note.Team == "" && !m.Fields.Has(label.Post) && e.isInReach(note.Setting) && !e.cards.View(m.Peer).Excludes(by) {
		e.takeBid(&bid{TimerNote: label.TimerNote{Setting: note.Setting}, from: m.Person()})
	}
}

// heedTeamsTimer is heedTimer for a post, or for a notice about a team.
func (e *Endpoint) heedTeamsTimer(m *rows.Message, id team.ID) {
	note, told := m.Fields.Timer()
	conversation := id.String()
	timer := e.index.Timer(conversation)
	isUpheld := timer.Version == 0 || e.teams.Manages(id, timer.By)
	switch {
	case told && e.isInReach(note.Setting) && (note.Replaces(timer.Setting) || (note.Setting == timer.Setting && (!isUpheld || m.Fields.Automatic()))):
		e.takeBid(&bid{label.TimerNote{Setting: note.Setting, Team: conversation}, m.Peer, m.Fields.Automatic(), e.env.Now()})
	case isUpheld:
		e.imposeTimer(m, conversation)
	case note.Version < timer.Version && m.FirstWritten() > timer.Since && e.teams.Manages(id, m.Peer):
		e.adoptTimer(conversation, note.Setting, m.Peer)
	}
}

// upholdTimer follows a new list. A manager keeps the timer of one who has gone, and says so, since members who were off have refused it.
func (e *Endpoint) upholdTimer(id team.ID) {
	timer, self := e.index.Timer(id.String()), e.env.Identity.Name
	if timer.Version != 0 && e.teams.Manages(id, self) && !e.teams.Manages(id, timer.By) {
		e.adoptTimer(id.String(), timer.Setting, self)
		e.tellTimer(id.String(), label.TimerNote{Setting: timer.Setting, Team: id.String()}, e.teams.Describe(id).Everyone())
	}
}
