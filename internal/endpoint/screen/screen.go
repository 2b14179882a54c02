// Package screen decides who may raise an alarm on a device, whose mail waits among the requests, and whose is blocked.
//
// The recipient enforces all of it, since relays cannot tell one message from another. Authority counts only on a device that has a
// duty address or belongs to one, so a network without dispatchers works as it always has.
package screen

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/teams"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// blockedLife leaves time to undo a block, or to show the mail to someone.
const blockedLife = 30 * 24 * time.Hour

// A Screen keeps the user's choices in its rows.
type Screen struct {
	Env     *env.Env
	Cards   *directory.Directory
	Index   *index.Index
	Teams   *teams.Set
	Persons *people.Set
	Duty    *duty.Set
	Outbox  *outbox.Outbox

	Release func(pos uint64) // lets a blocked message into the inbox
	Changed func()           // follows any choice
	// SiblingWentBack follows the word of another of her devices that it has lost a store.
	SiblingWentBack func(name string)

	spared map[team.ID][]string // the blocked people who could post in a team, when that was last followed
}

// A choice is the user's, about an address. It is that one's row. A team has one too, which follows from its posts.
type choice byte

const (
	undecided choice = iota
	accepted
	blocked
	unasked // a team that she has never been seen to accept, in which a stranger or a blocked person has posted
)

func (s *Screen) choiceOn(address string) choice {
	row := s.Env.Store.Get(record.Key(rows.ChoiceTable, address))
	if len(row) == 0 || choice(row[0]) == blocked && s.Duty.IsHers(address) { // she may have blocked it before it became hers
		return undecided
	}
	return choice(row[0])
}

// Choose blocks a person, or else accepts her mail.
func (s *Screen) Choose(address string, blocks bool) error {
	if roster.CheckName(address) != nil || address == s.Persons.Own() || blocks && s.Duty.IsHers(address) {
		return report.ErrNotBlockable
	}
	chosen := accepted
	if blocks {
		chosen = blocked
	}
	s.decide(address, chosen)
	return nil
}

// inviter is whoever is behind a team that the user has yet to accept. It is empty for any other.
func inviter(t report.Team) string {
	if t.State != report.Invited {
		return ""
	}
	return cmp.Or(t.AddedBy, t.Manager)
}

// note is for a team.
func (s *Screen) note(id string, chosen choice) {
	s.Env.Store.Put(record.Key(rows.ChoiceTable, id), []byte{byte(chosen)})
}

// IsBlocked reports whether the user has blocked an address.
func (s *Screen) IsBlocked(address string) bool { return s.choiceOn(address) == blocked }

// Blocked lists those addresses, in order.
func (s *Screen) Blocked() (addresses []string) {
	for key, row := range record.Rows(s.Env.Store, []byte{rows.ChoiceTable}, nil) {
		if len(row) > 0 && choice(row[0]) == blocked && !s.Duty.IsHers(string(key[1:])) {
			addresses = append(addresses, string(key[1:]))
		}
	}
	return addresses
}

// Enforces reports whether authority counts on this device.
func (s *Screen) Enforces() bool { return s.Duty.IsSeat() || len(s.Duty.Addresses()) > 0 }

// MayAlarm reports whether a device's roll call is put before the user.
func (s *Screen) MayAlarm(name string) bool {
	return s.Cards.IsSeat(name) || (!s.IsBlocked(s.Cards.AddressOf(name)) && s.HasAuthority(name))
}

// HasAuthority is MayAlarm but for blocks, which their subjects must not learn of.
func (s *Screen) HasAuthority(name string) bool {
	return s.Cards.IsSeat(name) || !s.Enforces() || s.Teams.IsManager(s.Cards.AddressOf(name))
}

// Trusts reports whether someone's new team needs no accepting, given whether she manages an accepted one. With authority, an
// answer to a stranger must not give him that.
func (s *Screen) Trusts(manager string, managesAnother bool) bool {
	switch {
	case s.Enforces() && s.isDutyAddress(manager):
		return true
	case s.IsBlocked(manager):
		return false
	}
	return managesAnother || !s.Enforces() && s.Index.Wrote(manager)
}

func (s *Screen) isDutyAddress(of string) bool {
	return slices.ContainsFunc(s.Persons.Devices(of), s.Cards.IsSeat)
}

// isStranger is true only on a device that has requests. A dispatcher's has none, since anyone may need it.
func (s *Screen) isStranger(of string) bool {
	return len(s.Duty.Addresses()) > 0 && of != s.Persons.Own() && s.choiceOn(of) != accepted &&
		!s.Index.Wrote(of) && s.Teams.Person(of).Teams == nil && !s.isDutyAddress(of)
}

// Take marks a new message if it is blocked. The mark is what it is to a roll call.
func (s *Screen) Take(m *rows.Message, by wire.KeyID, mark func() report.RollCallMark) {
	s.followDevice(m)
	if m.Fields.Automatic() {
		s.takeChoices(m, by)
		timer, setsOne := m.Fields.Timer()
		m.Blocked = setsOne && timer.Team == "" && s.IsBlocked(m.Person())
		return
	}
	if ref, isPost := m.Fields.Team(label.Post); isPost && s.takePost(m, ref.ID) || !s.IsBlocked(m.Person()) {
		return
	}
	part := mark()
	isHelp := (m.Fields.Has(label.Duty) && s.Duty.IsSeat()) || (part.Kind == "help" && !part.Quiet)
	if !isHelp && (part.ID == "" || !s.Cards.IsSeat(m.Peer)) {
		m.Blocked, m.TimerLife = true, blockedLife
	}
}

// followDevice moves a block from a further device's name, given before its card was known, to its person.
func (s *Screen) followDevice(m *rows.Message) {
	if m.Peer != m.Person() && m.Person() != s.Persons.Own() && s.IsBlocked(m.Peer) {
		s.Env.Store.Delete(record.Key(rows.ChoiceTable, m.Peer))
		s.decide(m.Person(), blocked)
	}
}

// takePost reports whether a block spares a post. Anyone can found a team, or name one, so that takes a team which the user has accepted
// and in which the sender may post.
func (s *Screen) takePost(m *rows.Message, id team.ID) (isSpared bool) {
	from := m.Person()
	if len(s.Duty.Addresses()) == 0 && !s.IsBlocked(from) {
		return true
	}
	id = s.Teams.Spelled(id)
	isAccepted, mayPost := s.Teams.Admits(id, from)
	switch chosen := s.choiceOn(id.String()); {
	case isAccepted && chosen != accepted:
		s.note(id.String(), accepted) // so that its last posts are no request, once it has ended
	case chosen == undecided && (s.IsBlocked(from) || s.isStranger(from)):
		s.note(id.String(), unasked)
	}
	return isAccepted && mayPost
}

// Annotate says whether a conversation is blocked, or a request.
func (s *Screen) Annotate(c *report.Conversation) {
	switch chosen := s.choiceOn(c.ID); {
	case chosen == blocked, inviter(c.Team) != "" && s.IsBlocked(inviter(c.Team)):
		c.Blocked, c.Unread = true, 0
	case c.Order == 0:
	case c.Team.ID != "":
		c.Request = c.Team.State != report.Accepted && chosen == unasked || c.Team.State == report.Invited && len(s.Duty.Addresses()) > 0
	default:
		c.Request = s.isStranger(c.ID)
	}
}
