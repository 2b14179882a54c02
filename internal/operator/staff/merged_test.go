package staff_test

import (
	"testing"

	"tideline.example/driftwood/internal/operator/staff"
)

func TestMergedTeamCellsAreRefused(t *testing.T) {
	for rows, refused := range map[string]bool{
		"north,amina\n,bilal\nsouth,chen\n,dara\n":      true,
		"south,chen\nnorth,amina\n,dara\n,bilal\n":      true,
		"north,amina\n-,bilal\nsouth,chen\n":            false,
		"north,amina\nnorth,bilal\n,chen\nsouth,dara\n": false,
	} {
		list, err := staff.Read([]byte("Team,Name\n"+rows), "")
		if err != nil {
			t.Fatal(err)
		}
		_, one := list.Team("north", "")
		_, all := list.Teams("")
		_, firsts := list.FirstTeams("")
		if (one != nil) != refused || (all != nil) != refused || (firsts != nil) != refused {
			t.Errorf("%q gave %v; %v; %v", rows, one, all, firsts)
		}
	}
}
