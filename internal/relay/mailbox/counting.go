package mailbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// An ack that comes after its key has lost the name may be a thief's, passed on by a liar. If it counted, the
// replacement would never be sent that message. So an owner counts an answer only if it had it while it knew every
// record and the key had the name, or if two relays of one cell say that they count it. One of those two is honest.

// witnesses are the relays that count an answer which this one does not count yet.
type witnesses []roster.Key

// mostWitnesses is more than one for each cell that a mailbox is likely to pass through.
const mostWitnesses = 16

func (w *witnesses) Code(c *wire.Coder) {
	wire.List(c, (*[]roster.Key)(w), mostWitnesses, func(key *roster.Key, c *wire.Coder) { c.Fixed(key[:]) })
}

// count decides whether an answer counts, and reports whether that or its witnesses changed.
func (s *Store) count(k *Kept, countedBy []roster.Key) (changed bool) {
	if k.Counts {
		return false
	}
	k.Counts = s.countsNow(&k.Answer)
	for _, relay := range countedBy {
		cell := s.node.WitnessCell(relay)
		if k.Counts || cell == "" || slices.Contains(k.witnesses, relay) {
			continue
		}
		k.Counts = slices.ContainsFunc(k.witnesses, func(other roster.Key) bool { return s.node.WitnessCell(other) == cell })
		k.witnesses = append(k.witnesses[max(len(k.witnesses)+1-mostWitnesses, 0):], relay)
		changed = true
	}
	if k.Counts {
		k.witnesses = nil
	}
	return changed || k.Counts
}

// countsNow reports whether an answer needs no witnesses.
func (s *Store) countsNow(a *wire.Answer) bool {
	return s.KnowsEveryRecord() && s.cards.View(a.To).Holds(a.ToKey)
}

// KnowsEveryRecord reports whether the relay has the ends from before its store was made, and those from while it was down.
func (s *Store) KnowsEveryRecord() bool { return s.ready() && s.cards.Complete() }

// noteUndecided lists an answer that fails to count only because this relay may lack a record.
func (s *Store) noteUndecided(book *ledger, k *Kept) {
	if !k.Counts && !s.cards.View(k.Answer.To).Gone(k.Answer.ToKey) {
		s.node.Store.Put(inTable(node.UndecidedTable, k.key(book.hash)), []byte{1})
	}
}

// DecideAnswers counts the undecided answers whose key turns out to have its name still, if the relay can tell by now.
func (s *Store) DecideAnswers() {
	if s.deciding || !s.KnowsEveryRecord() {
		return
	}
	s.deciding = true
	s.walk([][]byte{{node.UndecidedTable}}, func(key, _ []byte) {
		if s.decide(inTable(node.AnswerTable, key)) {
			s.node.Store.Delete(key)
		}
	}, func() { s.deciding = false })
}

func (s *Store) decide(key []byte) (decided bool) {
	book := s.ledgers[nameHash(key[nameInKey:])]
	if book == nil {
		return true
	}
	k := s.get(book, key)
	if k == nil || k.Counts {
		return true
	}
	if s.count(k, nil) {
		s.node.Store.Put(key, k.value())
		s.answerChanged(k)
	}
	return k.Counts || s.cards.View(book.name).Gone(k.Answer.ToKey)
}
