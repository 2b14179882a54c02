package ingress

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func (s *session) enterFreshnessRequest(f *wire.FreshnessRequest) {
	s.beat()
	cell := s.in.cellNamed(f.Cell)
	if cell < 0 {
		return
	}
	if f.Untimed {
		s.untimed = [2]byte(f.Nonce[:])
	}
	if !f.All {
		s.in.gathering.Put(freshnessKey(s.ticket, [2]byte(f.Nonce[:])), new(gather))
	}
	s.fanOut(cell, f, f.All)
}

// cellNamed returns -1 if the roster has no such cell.
func (in *Ingress) cellNamed(name string) int {
	return slices.IndexFunc(in.node.Roster().Cells, func(cell roster.Cell) bool { return cell.Name == name })
}

func freshnessKey(ticket uint64, request [2]byte) gatherKey {
	return gatherKey{ticket: ticket, subject: [16]byte{request[0], request[1]}}
}
