package teams

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/team"
)

// A manager's resignation brings her earlier changes again, and by then she is out of office.
func TestALateRemovalThatHasCountedIsNotDoubtedWhenItComesAgain(t *testing.T) {
	removal := team.Miss{Edit: team.Edit{Verb: team.Remove, Member: team.Member{Name: "chen"}}, Signer: "amina", Sure: true, Removals: []team.Tag{{1}}}
	all := misses{removal}
	removal.Sure = false
	if all.add([]team.Miss{removal}); len(all) != 1 || !all.that(true).removes("chen") {
		t.Errorf("what was missed is %v", all)
	}
}
