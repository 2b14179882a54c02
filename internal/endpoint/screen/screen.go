// Package screen decides who may raise an alarm on a device, whose mail waits among the requests, and whose is blocked.
//
// The recipient enforces all of it, since relays cannot tell one message from another. Authority counts only on a device that has a
// duty address or belongs to one, so a network without dispatchers works as it always has.
package screen

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/teams"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/roster"
)

// blockedLife leaves time to undo a block, or to show the mail to someone.
const blockedLife = 30 * 24 * time.Hour

// A Screen has no state but its rows.
type Screen struct {
	Env     *env.Env
	Cards   *directory.Directory
	Index   *index.Index
	Teams   *teams.Set
	Persons *people.Set
	Duty    *duty.Set
}

// A choice is the user's, about an address. It is that one's row.
type choice byte

const (
	undecided choice = iota
	accepted
	blocked
)

func (s *Screen) choiceOn(address string) choice {
	if row := s.Env.Store.Get(record.Key(rows.ChoiceTable, address)); len(row) > 0 {
		return choice(row[0])
	}
	return undecided
}

// Choose blocks a person, or else accepts her mail.
func (s *Screen) Choose(address string, blocks bool) error {
	if roster.CheckName(address) != nil || address == s.Persons.Own() {
		return report.ErrNotBlockable
	}
	chosen := accepted
	if blocks {
		chosen = blocked
	}
	s.Env.Store.Put(record.Key(rows.ChoiceTable, address), []byte{byte(chosen)})
	s.Index.Changed(address)
	return nil
}

// IsBlocked reports whether the user has blocked an address.
func (s *Screen) IsBlocked(address string) bool { return s.choiceOn(address) == blocked }

// Blocked lists those addresses, in order.
func (s *Screen) Blocked() (addresses []string) {
	for key, row := range record.Rows(s.Env.Store, []byte{rows.ChoiceTable}, nil) {
		if len(row) > 0 && choice(row[0]) == blocked {
			addresses = append(addresses, string(key[1:]))
		}
	}
	return addresses
}

func (s *Screen) enforces() bool { return s.Duty.IsSeat() || len(s.Duty.Addresses()) > 0 }

// MayAlarm reports whether a device's roll call is put before the user.
func (s *Screen) MayAlarm(name string) bool {
	return s.Cards.IsSeat(name) || (!s.IsBlocked(s.Cards.AddressOf(name)) && s.HasAuthority(name))
}

// HasAuthority is MayAlarm but for blocks, which their subjects must not learn of.
func (s *Screen) HasAuthority(name string) bool {
	return s.Cards.IsSeat(name) || !s.enforces() || s.Teams.IsManager(s.Cards.AddressOf(name))
}

// Trusts reports whether a manager's new team needs no accepting. With authority, an answer to a stranger must not give him that.
func (s *Screen) Trusts(manager string) bool {
	if s.enforces() {
		return s.isDutyAddress(manager)
	}
	return s.Index.Wrote(manager) && !s.IsBlocked(manager)
}

func (s *Screen) isDutyAddress(of string) bool {
	return slices.ContainsFunc(s.Persons.Devices(of), s.Cards.IsSeat)
}

// Take marks a new message if it is blocked. The mark is what it is to a roll call.
func (s *Screen) Take(m *rows.Message, mark func() report.RollCallMark) {
	if m.Fields.Automatic() || m.Fields.Has(label.Post) || !s.IsBlocked(m.Person()) {
		return
	}
	part := mark()
	isHelp := (m.Fields.Has(label.Duty) && s.Duty.IsSeat()) || (part.Kind == "help" && !part.Quiet)
	if !isHelp && (part.ID == "" || !s.Cards.IsSeat(m.Peer)) {
		m.Blocked, m.TimerLife = true, blockedLife
	}
}

// Annotate says whether a conversation is blocked, or a request. A dispatcher's device has no requests, since anyone may need it.
func (s *Screen) Annotate(c *report.Conversation) {
	switch chosen := s.choiceOn(c.ID); {
	case chosen == blocked:
		c.Blocked, c.Unread = true, 0
	case chosen == accepted || c.Order == 0 || len(s.Duty.Addresses()) == 0:
	case c.Team.ID != "":
		c.Request = c.Team.State == report.Invited
	default:
		c.Request = c.ID != s.Persons.Own() && !s.Index.Wrote(c.ID) && s.Teams.Person(c.ID).Teams == nil && !s.isDutyAddress(c.ID)
	}
}
