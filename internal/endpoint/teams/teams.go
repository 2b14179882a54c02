// Package teams keeps a device's teams: their lists (teams.go), what its user does with them
// (manage.go), how lists spread between members (spread.go), are asked for (ask.go) and are checked
// (take.go), which of two counts (proof.go), and the contacts that they give (people.go).
package teams

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Hooks connect a Set to the user's conversations.
type Hooks struct {
	Wrote  func(name string) bool    // the user has written to the name
	Joined func(conversation string) // the device is new to a team
	// WasRestored reports whether the device has ever gone back, so that it may have forgotten a team of its own.
	WasRestored func() bool
	// RestoreUnconfirmed reports whether the relays have yet to say all that they know of the last restore.
	RestoreUnconfirmed func() bool
}

// A Set is a device's teams.
type Set struct {
	env    *env.Env
	cards  *directory.Directory
	outbox *outbox.Outbox
	hooks  Hooks

	teams   map[team.ID]*held // nil until one is needed
	people  *people           // nil after a change
	started bool
	spreading
}

// held is a team's row.
type held struct {
	ref    team.Ref
	state  report.TeamState
	packed []byte     // the list, unless the team is left or removed
	list   *team.List // read from that

	// unsure marks a list that may have members who were removed, as after a restore. No post goes until
	// a newer list or a member confirms it, or the user does.
	unsure bool
	// overrules marks a list that the manager set while unsure. Until a member has shown that it holds
	// that list, it also stands against a later one of the lost store.
	overrules bool
	justSet   bool // by the user, since this start
}

func (h *held) Code(c *wire.Coder) {
	h.ref.Code(c)
	wire.Int(c, &h.state, report.Removed)
	c.Bytes(&h.packed)
	if c.More() {
		c.Flags(&h.unsure, &h.overrules)
	}
}

func (h *held) has(name string) bool { return h.list != nil && h.list.Has(name) }

func (h *held) signedBy(key roster.Key) bool { return h.list != nil && h.list.Card.Key == key }

func (h *held) describe() report.Team {
	t := report.Team{ID: h.ref.String(), Name: h.ref.Name, Manager: h.ref.Manager, State: h.state, Version: h.ref.Stamp.Version}
	if h.list != nil {
		t.Members = h.list.Members
	}
	return t
}

// New opens the set.
func New(env *env.Env, cards *directory.Directory, outbox *outbox.Outbox, hooks Hooks) *Set {
	return &Set{env: env, cards: cards, outbox: outbox, hooks: hooks, spreading: newSpreading()}
}

// Start goes on with the work that needs a link.
func (s *Set) Start() {
	s.started = true
	s.prefetch()
	s.askIfDue()
}

func (s *Set) self() string { return s.env.Identity.Name }

func (s *Set) load() map[team.ID]*held {
	if s.teams == nil {
		s.teams = make(map[team.ID]*held)
		for _, h := range record.Values[held](s.env.Store, []byte{rows.TeamTable}, nil) {
			if h.packed != nil {
				h.list, _ = team.Parse(h.packed)
			}
			s.teams[h.ref.ID] = h
		}
	}
	return s.teams
}

// get returns a team that is unknown as one without a list.
func (s *Set) get(id team.ID) *held {
	if h := s.load()[id]; h != nil {
		return h
	}
	return &held{ref: team.Ref{ID: id}}
}

func (s *Set) all() []*held {
	return slices.SortedFunc(maps.Values(s.load()), func(a, b *held) int { return strings.Compare(a.ref.String(), b.ref.String()) })
}

// save stores a team in a state, with a list or none.
func (s *Set) save(ref team.Ref, state report.TeamState, list *team.List) *held {
	before, h := s.get(ref.ID), &held{ref: ref, state: state, list: list}
	if list != nil {
		h.packed = list.Bytes()
	}
	s.store(h)
	s.teams[ref.ID], s.people = h, nil
	if before.list == nil && list != nil {
		s.hooks.Joined(ref.String())
	}
	s.prefetch()
	s.env.Store.Sync(func() { s.env.Notify(report.Event{Kind: report.TeamChanged, Conversation: ref.String()}) })
	return h
}

func (s *Set) store(h *held) {
	record.Put(s.env.Store, record.Key(rows.TeamTable, h.ref.String()), h)
}

// List returns the teams in order of id.
func (s *Set) List() (teams []report.Team) {
	for _, h := range s.all() {
		teams = append(teams, h.describe())
	}
	return teams
}

// Describe returns the team with an id, known or not.
func (s *Set) Describe(id team.ID) report.Team { return s.get(id).describe() }

// Find returns the team that a person means by its id or its name.
func (s *Set) Find(typed string) (report.Team, error) {
	h, err := s.find(typed)
	if err != nil {
		return report.Team{}, err
	}
	return h.describe(), nil
}

// Spelled returns the id under which a team is held. Release 2.0.0 left some letters of a name decomposed.
func (s *Set) Spelled(id team.ID) team.ID {
	if s.load()[id] != nil {
		return id
	}
	for _, h := range s.all() {
		if h.ref.Manager == id.Manager && team.Name(h.ref.Name) == id.Name {
			return h.ref.ID
		}
	}
	return id
}

// find takes a bare name for an invitation only if no other team has it. So a stranger's list can't
// take the name of a team that the user is in, or was in.
func (s *Set) find(typed string) (*held, error) {
	name := team.Name(typed)
	closeness := [...]int{report.Invited: 1, report.Left: 2, report.Removed: 2, report.Accepted: 3}
	var best []*held
	for _, h := range s.all() {
		switch {
		case team.Name(h.ref.Name) != name && team.Name(h.ref.String()) != name:
		case best == nil || closeness[h.state] > closeness[best[0].state]:
			best = []*held{h}
		case closeness[h.state] == closeness[best[0].state]:
			best = append(best, h)
		}
	}
	switch len(best) {
	case 0:
		return nil, fmt.Errorf("%w: %q", report.ErrNoTeam, name)
	case 1:
		return best[0], nil
	}
	var ids []string
	for _, h := range best {
		ids = append(ids, h.ref.String())
	}
	return nil, fmt.Errorf("%w: give one of %s", report.ErrAmbiguousTeam, strings.Join(ids, ", "))
}

// Annotate adds what the teams say of a message's sender, and of the team that it was posted to.
func (s *Set) Annotate(in *report.Incoming) {
	in.DisplayName = s.Person(in.From).DisplayName
	if id, isPost := team.ParseID(in.Team); isPost {
		h := s.get(id)
		// A post may come ahead of the list that adds its sender.
		in.TeamState, in.Unlisted = h.state, in.Unlisted && !h.has(in.From)
	}
}
