package people

import (
	"encoding/binary"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A pouch carries one question, and its replies have the cards that their answers name. They may come in a later run. A reply is
// bound to its pouch, so the nonce need not be random, and says how far the outbox had come.

// PouchQuestion is about the addresses whose mail is unchecked or still waits. It is nil if there are none.
func (s *Set) PouchQuestion() *wire.SlotsRequest {
	unchecked, waiting := slices.Sorted(maps.Keys(s.checks.byAddress)), s.Outbox.Recipients()
	s.env.Chance.Shuffle(len(unchecked), func(i, j int) { unchecked[i], unchecked[j] = unchecked[j], unchecked[i] })
	if len(unchecked)+len(waiting) == 0 {
		return nil
	}
	f := &wire.SlotsRequest{Addresses: []string{s.Own()}}
	for _, name := range append(unchecked, waiting...) {
		if of := s.Cards.AddressOf(name); len(f.Addresses) < min(pouch.MaxNames, wire.MostAddresses) && !slices.Contains(f.Addresses, of) {
			f.Addresses = append(f.Addresses, of)
		}
	}
	slices.Sort(f.Addresses[1:])
	binary.BigEndian.PutUint64(f.Nonce[:], s.Totals.Outbox())
	return f
}

// A CarriedAnswer is what one relay has replied to that.
type CarriedAnswer struct {
	Relay roster.Key
	*wire.Slots
}

// TakeCarried comes after the replies' cards.
func (s *Set) TakeCarried(request *wire.SlotsRequest, answers []CarriedAnswer) {
	q := &question{frame: *request, open: make(map[string]subject)}
	for place, of := range request.Addresses {
		q.open[of] = subject{place, moment{pos: binary.BigEndian.Uint64(request.Nonce[:])}}
	}
	for _, a := range answers {
		if a.Nonce == request.Nonce {
			s.note(q, a.Relay, a.Slots)
		}
	}
	s.conclude(q, request.Addresses...)
}
