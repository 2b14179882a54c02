// Package directory keeps what a device has seen of who holds each name, its own included, and asks
// relays for the cards that it lacks.
package directory

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/roster"
)

// Hooks connect a Directory to the rest of the endpoint.
type Hooks struct {
	OwnCardChanged func()
	CardChanged    func(name string)
	WritesTo       func(name string) bool // the outbox has a stream to the name
	HasOnlyBacklog func(name string) bool // and all its mail takes one way
	// Denied reports that two relays have no usable card, and returns whether mail waits for the name.
	Denied func(name, reason string) (waiting bool)
	// Prepare may return work that needs the card, to be done off the loop with the card's check.
	Prepare func(*card.Card) Preparation
}

// A Directory is a device's table of cards, and its searches for more.
type Directory struct {
	// ProfileChanged must be set before any record comes.
	ProfileChanged func()

	env   *env.Env
	links *links.Set
	hooks Hooks

	card    *card.Card // this device's
	revoked bool
	wiped   bool

	names     *recent.Map[string, *entry]
	plates    *recent.Map[string, heldPlate]
	epoch     holder.Epoch
	searches  map[string]*search
	resuming  host.Alarm // once the link has room
	searching []*search  // in the order in which they began
	refreshes map[string]*refresh
	screening screening
	asker
	prefetcher
	finds []find // not yet in a job

	metUnknownEnroller bool // since the roster's enrollers last changed
	lacksOwnPlate      bool // the one that it holds under its own name is a further device's
}

// New opens the table. Own is the card that the device was enrolled with.
func New(env *env.Env, links *links.Set, own *card.Card, hooks Hooks) *Directory {
	d := &Directory{env: env, links: links, hooks: hooks, card: own, refreshes: make(map[string]*refresh)}
	d.names, d.searches = recent.New[string, *entry](4096), make(map[string]*search)
	d.plates = recent.New[string, heldPlate](4096)
	record.Get(env.Store, epochKey, &d.epoch)
	d.ReviewOwnCard()
	d.reviewOwnPlate()
	return d
}

// Own is this device's newest good card.
func (d *Directory) Own() *card.Card { return d.card }

// Revoked reports whether this device has been revoked or replaced.
func (d *Directory) Revoked() bool { return d.revoked }

// Wiped reports whether an enroller has told this device to erase itself.
func (d *Directory) Wiped() bool { return d.wiped }

// Known reports whether the name has, or has had, a device.
func (d *Directory) Known(name string) bool { return d.View(name).Known() }

// Usable is the card to seal to, or nil.
func (d *Directory) Usable(name string) *card.Card { return d.View(name).Holder }

// View is what the records that this device has seen of a name mean. It must not be changed, or kept.
func (d *Directory) View(name string) *holder.View { return &d.entry(name).view }

// Check verifies a card and learns it. It returns nil for a bad one. An older card is not
// bad: it still proves what its device sent.
func (d *Directory) Check(c *card.Card) *card.Card {
	good := d.verified(c)
	if good != nil {
		d.learn(good)
	}
	return good
}

// Had reports whether an enroller has given a card's key to a name. The card's own enroller may have left the roster,
// but the one that adopted the name has then listed the key.
func (d *Directory) Had(name string, c *card.Card) bool {
	return c.Name == name && (slices.Contains(d.View(name).Keys(), c.KeyID()) || c.Verify(d.env.Roster()) == nil)
}

// verified returns the directory's own copy of a record that it has, to spare a signature.
func (d *Directory) verified(c *card.Card) *card.Card {
	for _, known := range d.entry(c.Name).Records {
		if known.Sig == c.Sig && known.Standing(d.env.Roster()) != card.Void && bytes.Equal(known.Bytes(), c.Bytes()) {
			return known
		}
	}
	if err := c.Verify(d.env.Roster()); err != nil {
		d.metUnknownEnroller = d.metUnknownEnroller || err == card.ErrVoid
		return nil
	}
	return c
}

// FollowEnrollers reconnects to the home relays if the device has rejected a card whose enroller the
// new roster may list, or if its nameplate has ceased to count. They then send its own card and its mail again at once, not minutes later.
func (d *Directory) FollowEnrollers(old *roster.Roster) {
	if old.SameEnrollers(d.env.Roster()) {
		return
	}
	d.wakeAll()
	d.env.Host.After(0, d.ProfileChanged) // the other parts have yet to follow the roster
	if d.metUnknownEnroller || !d.namedUnder(old).Equal(d.Named()) {
		d.metUnknownEnroller = false
		d.links.ReconnectHome()
	}
}

// learn takes verified records of one name. They count together, so that no mail is sealed to a key
// that one of them gives the name to and another ends.
func (d *Directory) learn(records ...*card.Card) {
	name := records[0].Name
	if name == d.env.Identity.Name {
		contents := nameplate.Open(records[0], d.env.Identity)
		d.TakeNameplate(name, contents)
		d.takeProfile(contents)
	}
	e := d.entry(name)
	if e.Learn(records, d.env.Roster(), &d.epoch, d.env.Identity.KeyID()) {
		e.judge(d.env.Roster(), &d.epoch)
		d.followHolder(name, e)
		d.save(name, e)
		d.cardChanged(name)
	}
}

func (d *Directory) cardChanged(name string) {
	if name == d.env.Identity.Name {
		d.ReviewOwnCard()
		d.hooks.OwnCardChanged()
	}
	d.endSearchIfFound(name)
	d.hooks.CardChanged(name)
}

// ReviewOwnCard works out this device's standing again, after a new card or roster.
func (d *Directory) ReviewOwnCard() {
	v, own := d.View(d.env.Identity.Name), d.env.Identity.KeyID()
	// While this device's card is void, an older phone's may hold the name. That has replaced nobody.
	d.revoked, d.wiped = v.Ended(own) || v.Excludes(own) && v.Serial >= d.card.Serial, v.Wipes(own)
	if v.Holds(own) {
		d.card = v.Holder
	}
}
