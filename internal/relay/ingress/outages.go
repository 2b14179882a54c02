package ingress

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A device cannot tell a cell that is down from one that is slow, so its relays tell it.

// ReviewOutages follows the mesh's housekeeping, or a new roster.
func (in *Ingress) ReviewOutages() {
	var outages []wire.Outage
	for i, cell := range in.node.Roster().Cells {
		down, soon := in.mesh.IsDown(i)
		if soon {
			in.node.After(&in.nextReview, timers.Housekeeping/4, in.ReviewOutages)
		}
		if !down || !in.node.Seated() {
			continue
		}
		outage := wire.Outage{Cell: cell.Name, Since: in.node.Keeper.Time()}
		if at := in.outageOf(cell.Name); at >= 0 {
			outage = in.outages[at]
		}
		outages = append(outages, outage)
	}
	in.standIn.housekeep()
	if slices.Equal(outages, in.outages) {
		return
	}
	in.outages = outages
	in.eachSession(func(s *session) { s.contact.Send(&wire.Outages{Cells: outages}) })
}

func (in *Ingress) outageOf(cell string) int {
	return slices.IndexFunc(in.outages, func(o wire.Outage) bool { return o.Cell == cell })
}

func (in *Ingress) isDown(cell string) bool { return in.outageOf(cell) >= 0 }

// lacksHome reports whether a name's cell is down.
func (in *Ingress) lacksHome(name string) bool {
	r := in.node.Roster()
	return len(in.outages) > 0 && in.isDown(r.Cells[r.Home(name)].Name)
}

func (s *session) tellOfOutages() {
	if len(s.in.outages) > 0 && !s.carried {
		s.contact.Send(&wire.Outages{Cells: s.in.outages})
	}
}
