package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A TeamRow is a team as a changed program could read it from its store.
type TeamRow struct {
	ref    team.Ref
	state  uint64
	packed []byte
	Unsure bool
}

func (r *TeamRow) Code(c *wire.Coder) {
	r.ref.Code(c)
	c.Uint(&r.state)
	c.Bytes(&r.packed)
	c.Flags(&r.Unsure)
}

func (r TeamRow) List() *team.List {
	batch, _ := team.Parse(r.ref.ID, r.packed)
	return team.Merge(r.ref.ID, batch.Changes...)
}

func (e *Endpoint) TeamRow(id string) (row TeamRow) {
	record.Get(e.env.Store, record.Key(rows.TeamTable, id), &row)
	return row
}

// PutTeamRow stores a team as release 3.0.0 did, whatever its size.
func (e *Endpoint) PutTeamRow(state report.TeamState, changes []*team.Change) {
	row := TeamRow{ref: team.Ref{ID: changes[0].Team, Version: 1}, state: uint64(state), packed: team.Batch{Changes: changes}.Bytes()}
	record.Put(e.env.Store, record.Key(rows.TeamTable, row.ref.String()), &row)
	e.Sync(func() {})
}
