// Package people knows which devices each address has, and sees to it that each gets its mail.
//
// It follows the cards of an address's slots (slots.go), and tells the outbox who gets each message. Each is unchecked (unchecked.go)
// until relays have said which devices she has (wants.go, question.go, pouch.go, look.go). One that is found then is sent what it has missed
// (catchup.go, notices.go). Devices also tell of their siblings (hints.go). Package testkit/model/people/asked checks these rules.
//
// A person who has only ever had one device has a row here only while mail to her is unchecked.
package people

import (
	"iter"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Parts are the other parts of the endpoint that a Set uses.
type Parts struct {
	Links  *links.Set
	Cards  *directory.Directory
	Index  *index.Index
	Grants *grants.Set
	Outbox *outbox.Outbox
	Totals *rows.Counts

	// Senders yields those who have written to this device, from a name on, with the date of their last mail.
	Senders func(from string) iter.Seq2[string, time.Time]
	// Joined follows a device that gets an address's mail from now on, and did not before.
	Joined func(address, name string)
	// MakeWay comes before such a device gets a copy of the message at some position, and enters what is due to it before that.
	// It may be nil, and fails for want of room.
	MakeWay func(address, name string, pos uint64) error
	// Changed follows any change to an address's devices.
	Changed func(address string)
}

// A Set is what a device knows of everyone's devices, its own user's included. The zero value must be opened.
type Set struct {
	env *env.Env
	Parts

	anyRow  bool // some address has further devices; until then nothing need be read
	started bool
	errands errands
	history history
	former  former

	checks    checks
	wants     wants
	questions questions
	apart     apart
	looks     map[string]*look // by address

	claims  *recent.Map[claim, time.Duration] // when each hint last had the relays asked
	vouches *recent.Map[string, address.Set]  // as person.vouched, for an address that has no row yet

	newsFrom string              // the sender with which spreadNews goes on
	oldMail  map[string]*oldMail // by the name of the device that may be owed it
}

// Open comes before any other call. The outbox may have been given the Set already.
func (s *Set) Open(env *env.Env, parts Parts) {
	s.env, s.Parts = env, parts
	for range record.Rows(env.Store, []byte{rows.PersonTable}, nil) {
		s.anyRow = true
		break
	}
	s.errands.owed, s.wants.byAddress, s.looks = make(map[string]bool), make(map[string]want), make(map[string]*look)
	s.oldMail, s.claims, s.vouches = make(map[string]*oldMail), recent.New[claim, time.Duration](1024), recent.New[string, address.Set](1024)
	record.Get(env.Store, historyKey, &s.history)
	record.Get(env.Store, formerKey, &s.former)
	s.loadUnchecked()
}

// A history is the device's one row about itself.
type history struct {
	beganMs  int64  // when it first ran, by its own clock
	breakPos uint64 // of the outbox, when it last found that it had lost a store
}

func (h *history) Code(c *wire.Coder) {
	c.Count(&h.beganMs)
	c.Count(new(int64)) // release 5.0.0 has the state of a weekly round in these
	c.Flags()
	c.Name(new(string))
	c.Count(new(int64))
	c.Uint(&h.breakPos)
}

var historyKey = []byte{rows.RoundTable}

func (s *Set) saveHistory() {
	if s.hasRoom() {
		record.Put(s.env.Store, historyKey, &s.history)
	}
}

// Load follows the outbox's.
func (s *Set) Load() {
	s.review(s.Own())
	s.NoteConfirmed()
}

// Start goes on with the work that needs a link.
func (s *Set) Start() {
	s.started = true
	s.loadErrands()
	if s.history.beganMs == 0 {
		s.history.beganMs = s.nowMs()
		s.saveHistory()
	}
	s.Outbox.CheckAgain() // an earlier run's word may have been stale, and release 5.0.0 had none
	for _, e := range s.checks.expected {
		if !s.MayBeSole(e.address) || !s.Outbox.Owes(e.address) {
			s.want(e.address, bulk)
		}
	}
}

// WentBack follows a restore. The lost store may have known of siblings, and sent copies.
func (s *Set) WentBack() {
	s.history.breakPos = s.Totals.Outbox()
	s.saveHistory()
	s.wantAs(s.Own(), want{haste: routine, isNoted: true})
}

// Connected follows the first link to a relay, after a time without one.
func (s *Set) Connected() {
	s.checks.connectedAt = s.env.Now()
	s.awaitReceipts()
	s.watchOwn()
}

// Own is this device's address.
func (s *Set) Own() string { return s.Cards.Address() }

func (s *Set) self() string { return s.env.Identity.Name }

func (s *Set) nowMs() int64 { return max(s.env.Host.Clock().Wall.UnixMilli(), 1) }

// hasRoom comes before a write that can wait, since one that the disk refuses holds up every later one.
func (s *Set) hasRoom() bool {
	const rowBytes = 256
	return s.env.Store.Failing() == nil && s.env.Store.Take(rowBytes)
}

// Devices names those that get an address's mail. There is at least one, though it may be revoked.
func (s *Set) Devices(of string) []string {
	if p := s.find(of); p != nil {
		return p.names(p.open())
	}
	return []string{of}
}

// Siblings names the user's other devices.
func (s *Set) Siblings() []string {
	p := s.find(s.Own())
	if p == nil {
		return nil
	}
	return slices.DeleteFunc(p.names(p.open()), func(name string) bool { return name == s.self() })
}

// Others is Devices without this one.
func (s *Set) Others(of string) []string {
	if of == s.Own() {
		return s.Siblings()
	}
	return s.Devices(of)
}

// Readers names the siblings that can read what the user sends to others.
func (s *Set) Readers() []string {
	p := s.find(s.Own())
	return slices.DeleteFunc(s.Siblings(), func(name string) bool { return p.slotOf(name).outdated })
}

// Route implements outbox.People.
func (s *Set) Route(addresses ...string) (r outbox.Route) {
	if !s.anyRow {
		return r
	}
	var hint label.Hint
	if own := s.prepare(s.Own()); own != nil {
		hint.Own, r.Siblings = own.open(), s.Readers()
	}
	shared := slices.Clone(r.Siblings)
	r.Devices = make(map[string][]string)
	for _, to := range addresses {
		p := s.prepare(to)
		if p == nil {
			continue
		}
		devices := p.names(p.open())
		if to == s.Own() {
			if devices, r.Siblings = s.Siblings(), nil; len(devices) == 0 {
				devices = []string{s.self()}
			}
		}
		if r.Devices[to], shared = devices, append(shared, devices...); len(addresses) == 1 {
			hint.Yours = p.open()
		}
	}
	if hint != (label.Hint{}) || len(shared) > 0 {
		hint.Protected = !slices.ContainsFunc(slices.Concat(shared, addresses[:min(len(addresses), 1)]), s.isExposed)
		r.Fields = label.Fields{hint.Field()}
	}
	return r
}

// isExposed reports whether the next message to a name would lack forward secrecy, and a device could read it.
func (s *Set) isExposed(name string) bool {
	protects, _ := s.Grants.Protects(name)
	return !protects && s.Counts(name)
}

// prepare has a slot that was just found catch up, if it can at once, so that it need not miss the next message too.
func (s *Set) prepare(of string) *person {
	p := s.find(of)
	if p != nil {
		p = s.review(of)
		s.catchUp(p)
	}
	return p
}

// Counts implements outbox.People. A further slot whose card is void may be a thief's, and will never have a device again.
func (s *Set) Counts(name string) bool {
	if _, slot := address.Split(name); slot > 1 && s.Cards.Usable(name) == nil {
		return false
	}
	return !s.Cards.HasNoPhone(name)
}

// Retired implements outbox.People.
func (s *Set) Retired(name string) bool {
	p := s.find(s.Cards.AddressOf(name))
	return p != nil && p.slotOf(name).stage == retired && s.Cards.HasNoPhone(name)
}

// Denied follows two relays' word that a name has no device, and reports whether mail waits for its next. Mail to someone
// who has lost all her devices may wait for a further slot, but her next device gets the first.
func (s *Set) Denied(name string) (isAwaited bool) {
	p := s.find(s.Cards.AddressOf(name))
	if p == nil || p.in(open).Has(1) || slices.ContainsFunc(p.names(p.open()), s.Counts) || !slices.ContainsFunc(p.names(p.open()), s.Outbox.Owes) {
		return false
	}
	if name != p.address {
		s.env.Host.After(0, func() { s.Cards.Search(p.address, directory.ForMany) })
	}
	return name == p.address
}

// MayBeSlot reports whether a name's card would be of use, since it may be a further device of someone who gets this one's mail.
func (s *Set) MayBeSlot(name string) bool {
	of, slot := address.Split(name)
	return (slot > 1 && (of == s.Own() || s.Outbox.WritesTo(of))) || s.find(of) != nil
}

// Describe lists an address's live devices, or none if it has only ever had one.
func (s *Set) Describe(of string) (devices []report.PersonsDevice) {
	if s.find(of) == nil {
		return nil
	}
	for n := 1; n <= address.Slots; n++ {
		if c := s.holder(of, n); c != nil {
			contact, _ := s.Cards.Contact(c.Name)
			devices = append(devices, report.PersonsDevice{Name: c.Name, Key: card.FormatKeyID(c.KeyID()), Joined: joinedAt(c), New: contact.KeyChanged})
		}
	}
	return devices
}
