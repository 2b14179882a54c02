package staff

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestAListThatCanBeReadInTwoWaysIsRefused(t *testing.T) {
	for list, want := range map[string]string{
		"Name\tTeam\nAmina\tnorth\nBilal\t\"\nChen\t\"\n":              "line 3: it has a lone",
		"Name,Team,Phone\nBilal,\",1\nDara,south,2\nChen,\",3\n":       "line 2: it has a lone",
		"Team,Office,Name,Phone\nnorth,A,Amina,1\n\",\",Bilal,2\n":     "line 3: it has a lone",
		"Name\tPhone\nBilal\t0702\n\nPhone\tName\n0703\tDana\n":        "line 4: it looks like a header",
		"Name,Phone\nBilal,0702\nTel,Full name\n0703,Dana\n":           "line 3: it looks like a header",
		"Name,Phone\nBilal,0702\nSurname,First name\nRoy,Dana\n":       "line 3: it looks like a header",
		"Name,Field staff\n\nDevice,Team\namina,north\n":               "line 3: it looks like a header",
		"Name,Phone\nBilal,0702\nPhone,Device\n0703,dana\nChen,0704\n": "line 3: it looks like a header",
		"Name,Team\nAmina,north\nChen Li\tnorth\n":                     "line 3: \"Chen Li\\tnorth\" looks like several",
		"Name;Team\nDana Roy,north\n":                                  "line 2: \"Dana Roy,north\" looks like several",
		"Name,Team\n\"Dana\nChen\",north\n":                            "line 2: \"Dana\\nChen\" looks like several",
	} {
		if _, err := Read([]byte(list), ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", list, err)
		}
	}
}

func TestListsThatOnlyLookDoubtfulAreRead(t *testing.T) {
	for _, text := range []string{
		"\ufeffName,Team\r\nAmina,north\r\n\ufeffName,Team\r\nChen,north\r\nDara,south\r\n",
		"Name,Team\nAmina,north\nNAME,team\nChen,\"south\nnorth\"\nDara,south\n",
		"Name,Team\nAmina,north\nChen,south؛ north\nDara,south\n",
		"Name,Team,Address,Kind\nAmina,north,\"Box 1,\nNairobi, Kenya\n\",Device\nChen,north,,Last\nDara,south\n",
	} {
		list, err := Read([]byte(text), "")
		if err != nil {
			t.Errorf("%q: %v", text, err)
			continue
		}
		north, err := list.Team("north", "")
		if len(list.People) != 3 || len(north) != 2 || north[1].Name != "chen" {
			t.Errorf("%q has %v, and north has %v (%v)", text, list.People, north, err)
		}
	}
}

func TestNamesAreFoundWhereNoRowHasThem(t *testing.T) {
	list, err := Read([]byte("Employee,Phone\nDana Roy,1\nName,Manager\nAmina,Emeka\nBilal,\"Amina\nChen Li,Amina\"\n0703,Farah\n"), "")
	if err != nil {
		t.Fatal(err)
	}
	known := func(name string) bool { return slices.Contains([]string{"amina", "bilal"}, name) }
	got := list.Spelled([]string{"dana-roy", "emeka", "chen-li", "farah", "gone"}, known)
	if want := map[string]int{"dana-roy": 2, "chen-li": 5, "farah": 7}; !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestATeamIsEverybodyOnlyIfNoColumnSaysOtherwise(t *testing.T) {
	for header, want := range map[string]int{"Team(s),Note": 1, "Team:,Note": 1, "Team,Team": 2, "Team 1,Team 2": 2, "Field team,Note": 0, "Unit,Note": 0} {
		list, err := Read([]byte("Name,"+header+"\namina,north\nchen,south,north\ndara,south\n"), "")
		if err != nil {
			t.Fatal(err)
		}
		if members, err := list.Team("north", ""); len(members) != want || (err != nil) != (want == 0) {
			t.Errorf("under %q north has %v (%v)", header, members, err)
		}
	}
}

func TestNobodyIsLeftOutOfATeamForAFullStopOrWideLetters(t *testing.T) {
	list, err := Read([]byte("Name,Team\namina,north\nbilal,North.\nchen,ｎｏｒｔｈ。\ndara,north.east\n"), "")
	if err != nil {
		t.Fatal(err)
	}
	if members, err := list.Team("north", ""); len(members) != 3 {
		t.Errorf("north has %v (%v)", members, err)
	}
}
