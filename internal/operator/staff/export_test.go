package staff

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

var exportDay = time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)

func describeExport(file string, hints Hints) string {
	x, err := ReadExport([]byte(file), hints, exportDay)
	if err != nil {
		return err.Error()
	}
	var rows []string
	for _, e := range x.Employees {
		rows = append(rows, fmt.Sprint(e.ID, "|", e.Name, "|", e.DisplayName, "|", e.Job, "|", e.Station, "|", e.Teams, "|", e.Left))
	}
	return strings.Join(rows, "\n")
}

func TestExportsAreReadAsHRSystemsWriteThem(t *testing.T) {
	for _, c := range []struct {
		file  string
		hints Hints
		want  string
	}{
		{"Staff report\n\nEmployee ID,Legal First Name,Legal Last Name,Work Email,Status,Job Title,Duty Station,Team\n" +
			"0100,Ali,Hassan,a@example.org,Active,Nurse,Goma,north\n200,Ali,Hassan,b@example.org,Terminated,Nurse,Goma,north\n300,علي,حسن,,On Leave,N/A,,\"north, drivers\"\nTotal: 3,,,,,,,\n", Hints{},
			"100||Ali Hassan|Nurse|Goma|[north]|false\n200||Ali Hassan|||[]|true\n300||علي حسن|||[north drivers]|false"},
		{"Matricule;Nom;Prénom;Statut;Poste\r\n\"1 234\";Traoré;Aïcha;actif;Chauffeur\r\n", Hints{}, "1234||Aïcha Traoré|Chauffeur||[]|false"},
		{"id\tname\tdevice\n1,234.00\t陈伟\tChen\n١٢\tB\t\n١٢\tB\t\n", Hints{}, "1234|chen|陈伟|||[]|false\n12||B|||[]|false"},
		{"البريد,الاسم,الحالة\nA@example.org,علي,نشط\nb@example.org,??,T\n", Hints{ID: "البريد", Name: "الاسم", Status: "الحالة", Active: []string{"نشط"}, Left: []string{"t"}},
			"a@example.org||علي|||[]|false\nb@example.org|||||[]|true"},
		{"id,name,Active Status\n1,A,\n2,B,Yes\n", Hints{}, `line 2: its "Active Status" is blank`},
		{"id,name,status\n1,A,Active\n2,B,-\n", Hints{}, `line 3: its "status" is blank`},
		{"id,name,Active\n1,A,Yes\n2,B,\n", Hints{Status: "Active", Left: []string{"blank"}}, "1||A|||[]|false\n2||B|||[]|true"},
		{"id,name,status\n1,A,Active\n2,B,\n", Hints{Active: []string{"Blank"}}, "1||A|||[]|false\n2||B|||[]|false"},
		{"id,name,status\n1,A,\n2,B,Terminated\n", Hints{}, "1||A|||[]|false\n2||B|||[]|true"},
		{"id,name,Active,Exit Date\n1,A,Yes,\n2,B,,2025-11-30\n", Hints{}, "1||A|||[]|false\n2||B|||[]|true"},
		{"id,name,status,Leave Date\n1,A,Full-time,2025-11-30\n", Hints{}, `its "Leave Date" has passed`},
		{"id,name,Service End\n1,A,2025-11-30\n", Hints{}, `its "Service End" has passed`},
		{"id,name,status,Leave Date\n1,A,Active,2025-11-30\n", Hints{}, "1||A|||[]|false"},
		{"id,name,status,Leave Date\n1,A,Full-time,2025-11-30\n2,B,Full-time,\n", Hints{Status: "Leave Date"}, "1||A|||[]|true\n2||B|||[]|false"},
		{"id,name,Leaver Date,End Employment Date\n1,A,2025-11-30,\n2,B,,2025-11-30\n", Hints{}, "1||A|||[]|true\n2||B|||[]|true"},
		{"id,name,Termination Date,Most Recent Hire Date\n1,A,2024-03-21,2025-09-20\n2,B,2024-03-21,2020-01-20\n", Hints{}, "1||A|||[]|false\n2||B|||[]|true"},
		{"id,name,Termination Date,Hire Date\n1,A,05/02/2025,04/03/2025\n", Hints{}, "whether the day or the month comes first"},
		{"id,name,Termination Date,Hire Date\n1,A,05/02/2025,04/03/2025\n2,B,,21/03/2020\n", Hints{}, "1||A|||[]|false\n2||B|||[]|false"},
		{"id,name,Termination Date,Hire Date\n1,A,05/02/2025,04/03/2025\n2,B,,03/21/2020\n", Hints{}, "1||A|||[]|true\n2||B|||[]|false"},
		{"id,name,Termination Date\n1,A,02/01/2027\n2,B,11/30/2028\n", Hints{}, "1||A|||[]|false\n2||B|||[]|false"},
		{"id,name,Termination Date\n1,A,02/01/2027\n2,B,11/30/2028\n3,C,30/11/2028\n", Hints{}, "whether the day or the month comes first"},
		{"id,name,Termination Date,Returned On\n1,A,2024-03-21,2025-09-20\n", Hints{}, `its "Returned On" is later`},
		{"id,name,status\n1,A,Suspended\n", Hints{}, "give it with --active or --left"},
		{"id,name,status\n1,A,active\n01,B,terminated\n", Hints{}, "line 3: the id 1 is also that of line 2"},
		{"id,name\n1,???\n", Hints{}, "CSV UTF-8"},
		{"id,name\n1,Zo\xeb\n", Hints{}, "CSV UTF-8"},
		{"id,name\n1.2E+11,A\n", Hints{}, "format the column as text"},
		{"id,name\n,A\n", Hints{}, `the column "id" is empty`},
		{"name,team\nA,north\n", Hints{}, "--id-column"},
		{"id,email\n1,a@example.org\n", Hints{}, "--name-column"},
	} {
		if got := describeExport(c.file, c.hints); got != c.want && (strings.Contains(c.want, "|") || !strings.Contains(got, c.want)) {
			t.Errorf("%q gives\n%s\nwant\n%s", c.file, got, c.want)
		}
	}
}

func TestAnExportThatIsCutAnywhereMarksNobodyElseAsALeaver(t *testing.T) {
	for _, file := range []string{
		"id,name,termination date\n1,A,\n12,B,2027-01-31\n13,C,2026-01-31\n",
		"name,status,id\nA,active,7\nC,terminated,13\nB,active,1\n",
	} {
		for end := range len(file) {
			if x, err := ReadExport([]byte(file[:end]), Hints{}, exportDay); err == nil {
				for _, e := range x.Employees {
					if e.Left && e.ID != "13" {
						t.Errorf("%q says that %s has left", file[:end], e.ID)
					}
				}
			}
		}
	}
}

func TestTheListOfPeopleReadsBackEitherWay(t *testing.T) {
	file := WritePeople([]Employee{
		{Person: Person{Name: "b1234-567890", ID: "7"}, DisplayName: "علي حسن", Job: "Nurse, senior", Teams: []string{"north", "medics"}},
		{Person: Person{Name: "chen", ID: "8"}, DisplayName: "Chen"},
	})
	if got := describeExport(string(file), Hints{}); got != "7|b1234-567890|علي حسن|Nurse, senior||[north medics]|false\n8|chen|Chen|||[]|false" {
		t.Error(got)
	}
	list, err := Read(file, "")
	if err != nil {
		t.Fatal(err)
	}
	if teams, err := list.Teams(""); err != nil || len(teams) != 2 || teams["medics"].Add[0].DisplayName != "علي حسن" {
		t.Error(teams, err)
	}
}

func TestAnExportSaysWhetherAnyFieldTellsWhoHasLeft(t *testing.T) {
	for file, want := range map[string]bool{
		"id,name\n1,A\n": true, "id,name,status\n1,A,Full-time\n": true, "id,name,Active,Exit Date\n1,A,,\n": true,
		"id,name,status\n1,A,Active\n": false, "id,name,Exit Date\n1,A,2020-02-20\n": false,
	} {
		if x, err := ReadExport([]byte(file), Hints{}, exportDay); err != nil || x.IsSilent != want {
			t.Errorf("%q is silent: %v, %v", file, !want, err)
		}
	}
}

func TestAListKeepsThoseInDoubtAndNamesThem(t *testing.T) {
	list, err := Read([]byte("name,Active\namina,Yes\nbilal,\n"), "")
	if err != nil || len(list.People) != 2 || !strings.Contains(fmt.Sprint(list.Doubts), "line 3") {
		t.Errorf("the list is %+v: %v", list, err)
	}
}
