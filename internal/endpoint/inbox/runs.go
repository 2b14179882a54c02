package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A message that was deleted long ago has left no trail to check a cursor against. But two copies of a folder part at a start,
// so a cursor also names the run that gave its position.

const mostRuns = 256

// runs lists the latest runs that have given positions, the oldest first.
type runs []run

type run struct {
	first uint64
	id    [4]byte
}

var runsKey = []byte{rows.TrailTable, 'r'}

func (rs *runs) Code(c *wire.Coder) {
	wire.List(c, (*[]run)(rs), mostRuns, func(r *run, c *wire.Coder) { c.Uint(&r.first); c.Fixed(r.id[:]) })
}

// noteRun follows each position that is given.
func (in *Inbox) noteRun(pos uint64) {
	id := [4]byte(in.serials.current[:])
	if count := len(in.runs); count == 0 || in.runs[count-1].id != id {
		in.runs = append(in.runs[max(count-mostRuns+1, 0):], run{pos, id})
		record.Put(in.env.Store, runsKey, &in.runs)
	}
}

// giverOf is the id of the run that gave a position, or nil if that is forgotten.
func (rs runs) giverOf(pos uint64) []byte {
	for _, r := range slices.Backward(rs) {
		if r.first <= pos {
			return r.id[:]
		}
	}
	return nil
}
