package teams

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Where only an accepted team's managers may raise an alarm, a new or restored phone must tell her teams from a stranger's. So a member
// signs her acceptance, and the managers keep it for her. Only her own signature counts, so a stranger has nothing to show.

// mostKeptOfOne bounds what one person can make a device keep. A manager may get an acceptance before she gets the list.
const mostKeptOfOne = 2 * mostTeamsOfOne

// consent is what a device knows of its user's acceptance of a team.
type consent struct {
	keepers []string // the managers who have been sent it
	earlier bool     // one of her devices has signed it, as a manager has shown
	sponsor sponsor
	// returner has shown that, and counts as a manager until the list comes. Only a manager is given her acceptance, and he could show any list that he has had.
	returner string

	byHand    bool // she has accepted it on this device
	hasLapsed bool // its sponsor was stolen, so only that counts
}

func (c *consent) Code(w *wire.Coder) {
	wire.List(w, &c.keepers, team.MaxMembers, func(name *string, w *wire.Coder) { w.Name(name) })
	w.Flags(&c.earlier, &c.sponsor.hasStood, &c.byHand, &c.hasLapsed)
	if c.sponsor.Code(w); w.More() {
		w.Name(&c.returner)
	}
}

// An acceptanceNote is the field of kind Acceptance.
type acceptanceNote struct {
	does acceptanceAct
	id   team.ID
	team.Acceptance
}

type acceptanceAct uint8

const (
	deposits acceptanceAct = iota // with a manager
	retracts                      // she has left the team
	claims                        // her device has been invited, and may have lost it
	returns                       // to her
)

func (n *acceptanceNote) Code(c *wire.Coder) {
	wire.Int(c, &n.does, returns)
	if n.id.Code(c); n.does == deposits || n.does == returns {
		n.Acceptance.Code(c)
	}
}

func (s *Set) sendAcceptance(n acceptanceNote, to ...string) {
	for _, name := range to {
		s.outbox.SendNotice(name, label.Field{Kind: label.Acceptance, Value: wire.Marshal(nil, &n)})
	}
}

func acceptanceKey(member string, id team.ID) []byte {
	return append(rows.NamePrefix(rows.AcceptanceTable, member), id.String()...)
}

// otherManagers leaves out the user, whose next phone needs nobody's word for a team that she has founded.
func (s *Set) otherManagers(h *held) []string {
	return slices.DeleteFunc(slices.Clone(h.list.Managers), func(name string) bool { return name == s.self() })
}

// deposit sends the user's acceptance to each manager who lacks it, and reports whether the team's row has changed.
func (s *Set) deposit(h *held) bool {
	if h.state != report.Accepted || !h.open() || h.consent.sponsor.isOnTrial() || !s.hooks.Screens() {
		return false
	}
	managers := s.otherManagers(h)
	lacking := slices.DeleteFunc(slices.Clone(managers), func(name string) bool { return slices.Contains(h.consent.keepers, name) })
	if slices.Equal(managers, h.consent.keepers) || s.outbox.MayKeep(label.MaxFieldBytes, len(lacking)) != nil {
		return false
	}
	s.sendAcceptance(acceptanceNote{deposits, h.ref.ID, team.Accept(s.env.Roster().Network, h.ref.ID, s.env.Identity, s.cards.Own())}, lacking...)
	h.consent.keepers = managers
	return true
}

// claim asks the managers of an invitation whether the user has accepted it before. A stranger can list any names as managers, and mail
// for those without a device would wait for ever. So it asks only those whom this device has met, as it has the signers.
func (s *Set) claim(h *held) {
	if lost, _ := s.lastLoss(); h.state == report.Invited && !h.consent.earlier && (lost != 0 || s.isFurther()) && s.outbox.MayKeep(0, 1) == nil {
		met := slices.DeleteFunc(s.otherManagers(h), func(name string) bool { return s.cards.Usable(name) == nil })
		s.sendAcceptance(acceptanceNote{does: claims, id: h.ref.ID}, met...)
	}
}

// ProfileChanged follows the desk's word, by which a device may begin to screen its mail.
func (s *Set) ProfileChanged() {
	for _, h := range s.all() {
		if s.deposit(h) {
			s.store(h)
		}
	}
}

// followList comes before a team's row goes to another list.
func (s *Set) followList(h *held, state report.TeamState, list *team.List) {
	if h.list.Manages(s.device()) {
		for _, name := range h.list.Others(s.self()) {
			if !list.Has(name) || !list.Manages(s.device()) {
				s.env.Store.Delete(acceptanceKey(name, list.ID))
			}
		}
	}
	if state == report.Left && (h.consent.keepers != nil || h.consent.earlier) {
		s.sendAcceptance(acceptanceNote{does: retracts, id: list.ID}, s.otherManagers(h)...)
	}
	if state == report.Left || state == report.Removed {
		h.consent = consent{}
	}
	if list.Changes != nil {
		h.consent.returner = ""
	}
}

// KeepsAcceptance reports whether this device keeps any of someone's.
func (s *Set) KeepsAcceptance(member string) bool {
	for range record.Rows(s.env.Store, rows.NamePrefix(rows.AcceptanceTable, member), nil) {
		return true
	}
	return false
}

// ReturnAcceptances sends a device those of its user that this one keeps.
func (s *Set) ReturnAcceptances(to string) {
	for _, h := range s.all() {
		s.returnAcceptance(h, to)
	}
}

func (s *Set) returnAcceptance(h *held, to string) {
	n, member := acceptanceNote{does: returns, id: h.ref.ID}, s.cards.AddressOf(to)
	if h.has(member) && record.Get(s.env.Store, acceptanceKey(member, n.id), &n.Acceptance) &&
		s.outbox.MayKeep(label.MaxFieldBytes, 1) == nil && s.maySayOften(saying{to: to, ref: team.Ref{ID: n.id}, returns: true}, mostAnswers) {
		s.sendAcceptance(n, to)
	}
}

// TakeAcceptance follows a new message, from a device with some key.
func (s *Set) TakeAcceptance(m *rows.Message, by wire.KeyID) {
	var n acceptanceNote
	value, found := m.Fields.Get(label.Acceptance)
	if !found || len(value) > label.MaxFieldBytes || wire.Unmarshal(value, &n) != nil || s.cards.View(m.Peer).Excludes(by) {
		return
	}
	switch n.does {
	case deposits:
		kept := 0
		for range record.Rows(s.env.Store, rows.NamePrefix(rows.AcceptanceTable, m.Person()), nil) {
			kept++
		}
		if kept < mostKeptOfOne {
			record.Put(s.env.Store, acceptanceKey(m.Person(), n.id), &n.Acceptance)
		}
	case retracts:
		s.env.Store.Delete(acceptanceKey(m.Person(), n.id))
	case claims:
		s.returnAcceptance(s.get(n.id), m.Peer)
	case returns:
		if signer := n.Signer(s.env.Roster().Network, n.id); signer != nil && address.Of(signer) == s.self() && s.cards.Had(signer.Name, signer) {
			s.acceptAgain(s.get(n.id), m.Person())
		}
	}
}

// acceptAgain leaves to the user a list that may be a thief's, as join does. Its managers may alarm her meanwhile.
func (s *Set) acceptAgain(h *held, from string) {
	if h.state == report.Left || h.state == report.Removed || h.consent.hasLapsed || (h.consent.earlier && h.open()) {
		return
	}
	h.consent.earlier, h.consent.returner, h.consent.sponsor.hasStood = true, from, h.consent.sponsor.name != ""
	s.teams[h.ref.ID] = h
	if slices.ContainsFunc(h.list.Heads(), s.hasEndedKey) {
		s.save(h.state, h.list)
	} else {
		s.save(report.Accepted, h.list)
	}
	if !h.open() {
		s.want(team.Ref{ID: h.ref.ID, Version: anyList}, from, 0)
	}
}
