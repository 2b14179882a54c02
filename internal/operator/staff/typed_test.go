package staff

import "testing"

func TestOneColumnGivesTheSamePeopleToEveryCommand(t *testing.T) {
	for _, file := range []string{"Name\nAmina Yusuf\nZoë\n", "Valley staff\nName\namina-yusuf\nzoe\n", "sep=,\nName\namina-yusuf\nzoe\n"} {
		if names, _, err := ReadNames([]byte(file)); len(names) != 2 || !names["amina-yusuf"] || !names["zoe"] {
			t.Errorf("%q gives %v, %v", file, names, err)
		}
	}
}

func TestAPlaceholderIsNeitherATeamNorADisplayName(t *testing.T) {
	for mark, isDitto := range map[string]bool{"N/A": false, "#N/A": false, "None": false, "n.a.": false, "〃": true, "''": true, "Ditto": true} {
		list, err := Read([]byte("device,display name,team\nbilal,"+mark+","+mark+"\n"), "")
		if err != nil {
			t.Fatal(err)
		}
		teams, teamErr := list.FirstTeams("")
		member, nameErr := list.member(list.People[0])
		if (teamErr != nil) != isDitto || (nameErr != nil) != isDitto || !isDitto && teams["bilal"]+member.DisplayName != "" {
			t.Errorf("%s gives the team %q (%v) and the name %q (%v)", mark, teams["bilal"], teamErr, member.DisplayName, nameErr)
		}
	}
}

func TestASheetHasNoFormulaBehindASemicolon(t *testing.T) {
	if got := inert([]string{"x;=1+1"}); got[0] != "x;'=1+1" {
		t.Errorf("it has %q", got)
	}
}
