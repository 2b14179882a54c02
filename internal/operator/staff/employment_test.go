package staff

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

var today = time.Date(2027, time.March, 10, 12, 0, 0, 0, time.UTC)

// fate reads a list of amina and one row for bilal, and says whether he stays.
func fate(headings, fields string) string {
	list, err := read(fmt.Appendf(nil, "name;%s\namina\nbilal;%s\n", headings, fields), "", true, today)
	switch {
	case err != nil:
		return err.Error()
	case len(list.People) == 2:
		return "stays"
	}
	return "left"
}

func TestAnExportsStatusesAndDatesSayWhoHasLeft(t *testing.T) {
	for _, c := range []struct{ headings, fields, want string }{
		{"Employment Status", "Terminated", "left"},
		{"EmployeeStatus", "INACTIVE", "left"},
		{"Status", "Active", "stays"},
		{"Status", "Maternity leave", "stays"},
		{"Status", "Left", "left"},
		{"Status", "Full-Time", "stays"},
		{"Status", "", "stays"},
		{"Status", "Suspended", `not clear whether "Suspended"`},
		{"Status", "T", "not clear"},
		{"Status", "0", "not clear"},
		{"Status", "Active - Terminated", "not clear"},
		{"Active?", "No", "left"},
		{"accountEnabled", "TRUE", "stays"},
		{"Terminated", "yes", "left"},
		{"Status;Active", "Terminated;yes", "disagree"},
		{"Marital Status", "Separated", "stays"},
		{"Payroll Status", "Terminated", `head it "status"`},
		{"Termination Date", "2027-03-09", "left"},
		{"Termination Date", "2027-03-10", "stays"},
		{"Last Working Day", "30-Nov-26", "left"},
		{"Date of leaving", "11/30/2026 12:00:00 AM", "left"},
		{"End Date", "01.02.2027", "left"},
		{"End Date", "01/04/2027", "whether the day or the month comes first"},
		{"End Date", "9999-12-31", "stays"},
		{"End Date", "1900-01-01", "stays"},
		{"End Date", "0000-00-00", "stays"},
		{"End Date", "46356", "not a date"},
		{"Status;Contract End", "Active;2026-12-31", "stays"},
		{"Status;Contract End", "Consultant;2026-12-31", "left"},
		{"Status;Termination Date", "Active;2026-12-31", "correct one of them"},
		{"Status;Termination Date;Rehire Date", "Active;2024-12-31;2026-01-15", "stays"},
		{"Termination Date;Hire Date", "2026-12-31;2020-01-15", "left"},
		{"Status (Active/Inactive)", "Inactive", "left"},
		{"Status [READ ONLY]", "Suspended", "not clear"},
		{"Status (marital)", "Separated", "stays"},
		{"EMPL_STATUS", "T", "not clear"},
		{"Employment Status Description", "Terminated", "left"},
		{"Job Status", "Terminated - Voluntary", `head it "status"`},
		{"Estado", "Baja", `head it "status"`},
		{"Disabled", "Yes", `head it "account disabled"`},
		{"Disabled", "No", "stays"},
		{"Status;Disabled", "Active;Yes", "stays"},
		{"Account Disabled", "TRUE", "left"},
		{"Termination Date (dd/mm/yyyy)", "30/11/2026", "left"},
		{"Actual Termination Date", "2026-11-30", "left"},
		{"Termination Effective Date", "2026-11-30", "left"},
		{"Relieving Date", "2026-11-30", "left"},
		{"Last Day of Employment", "2026-11-30", "left"},
		{"Departure Date", "2026-11-30", `head it "termination date"`},
		{"Date de sortie", "30/11/2026", `head it "termination date"`},
		{"Departure Date", "2027-11-30", "stays"},
		{"Termination Reason", "n/a", "stays"},
		{"Resignation Date", "2027-03-01", "left"},
		{"Resignation Date;Last Working Day", "2027-03-01;2027-03-31", "stays"},
		{"Status;Last Working Day", "Resigned;2027-03-31", "stays"},
		{"Status;Last Working Day", "Resigned;2027-02-28", "left"},
		{"Status;Termination Date", "Terminated;2027-03-31", "is still to come"},
		{"Status;Termination Date", "Terminated;9999-12-31", "left"},
		{"End Date", "12/31/99", "not a date"},
		{"End Date", "1405/09/30", "not a date"},
		{"Employee ID", "1.23457E+11", "lost or rounded"},
	} {
		if got := fate(c.headings, c.fields); !strings.Contains(got, c.want) || len(c.want) < 6 && got != c.want {
			t.Errorf("%s: %s gave %q, not %q", c.headings, c.fields, got, c.want)
		}
	}
}

func TestLeaversAreInNoTeamAndNeedNoNameOfTheirOwn(t *testing.T) {
	const export = "name,team,status\namina,north,Terminated\namina,south,Active\n陈伟,north,Resigned\nbilal,south,Terminated\n"
	list, err := Read([]byte(export), "")
	if err != nil {
		t.Fatal(err)
	}
	if teams, err := list.Teams(""); err != nil || len(teams) != 1 || len(teams["south"].Add) != 1 {
		t.Errorf("the teams are %v, %v", teams, err)
	}
	if names, _, err := ReadNames([]byte(export)); err != nil || len(names) != 1 || !names["amina"] {
		t.Errorf("an alert would go to %v, %v", names, err)
	}
}

func TestANamesakeDoesNotPassForALeaver(t *testing.T) {
	for _, c := range []struct{ known, rows, want string }{
		{"100", "00100,Ali,Active", ""},
		{"100", "200,Ali,Active", "was given to the person with the id 100"},
		{"", "100,Ali,Terminated\n200,Ali,Active", "may have been given to the leaver"},
		{"200", "100,Ali,Terminated\n200,Ali,Active", ""},
		{"", "100,Ali,Terminated\n100,Ali,Active", ""},
	} {
		list, err := Read([]byte("Staff No.,name,status\n"+c.rows), "")
		if err != nil {
			t.Fatal(err)
		}
		err = list.CheckIDs(map[string]string{"ali": c.known}, func(string) bool { return true })
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("with the id %q known, %q gave %v", c.known, c.rows, err)
		}
	}
}

func TestWhatASpreadsheetHasLostIsNoTeamAndNoDisplayName(t *testing.T) {
	for _, lost := range []string{"????", "Ay?e", "Zo\ufffd", "#REF!", "#NAME?", "#DIV/0!", "#WERT!", "#####", "Err:502", "1.2E+11"} {
		for _, row := range []string{"amina,Amina," + lost, "amina," + lost + ",north"} {
			list, err := Read([]byte("device,display name,team\n"+row), "")
			if err != nil {
				t.Fatal(err)
			}
			if teams, err := list.Teams(""); err == nil {
				t.Errorf("%q gave %v", row, teams)
			}
		}
	}
}
