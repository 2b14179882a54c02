// Package grants gives mail forward secrecy: each message has a key of its own, which both ends erase.
// docs/forward-secrecy.md has the construction, and internal/testkit/model/secrecy a model of these rules.
//
// As a recipient, a device has a tree of keys for each sender, all from one seed (trees.go). It erases a key as it takes
// its message, and much later those that were skipped (calendar.go). As a sender it holds the part of its tree that each
// recipient has granted it, and erases that from the left (held.go). Asks and grants are letters outside the outbox and
// the inbox, which leave when the link is idle (exchange.go, idle.go).
//
// No rule of erasing needs to know of a restore. A restored recipient has erased less, and a restored sender's new
// messages have leaves that nobody has used.
package grants

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/roster"
)

// Hooks connect a Set to the rest of the endpoint.
type Hooks struct {
	// MayUpload reports whether the roster and the clock allow letters to leave.
	MayUpload func() bool
	// Traffic returns a count that rises with each letter that comes or goes, and whether any mail is on the link now.
	Traffic func() (letters uint64, moving bool)
	// Changed follows a change to whether the mail to a name is protected.
	Changed     func(name string)
	Encapsulate letter.Encapsulator
}

// A Set is all of a device's keys for single messages.
type Set struct {
	*Trees
	env   *env.Env
	links *links.Set
	cards *directory.Directory
	hooks Hooks

	calendar    *calendar
	pacing      pacing
	nextWarning *recent.Map[roster.Key, time.Duration] // the earliest, for each sender
}

// New loads a Set. It sends nothing until Resume.
func New(env *env.Env, links *links.Set, cards *directory.Directory, hooks Hooks) *Set {
	s := &Set{Trees: newTrees(env.Store, env.Identity), env: env, links: links, cards: cards, hooks: hooks}
	s.nextWarning = recent.New[roster.Key, time.Duration](256)
	s.calendar = loadCalendar(env, s.Trees, func() bool { return len(s.homePaths()) >= 2 }, s.Resume)
	return s
}

// Resume follows a relay's Welcome, and whatever else may allow letters to leave.
func (s *Set) Resume() {
	s.calendar.look()
	s.lookIn(0)
}

// WentBack follows the news that another store has run under the device's name.
func (s *Set) WentBack() { s.calendar.wentBack() }

// homePaths lists the home relays that are serving the device its mail.
func (s *Set) homePaths() (paths []*links.Path) {
	for _, p := range s.links.Ranked() {
		if p.AtHome() && p.Ready() {
			paths = append(paths, p)
		}
	}
	return paths
}

// hasRoom comes before each write that can wait, since one that the disk refuses holds up every later one.
func hasRoom(env *env.Env) bool {
	const leftForMail = 128 << 10
	return env.Store.Failing() == nil && env.Store.Take(leftForMail)
}
