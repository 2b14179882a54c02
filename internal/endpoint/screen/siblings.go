package screen

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A person's devices tell each other whom she has blocked or accepted, and her later choice stands. The seats of a duty address
// do not: they are different people, and a stolen one could hide everybody's mail from the rest.

// A decision is a row of the table of choices. Release 5.0.0 stored only the choice.
type decision struct {
	choice  choice
	version uint64 // about its time in milliseconds; zero if her other devices have never been told
	of      string // is in the row's key
}

func (d *decision) Code(c *wire.Coder) {
	if wire.Int(c, &d.choice, unasked); c.More() {
		c.Uint(&d.version)
	}
}

// replaces lets a block win a tie.
func (d decision) replaces(held decision) bool {
	return d.version > held.version || (d.version == held.version && d.choice > held.choice)
}

// decisions are the field of kind Choices. None at all asks for the recipient's.
type decisions []decision

// mostInOne fit in a letter, whatever their names.
const mostInOne = 32

func (all *decisions) Code(c *wire.Coder) {
	wire.List(c, (*[]decision)(all), mostInOne, func(d *decision, c *wire.Coder) {
		c.Name(&d.of)
		wire.Int(c, &d.choice, blocked)
		c.Uint(&d.version)
		c.Require(roster.CheckName(d.of) == nil && d.choice != undecided)
	})
}

func (s *Screen) decisionOn(of string) decision {
	d := decision{of: of}
	record.Get(s.Env.Store, record.Key(rows.ChoiceTable, of), &d)
	return d
}

// decisions lists those about people.
func (s *Screen) decisions() (all decisions) {
	for key, d := range record.Values[decision](s.Env.Store, []byte{rows.ChoiceTable}, nil) {
		if d.of = string(key[1:]); roster.CheckName(d.of) == nil {
			all = append(all, *d)
		}
	}
	return all
}

func (s *Screen) nowMs() uint64 {
	now, isAgreed := s.Env.Keeper.Agreed()
	if !isAgreed {
		now = s.Env.Keeper.Latest()
	}
	return uint64(max(now.UnixMilli(), 1))
}

// decide takes a choice that the user has made on this device.
func (s *Screen) decide(of string, chosen choice) {
	d := decision{chosen, max(s.decisionOn(of).version+1, s.nowMs()), of}
	s.apply(d)
	s.tell(decisions{d}, s.Persons.Siblings()...)
}

func (s *Screen) apply(d decision) {
	wasBlocked := s.decisionOn(d.of).choice == blocked
	record.Put(s.Env.Store, record.Key(rows.ChoiceTable, d.of), &d)
	if wasBlocked && d.choice != blocked {
		s.releaseAllOf(d.of)
	}
	s.Index.Changed(d.of)
	for _, t := range s.Teams.List() {
		if inviter(t) == d.of {
			s.Index.Changed(t.ID)
		}
	}
	s.Changed()
}

func (s *Screen) tell(all decisions, siblings ...string) {
	for some := range slices.Chunk(all, mostInOne) {
		s.send(some, siblings)
	}
}

// send passes over a device for which the same is on its way.
func (s *Screen) send(some decisions, siblings []string) {
	field := label.Field{Kind: label.Choices, Value: wire.Marshal(nil, &some)}
	isSame := func(f label.Fields) bool {
		value, _ := f.Get(label.Choices)
		return bytes.Equal(value, field.Value)
	}
	for _, name := range siblings {
		if !s.Duty.IsSeat() && !s.Outbox.Holds(name, isSame) && s.Outbox.MayKeep(len(field.Value), 1) == nil {
			s.Outbox.SendNotice(name, field)
		}
	}
}

// WentBack asks her other devices for the choices that a lost store may have had.
func (s *Screen) WentBack() { s.send(nil, s.Persons.Siblings()) }

// Restate tells all her choices to one of her devices that is new, or has lost mail.
func (s *Screen) Restate(name string) {
	if slices.Contains(s.Persons.Siblings(), name) {
		s.tell(s.decisions(), name)
	}
}

// Start tells her other devices of the choices that an earlier release kept to itself.
func (s *Screen) Start() {
	old := slices.DeleteFunc(s.decisions(), func(d decision) bool { return d.version != 0 })
	for i := range old {
		old[i].version = 1
		record.Put(s.Env.Store, record.Key(rows.ChoiceTable, old[i].of), &old[i])
	}
	s.tell(old, s.Persons.Siblings()...)
}

// takeChoices follows a message from a device with some key. It passes news on, since the sender may not know of all her devices.
func (s *Screen) takeChoices(m *rows.Message, by wire.KeyID) {
	var told, news decisions
	value, found := m.Fields.Get(label.Choices)
	if !found || s.Duty.IsSeat() || m.Person() != s.Persons.Own() || s.Cards.View(m.Peer).Excludes(by) || wire.Unmarshal(value, &told) != nil {
		return
	}
	if len(told) == 0 {
		s.Restate(m.Peer)
		s.SiblingWentBack(m.Peer)
	}
	latest := s.nowMs() + uint64(label.LongestLife.Milliseconds()) // or she could never outbid it
	for _, d := range told {
		if d.of != s.Persons.Own() && d.version < latest && d.replaces(s.decisionOn(d.of)) {
			s.apply(d)
			news = append(news, d)
		}
	}
	s.tell(news, slices.DeleteFunc(s.Persons.Siblings(), func(name string) bool { return name == m.Peer })...)
}
