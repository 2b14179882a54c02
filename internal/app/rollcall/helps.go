package rollcall

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A starting seat that is restored may lose a call for help whose phone is dead. So a copy holds each call until that seat's row
// names it, and gives back all that it holds whenever a new series begins. The seat takes them as answers that have come out of turn.

// A heldHelp is the call for help that stands for one device.
type heldHelp struct {
	device string
	answer
}

func (h *heldHelp) Code(c *wire.Coder) {
	c.Name(&h.device)
	h.answer.Code(c)
	c.Require(h.help && roster.CheckName(h.device) == nil)
}

// A helpRecord is what a shared row says of a person's calls for help.
type helpRecord struct {
	standing []heldHelp // without their texts and places, in a batch
	known    []answerID // those that the seat has, whether they stand or not
	cutMs    int64      // it may have left out those of this time, and earlier ones
}

// mostHeld bounds those of one person: a row has room for one from each of her devices, and a copy holds as many again.
const mostHeld = 2 * address.MostOfPerson

func (r *helpRecord) Code(c *wire.Coder) {
	wire.List(c, &r.standing, mostHeld, (*heldHelp).Code)
	codeIDs(c, &r.known)
	wire.Int(c, &r.cutMs, lastMs)
}

func (r *helpRecord) isEmpty() bool { return len(r.standing) == 0 && len(r.known) == 0 && r.cutMs == 0 }

func (r *helpRecord) knows(h heldHelp) bool {
	return h.atMs <= r.cutMs || slices.Contains(r.known, h.id)
}

// recordOf is for the rows of one person's devices.
func recordOf(devices []*peer) (r helpRecord) {
	const mostFollowed = 8 // so that a row fits in a letter
	var all answers
	for _, p := range devices {
		if counting := p.counting(); counting != nil && counting.help && len(r.standing) < address.MostOfPerson {
			h := heldHelp{p.name, *counting}
			h.text, h.place, h.follows = "", nil, h.follows[:min(len(h.follows), mostFollowed)]
			r.standing = append(r.standing, h)
		}
		if at := slices.IndexFunc(p.answers, func(a answer) bool { return !a.standingHelp() }); len(p.answers) == mostKept {
			r.cutMs = max(r.cutMs, p.answers[max(at, 0)].atMs) // older ones have made way
		}
		all = append(all, slices.DeleteFunc(slices.Clone(p.answers), func(a answer) bool { return !a.help })...)
	}
	slices.SortStableFunc(all, func(a, b answer) int { return cmp.Compare(b.atMs, a.atMs) })
	for i, a := range all {
		if i == mostNamed {
			r.cutMs = max(r.cutMs, a.atMs)
			break
		}
		r.known = append(r.known, a.id)
	}
	return r
}

// keepHelps gives a row that has come the calls for help of the one before it, as far as it does not know of them.
func (r *sharedRow) keepHelps(old *sharedRow) {
	for i := range r.helps.standing {
		h := &r.helps.standing[i]
		for _, a := range r.Answers {
			if a.State == Help && cmp.Or(a.Device, r.Name) == h.device && a.Time.UnixMilli() == cmp.Or(h.phoneMs, h.atMs) {
				h.text, h.place = a.Text, placeOf(a.Location)
			}
		}
	}
	lacked := slices.DeleteFunc(old.helps.standing, r.helps.knows)
	if len(lacked) == 0 {
		return
	}
	r.helps.standing = append(lacked, r.helps.standing...)
	r.helps.standing = r.helps.standing[:min(len(r.helps.standing), mostHeld)]
	if r.State != Help || r.Answer == nil || (old.Answer != nil && old.Answer.Time.After(r.Answer.Time)) {
		r.State, r.Answer, r.Answers = Help, old.Answer, old.Answers
	}
	r.Doubt, r.Reason, r.alarmedMs = cmp.Or(r.Doubt, MailLost), "", max(r.alarmedMs, old.alarmedMs)
}

// A returnedHelp is from a copy to the seat that has the table.
type returnedHelp struct {
	call   id
	asked  int // how many people, by the copy
	person string
	heldHelp
}

func (r *returnedHelp) Code(c *wire.Coder) {
	codeKind(c, returnNote)
	c.Fixed(r.call[:])
	wire.Int(c, &r.asked, 2*MaxPeople)
	c.Name(&r.person)
	r.heldHelp.Code(c)
	of, _ := address.Split(r.device)
	c.Require(r.person == r.device || r.person == of)
}

// returnHelps reports whether the disk had room.
func (s *Set) returnHelps(m *mirror) bool {
	for _, listed := range s.mirrorListing(m).all() {
		var row mirrorRow
		if listed.state == Help {
			record.Get(s.Env.Store, mirrorRowKey(m.id, listed.name), &row)
		}
		for _, h := range row.helps.standing {
			if s.Outbox.MayKeep(noteRoom, 1) != nil {
				return false
			}
			s.tellSeat(m.caller, &returnedHelp{m.id, min(m.asked, 2*MaxPeople), row.Name, h})
		}
	}
	return true
}

// takeReturned believes any seat, since a call for help that is made up makes nobody safe.
func (s *Set) takeReturned(r *returnedHelp) {
	c := s.byID[r.call]
	if c == nil || !c.mine || c.deleted || r.person == s.Persons.Own() || c.rows() >= 2*MaxPeople {
		return
	}
	held, a := s.peer(c, r.device).answers, answer{id: r.id, help: true, timed: r.timed, atMs: r.atMs, tag: r.tag}
	if !a.timed {
		a.atMs = cmp.Or(r.phoneMs, lastMs)
	}
	a.follows = slices.DeleteFunc(r.follows, func(earlier answerID) bool { // only her phone can end a call for help
		return slices.ContainsFunc(held, func(a answer) bool { return a.id == earlier && a.help })
	})
	m := &rows.Message{Peer: r.device, Body: []byte(r.body()), Fields: r.place, Late: true}
	if r.person != r.device {
		m.Address = r.person
	}
	s.takeHelp(c, m, a, r.by, r.asked)
}

// takeHelp is for a call for help that comes in no ordinary answer. Her phone is asked to confirm it, and so learns that it stands.
func (s *Set) takeHelp(c *call, m *rows.Message, a answer, by wire.KeyID, asked int) {
	if s.peer(c, m.Peer).answers.has(a.id) {
		return
	}
	n := &note{kind: answerNote, header: c.header, era: c.era, answer: a, tag: a.tag}
	if n.asked = max(asked, c.asked); asked <= c.asked {
		n.census = c.census
	}
	if stands, _ := s.takeFromAnswerer(m, n, by); stands {
		p := s.peer(c, m.Peer)
		p.unsure = true
		s.savePeer(c, p)
		s.owe(duty{c.id, p.name}, quietly)
	}
}
