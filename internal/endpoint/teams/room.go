package teams

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
)

// Bounds on the lists that others can make a device keep.
const (
	mostInvitations = 256
	mostTeamsOfOne  = 64 // that have not ended
	mostEndedOfOne  = 256

	// These are in the bytes of team.Change.Weight. Each signer has a share of her own, so that a thief uses up nobody else's.
	mostWeightOfOne     = 64 << 20
	mostWeightOfInvites = 96 << 20
)

// hasRoom reports whether the device may join a team. It counts only teams that are open. A manager keeps within
// the founder's share, in Update. That does not bound the user's own teams.
func (s *Set) hasRoom(list *team.List) bool {
	theirs, invitations := 0, 0
	for other, h := range s.load() {
		if h.open() && other.Founder == list.Founder {
			theirs++
		}
		if h.state == report.Invited {
			invitations++
		}
	}
	mayInvite := invitations < mostInvitations && s.mayCarry(list, report.Invited)
	return (theirs < mostTeamsOfOne || list.Founder == s.self()) && (mayInvite || s.trusts(list.ID, list.Founder))
}

// mayCarry reports whether a list, in place of the one held, would keep the memory of all teams within the bounds.
func (s *Set) mayCarry(list *team.List, state report.TeamState) bool {
	weights, invited := weightsOf(list), list.Weight()
	for signer, was := range s.get(list.ID).weights {
		if weights[signer] <= was {
			delete(weights, signer)
		}
	}
	for id, h := range s.load() {
		if id == list.ID {
			continue
		}
		if h.state == report.Invited {
			invited += h.list.Weight()
		}
		for signer := range weights {
			weights[signer] += h.weights[signer]
		}
	}
	for _, weight := range weights {
		if weight > mostWeightOfOne {
			return false
		}
	}
	return state != report.Invited || invited <= mostWeightOfInvites
}

func weightsOf(list *team.List) map[string]int {
	bySigner := make(map[string]int)
	for _, c := range list.Changes {
		bySigner[c.Signer()] += c.Weight()
	}
	return bySigner
}

// forgetOldEnds bounds the rows that only keep an ended team's old lists out, when one more has ended.
func (s *Set) forgetOldEnds(latest team.ID) {
	others := slices.DeleteFunc(s.all(), func(h *held) bool {
		return h.ref.ID == latest || h.ref.Founder != latest.Founder || h.state != report.Removed
	})
	if len(others) >= mostEndedOfOne {
		s.forget(others[0].ref.ID)
	}
}

func (s *Set) forget(id team.ID) {
	s.env.Store.Delete(record.Key(rows.TeamTable, id.String()))
	delete(s.teams, id)
}
