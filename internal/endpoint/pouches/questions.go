package pouches

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

var questionsKey = []byte{rows.PouchLogTable, 'q'}

type questionsRow []*wire.Ask

// mostQuestions is more than a pouch holds.
const mostQuestions = 1 << 14

func (r *questionsRow) Code(c *wire.Coder) {
	wire.List(c, (*[]*wire.Ask)(r), mostQuestions, func(ask **wire.Ask, c *wire.Coder) {
		if *ask == nil {
			*ask = new(wire.Ask)
		}
		(*ask).Code(c)
	})
}

// keepQuestions stores the inbox's questions about the letters that a pouch has brought. The letters last only for this run, so a phone
// that goes flat before each trip would otherwise never ask.
func (l *log) keepQuestions(asks []*wire.Ask) {
	if len(asks) > 0 {
		record.Put(l.env.Store, questionsKey, new(questionsRow(asks[:min(len(asks), mostQuestions)])))
	}
}

// withKeptQuestions adds the stored questions to the inbox's present ones.
func (l *log) withKeptQuestions(asks []*wire.Ask) []*wire.Ask {
	var kept questionsRow
	record.Get(l.env.Store, questionsKey, &kept)
	return append(asks, slices.DeleteFunc(kept, func(old *wire.Ask) bool {
		return slices.ContainsFunc(asks, func(ask *wire.Ask) bool { return slices.Equal(ask.IDs, old.IDs) })
	})...)
}
