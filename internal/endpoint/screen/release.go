package screen

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
)

// Mail is blocked by what the device knows when it comes. The block may then be undone, or a list may show that it was a post to
// one of her teams. So the verdict is made again, or that mail would be erased unread.

// FollowTeam follows a new list, or a team's acceptance.
func (s *Screen) FollowTeam(id team.ID) {
	spared := slices.DeleteFunc(s.Blocked(), func(of string) bool {
		isAccepted, mayPost := s.Teams.Admits(id, of)
		return !isAccepted || !mayPost
	})
	if s.spared == nil {
		s.spared = make(map[team.ID][]string)
	}
	if len(spared) > 0 && !slices.Equal(spared, s.spared[id]) {
		s.release(spared, id.String())
	}
	s.spared[id] = spared
}

// releaseAllOf follows the end of a block. Each team in which the person has posted meanwhile has a row.
func (s *Screen) releaseAllOf(of string) {
	conversations := []string{of}
	for key := range record.Rows(s.Env.Store, []byte{rows.ChoiceTable}, nil) {
		if _, isTeam := team.ParseID(string(key[1:])); isTeam {
			conversations = append(conversations, string(key[1:]))
		}
	}
	s.release([]string{of}, conversations...)
}

// release lets some people's blocked mail in some conversations into the inbox, in the order in which it came.
func (s *Screen) release(people []string, conversations ...string) {
	var positions []uint64
	oldestMs := s.Env.Keeper.Now().Add(-2 * blockedLife).UnixMilli() // a life begins only once the files have come
	for _, conversation := range conversations {
		for pos := range s.Index.Received(conversation) {
			var m rows.Message
			if record.Get(s.Env.Store, rows.PositionKey(rows.InboxTable, pos), &m) && m.ReceivedMs < oldestMs {
				break
			}
			if m.Blocked && slices.Contains(people, m.Person()) {
				positions = append(positions, pos)
			}
		}
	}
	slices.Sort(positions)
	for _, pos := range positions {
		s.Release(pos)
	}
}
