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

// A teamNewsRow is the start of a stored message with changes.
type teamNewsRow struct {
	from                             string
	key                              wire.KeyID
	ref                              team.Ref
	packed                           []byte
	flags, standing, judgedBy, doubt uint64
}

func (r *teamNewsRow) Code(c *wire.Coder) {
	c.Name(&r.from)
	c.Fixed(r.key[:])
	c.Uint(&r.flags)
	r.ref.Code(c)
	c.Bytes(&r.packed)
	c.Uint(&r.standing)
	c.Uint(&r.judgedBy)
	c.Uint(&r.doubt)
}

// TeamNews returns the changes of a doubt, and all that the device has set aside.
func (e *Endpoint) TeamNews(doubt uint64) (doubted, all []*team.Change) {
	for _, row := range record.Values[teamNewsRow](e.env.Store, []byte{rows.TeamNewsTable}, nil) {
		batch, _ := team.Parse(row.ref.ID, row.packed)
		if all = append(all, batch.Changes...); row.doubt == doubt {
			doubted = batch.Changes
		}
	}
	return doubted, all
}
