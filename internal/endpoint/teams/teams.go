// Package teams keeps a device's teams: their lists (teams.go, room.go), what its user does with them (manage.go, publish.go),
// how lists spread between members (spread.go) and are asked for (ask.go), the posts that come (posts.go), and the contacts that
// they give (people.go). Changes that come are stored (news.go), wait for the rest of the mail (mailbox.go), and are then taken
// (take.go) or shown to the user (doubts.go). Some newcomers wait for a witness (newcomers.go), and some new teams
// for a member's word (founding.go). What a cut of the history drops unseen is kept (missed.go). Managers keep their members' acceptances
// (acceptances.go), and a dispatcher's team lapses if her device soon ends (sponsors.go). Package protocol/team has the rule that merges two lists.
package teams

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Hooks connect a Set to the user's conversations.
type Hooks struct {
	Trusts    func(manager string, managesAnother bool) bool // her new team needs no accepting
	Joined    func(conversation string)                      // the device is new to a team
	Inbox     func() Inbox
	AskForEnd func() func() (over, shown bool) // of the mailbox; see inbox.Inbox.AskForEnd
	Devices   func(address string) []string    // that get its mail, but for this one
	Screens   func() bool                      // accepting a team gives its managers authority
	Saved     func(team.ID)                    // so who has that may have changed
	Judged    func()                           // see AreCurrent

	// Tell gives a notice to each of an address's devices, and to any that relays then show.
	Tell func(address string, body []byte, fields ...label.Field)
}

// Inbox is how far the device's mail has come.
type Inbox struct {
	Taken    uint64 // letters, in this run
	Last     uint64 // position
	Holding  bool   // a letter that has come waits for its turn
	Fetching bool   // a large body or a file is on its way
	HomeDown bool   // so two owners cannot be asked
	Greeted  bool   // two owners have answered this run's greeting, and so have had the chance to say that the folder has gone back
}

// A Set is a device's teams.
type Set struct {
	env    *env.Env
	links  *links.Set
	cards  *directory.Directory
	outbox *outbox.Outbox
	hooks  Hooks

	teams  map[team.ID]*held // nil until one is needed
	people *people           // nil after a change
	spreading
	newsroom
	reading   reading
	canvasses map[team.ID]*canvass

	nextSponsorLook host.Alarm
}

// held is a team's row.
type held struct {
	ref    team.Ref // what the device tells others that it holds
	state  report.TeamState
	packed []byte     // the team's changes or, once the device is removed, those that removed it
	list   *team.List // what they make; empty unless the device is on it

	weights map[string]int // of the list's changes, by signer

	// unsure marks a list that may have members who were removed, as after a restore. No post goes until
	// another member has answered with its list, or the user has said that this one will do.
	unsure bool
	// question is the number that such an answer repeats. It is drawn when the device first asks, after each restore.
	question uint64
	// forgetful marks such a list once the user has said so. It may lack members whom she had added.
	forgetful bool
	// hearsay marks an unsure first list, whose sender had said that it may be old. To accept the invitation says nothing about that.
	hearsay bool
	// setUngreeted is when the user set the list, in milliseconds, if that was before this run's relays could say that the folder has gone back.
	setUngreeted uint64

	hearing
	guides      []string // whom to ask for the list of a team that was left
	suspects    []span
	unwitnessed unwitnessed
	missed      misses
	consent     consent
}

func (h *held) Code(c *wire.Coder) {
	h.ref.Code(c)
	wire.Int(c, &h.state, report.Removed)
	c.Bytes(&h.packed)
	if c.More() {
		c.Flags(&h.unsure, &h.forgetful, &h.hearsay)
	}
	if c.More() {
		name := func(name *string, c *wire.Coder) { c.Name(name) }
		wire.List(c, &h.dismissedOffline, team.MaxMembers, name)
		wire.List(c, &h.guides, team.MaxMembers, name)
		wire.List(c, &h.suspects, mostSuspect, (*span).code)
	}
	if c.More() {
		h.unwitnessed.Code(c)
	}
	if c.More() {
		h.missed.Code(c)
	}
	if c.More() {
		c.Uint(&h.question)
	}
	if c.More() {
		h.consent.Code(c)
	}
}

func (h *held) changes() []*team.Change {
	if h.list.Changes != nil {
		return h.list.Changes
	}
	batch, _ := team.Parse(h.ref.ID, h.packed)
	return batch.Changes
}

// open reports whether the device has the list of a team that has not ended.
func (h *held) open() bool { return h.list.Changes != nil && h.state != report.Removed }

func (h *held) has(name string) bool { return h.open() && h.list.Has(name) }

// leavesOut reports whether this device takes someone for out of the team, though the list has her. A removal that its own user
// has made holds here until it is settled, as it would have without a cut.
func (s *Set) leavesOut(h *held, name string) bool {
	return slices.Contains(h.unwitnessed.shunned, name) || slices.ContainsFunc(h.missed, func(m team.Miss) bool {
		return m.Verb == team.Remove && m.Name == name && (m.Sure || (m.Signer == s.device() && name != s.self()))
	})
}

func (s *Set) describe(h *held) report.Team {
	t := report.Team{ID: h.ref.String(), Name: h.ref.Name, Manager: h.ref.Founder, State: h.state, Version: h.ref.Version}
	if h.open() {
		t.Members, t.Managers, t.Announcements = h.list.Members, h.list.Managers, h.list.Announcements
		t.AddedBy, t.Doubts = h.list.AddedBy(s.self()), s.describeDoubts(h)
		if len(h.unwitnessed.shunned)+len(h.missed) > 0 {
			t.Members = slices.DeleteFunc(slices.Clone(t.Members), func(m team.Member) bool { return s.leavesOut(h, m.Name) })
			t.Managers = slices.DeleteFunc(slices.Clone(t.Managers), func(name string) bool { return h.missed.removes(name) && s.leavesOut(h, name) })
		}
	}
	return t
}

// New opens the set.
func New(env *env.Env, links *links.Set, cards *directory.Directory, outbox *outbox.Outbox, hooks Hooks) *Set {
	return &Set{
		env: env, links: links, cards: cards, outbox: outbox, hooks: hooks, spreading: newSpreading(), newsroom: newNewsroom(),
		canvasses: make(map[team.ID]*canvass),
	}
}

// Start goes on with the work that needs a link.
func (s *Set) Start() {
	if at, stored := s.lastLoss(); at != 0 && !stored {
		s.noteLoss(at)
	}
	s.prefetch()
	s.askIfDue()
	s.review()
	for _, h := range s.all() {
		s.mend(h)
	}
	s.ProfileChanged()
	s.watchSponsors()
}

// self is the user's address, under which she is listed.
func (s *Set) self() string { return s.cards.Address() }

// device is the name under which this device could manage a team. Only a person's first device does; see devices.go.
func (s *Set) device() string { return s.env.Identity.Name }

// load reads the teams, those that the user has accepted first.
func (s *Set) load() map[team.ID]*held {
	if s.teams != nil {
		return s.teams
	}
	s.teams = make(map[team.ID]*held)
	s.loadNews()
	var accepted, others []*held
	for _, h := range record.Values[held](s.env.Store, []byte{rows.TeamTable}, nil) {
		if h.state == report.Accepted {
			accepted = append(accepted, h)
		} else {
			others = append(others, h)
		}
	}
	overfull := make(map[string]bool) // founders, whose further invitations are not worth reading
	for _, h := range slices.Concat(accepted, others) {
		isInvitation := h.state == report.Invited
		if (isInvitation && overfull[h.ref.Founder]) || (!s.unpack(h) && isInvitation) {
			s.env.Log.Warn("dropped an invitation to a team, as its list is too large", "founder", h.ref.Founder)
			overfull[h.ref.Founder] = true
			s.forget(h.ref.ID)
		}
	}
	return s.teams
}

// unpack works out a stored team's list, and reports whether that is within the bounds. Release 3.0.0 stored any. A team
// whose list is not has none in this run, and its row stays as it is. The user's own teams are not held to a share.
func (s *Set) unpack(h *held) (fits bool) {
	none := team.Merge(h.ref.ID)
	h.list = none
	if h.ref.Version != 0 {
		h.list = none.With(h.changes()...)
	}
	fits = h.ref.Version == 0 || (h.list.Changes != nil && h.list.Fits() && (h.ref.Founder == s.device() || s.mayCarry(h.list, h.state)))
	if !fits {
		h.list, h.packed = none, nil
	}
	h.ref, h.weights = h.list.Ref, weightsOf(h.list)
	s.teams[h.ref.ID] = h
	return fits
}

// get returns a team that is unknown as one without a list.
func (s *Set) get(id team.ID) *held {
	if h := s.load()[id]; h != nil {
		return h
	}
	return &held{ref: team.Ref{ID: id}, list: team.Merge(id)}
}

func (s *Set) all() []*held {
	return slices.SortedFunc(maps.Values(s.load()), func(a, b *held) int { return strings.Compare(a.ref.String(), b.ref.String()) })
}

// save stores a team in a state. Of a list that the device is not on, it keeps only what shows that, and the removals that crossed it.
func (s *Set) save(state report.TeamState, list *team.List) *held {
	h, kept := s.get(list.ID), list.Changes
	if !list.Has(s.self()) {
		kept, list = list.Keepsake(s.self()), team.Merge(list.ID)
	}
	wasOpen := h.open()
	s.followMisses(h, list)
	s.followList(h, state, list)
	h.ref, h.state, h.list, h.packed = list.Ref, state, list, team.Batch{Changes: kept}.Bytes()
	h.weights = weightsOf(list)
	if !h.open() {
		h.unsure, h.forgetful, h.setUngreeted, h.suspects, h.unwitnessed, h.missed = false, false, 0, nil, unwitnessed{}, nil
	} else {
		h.guides = nil
	}
	if list.Changes == nil && wasOpen {
		ofList := s.newsOf(list.ID)
		// Changes that lack their parents may be of a later membership, as if they had come just after this.
		mayComeDue := func(n *news) bool { return n.standing == unjudged || (n.standing == early && !n.pressing) }
		s.dropNews(func(n *news) bool { return n.ref.ID == list.ID && (!mayComeDue(n) || state == report.Left) })
		for _, n := range ofList {
			s.keepLaterFarewell(h, n)
		}
	}
	if s.isManagedByAnother(h) && !s.reading.caughtUp && !s.reading.running {
		s.read()
	}
	s.recallSponsor(h)
	s.deposit(h)
	s.store(h)
	s.teams[list.ID], s.people = h, nil
	if h.open() && !wasOpen {
		s.hooks.Joined(list.String())
	}
	s.hooks.Saved(list.ID)
	s.prefetch()
	s.notify(list.ID)
	for _, n := range s.newsOf(list.ID) {
		n.needs.signers = nil // the new list may have their changes, or its sender as a manager
	}
	if len(s.kept) > 0 {
		s.reviewAt(s.env.Now())
	}
	return h
}

func (s *Set) notify(id team.ID) {
	s.env.Store.Sync(func() { s.env.Notify(report.Event{Kind: report.TeamChanged, Conversation: id.String()}) })
}

func (s *Set) store(h *held) {
	record.Put(s.env.Store, record.Key(rows.TeamTable, h.ref.String()), h)
}

// List returns the teams in order of id.
func (s *Set) List() (teams []report.Team) {
	for _, h := range s.all() {
		teams = append(teams, s.describe(h))
	}
	return teams
}

// Describe returns the team with an id, known or not.
func (s *Set) Describe(id team.ID) report.Team { return s.describe(s.get(id)) }

// Find returns the team that a person means by its id or its name.
func (s *Set) Find(typed string) (report.Team, error) {
	h, err := s.find(typed)
	if err != nil {
		return report.Team{}, err
	}
	return s.describe(h), nil
}

// Spelled returns the id under which a team is held. Release 2.0.0 left some letters of a name decomposed.
func (s *Set) Spelled(id team.ID) team.ID {
	if s.load()[id] != nil {
		return id
	}
	for _, h := range s.all() {
		if h.ref.Founder == id.Founder && team.Name(h.ref.Name) == id.Name {
			return h.ref.ID
		}
	}
	return id
}

// named lists the teams that have an id, or a name.
func (s *Set) named(typed string) []*held {
	name := team.Name(typed)
	return slices.DeleteFunc(s.all(), func(h *held) bool { return !isNamed(h.ref.ID, name) })
}

func isNamed(id team.ID, name string) bool {
	return team.Name(id.Name) == name || team.Name(id.String()) == name
}

// find never chooses between two teams of one name, except that an accepted one has it rather than one that
// the user is out of. An invitation does not, or a stranger could take the name of a team that has ended.
func (s *Set) find(typed string) (*held, error) {
	found := s.named(typed)
	if slices.ContainsFunc(found, func(h *held) bool { return h.state == report.Accepted }) {
		found = slices.DeleteFunc(found, func(h *held) bool { return h.state == report.Left || h.state == report.Removed })
	}
	switch len(found) {
	case 0:
		return nil, fmt.Errorf("%w: %q", report.ErrNoTeam, team.Name(typed))
	case 1:
		return found[0], nil
	}
	return nil, ambiguous(found)
}

func ambiguous(teams []*held) error {
	var ids []string
	for _, h := range teams {
		ids = append(ids, h.ref.String())
	}
	return fmt.Errorf("%w: give one of %s", report.ErrAmbiguousTeam, strings.Join(ids, ", "))
}
