package hrsync

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
)

// office has amina, who is synced and has a laptop and a seat, and bilal, whom the desk enrolled without an id.
func office() Network {
	return Network{
		Employees: []desk.Employee{{Name: "amina", ID: "1", DisplayName: "Amina Yusuf", Synced: true, Told: true}},
		Present:   map[string]bool{"amina": true, "bilal": true},
		Enrolled:  map[string]bool{"amina": true, "bilal": true},
		Reserved:  map[string]bool{"amina--2": true, "security": true},
		Seats:     map[string]string{"security": "amina"},
		Draw:      func(id string, spell int) string { return fmt.Sprintf("b%04s-%06d", id, spell) },
	}
}

func plan(t *testing.T, n Network, choices Choices, rows string) (*Plan, string) {
	t.Helper()
	export, err := exportOf(rows)
	if err != nil {
		t.Fatal(err)
	}
	return planFor(export, n, choices)
}

func exportOf(rows string) (*staff.Export, error) {
	return staff.ReadExport([]byte("id,name,status,device\n"+rows+"\n"), staff.Hints{}, time.Time{})
}

func planFor(export *staff.Export, n Network, choices Choices) (*Plan, string) {
	p, err := New(export, n, choices)
	if err != nil {
		return p, err.Error()
	}
	var steps []string
	for _, s := range p.Steps {
		steps = append(steps, fmt.Sprint(s.Kind, " ", s.Name))
	}
	return p, strings.Join(steps, ", ")
}

func TestPlans(t *testing.T) {
	const amina = "1,Amina Yusuf,active\n"
	gone := func(n *Network) { n.Present["amina"], n.Seats = false, nil }
	left := func(n *Network) { n.Employees[0].Left = true }
	two := func(n *Network) {
		n.Employees = append(n.Employees, desk.Employee{Name: "bilal", ID: "2", DisplayName: "Bilal Said", Synced: true, Told: true})
	}
	silent := func(names ...string) func(*Network) {
		return func(n *Network) { n.IsSilent = func(name string) bool { return slices.Contains(names, name) } }
	}
	unseen := func(n *Network) { n.Unseen = map[string]time.Time{"amina--2": {}} }
	for name, c := range map[string]struct {
		rows    string
		choices Choices
		change  func(*Network)
		want    string // or, after a !, a part of the refusal
	}{
		"a namesake gets her own name":       {rows: amina + "2,Amina Yusuf,active", want: "invite b0002-000000, no_id bilal"},
		"a leaver loses her seat":            {rows: "1,Amina Yusuf,terminated\n2,Amina Yusuf,active", want: "invite b0002-000000, revoke amina, revoke security, no_id bilal"},
		"and does so without a phone":        {rows: "1,Amina Yusuf,terminated", change: func(n *Network) { n.Present["amina"] = false }, want: "revoke security, no_id bilal"},
		"a missing row revokes nobody":       {rows: "2,Chen,terminated", want: "missing amina, no_id bilal"},
		"unless she is named":                {rows: "2,Chen,terminated", choices: Choices{Revoke: []string{"amina"}}, want: "revoke amina, revoke security, no_id bilal"},
		"or all that are missing are":        {rows: "2,Chen,terminated", choices: Choices{RevokeMissing: true}, want: "revoke amina, revoke security, no_id bilal"},
		"present staff cannot be named":      {rows: amina, choices: Choices{Revoke: []string{"amina"}}, want: "!neither missing"},
		"an unseen device stays":             {rows: amina, change: unseen, want: "unseen amina--2, no_id bilal"},
		"until it is named":                  {rows: amina, change: unseen, choices: Choices{Revoke: []string{"amina--2"}}, want: "revoke amina--2, no_id bilal"},
		"a spelling needs leave":             {rows: amina + "2,Bilal,terminated", want: "!add --link"},
		"and then links":                     {rows: amina + "2,Bilal,terminated", choices: Choices{Link: true}, want: "link bilal, revoke bilal"},
		"but not one of two":                 {rows: amina + "2,Bilal,terminated\n3,Bilal,active", choices: Choices{Link: true}, want: "!or to the one in line 4"},
		"whom a column tells apart":          {rows: amina + "2,Bilal,terminated,bilal\n3,Bilal,active", want: "link bilal, invite b0003-000000, revoke bilal"},
		"a name keeps its id":                {rows: "9,Amina Yusuf,active,amina", change: gone, want: "!--renumbered"},
		"unless it is renumbered":            {rows: "9,Amina Yusuf,active,amina", choices: Choices{Renumbered: true}, want: "link amina, no_id bilal"},
		"an id keeps its name":               {rows: "1,Amina Yusuf,active,yusuf", want: "!cannot change"},
		"a duty address is nobody's":         {rows: amina + "2,Omar,active,security", want: "!no person's name"},
		"a further name is signed":           {rows: "1,YUSUF Amina Noor,active", want: "update amina, no_id bilal"},
		"a new surname needs leave":          {rows: "1,Amina Diallo,active", want: "!--renamed"},
		"and is then signed":                 {rows: "1,Amina Diallo,active", choices: Choices{Renamed: true}, want: "update amina, no_id bilal"},
		"one word shows nothing":             {rows: "1,Amina,terminated", want: "!--renamed"},
		"a new surname costs no seat":        {rows: "1,Amina Diallo,active", change: func(n *Network) { n.Present["amina"] = false }, want: "!if not, revoke security"},
		"a cut-off run is finished":          {rows: "2,Chen,terminated", change: left, want: "revoke amina, revoke security, no_id bilal"},
		"though only her seat is left":       {rows: "2,Chen,terminated", change: func(n *Network) { left(n); n.Present["amina"] = false }, want: "revoke security, no_id bilal"},
		"a new id is no leaving":             {rows: "9,Amina Yusuf,active", choices: Choices{RevokeMissing: true}, want: "!may be amina"},
		"unless she is named as gone":        {rows: "9,Amina Yusuf,active", choices: Choices{RevokeMissing: true, Revoke: []string{"amina"}}, want: "invite b0009-000000, revoke amina, revoke security, no_id bilal"},
		"renumbering invites nobody twice":   {rows: "9,Amina Yusuf,active", choices: Choices{Renumbered: true}, want: "!may be amina"},
		"nor swaps two people":               {rows: "1,Bilal Said,active\n2,Amina Yusuf,active", change: two, choices: Choices{Renumbered: true, Renamed: true}, want: "!was that of Amina Yusuf"},
		"whom the column tells apart":        {rows: "1,Bilal Said,active,bilal\n2,Amina Yusuf,terminated,amina", change: two, choices: Choices{Renumbered: true}, want: "link amina, link bilal, revoke amina, revoke security"},
		"nor joins two namesakes":            {rows: "2,Amina Yusuf,terminated,amina", change: func(n *Network) { two(n); n.Employees[1].DisplayName = "Amina Yusuf" }, choices: Choices{Renumbered: true}, want: "!is still that of bilal"},
		"nor gives her name to a leaver":     {rows: "2,Bilal,active\n7,Bilal,terminated\n" + amina, change: func(n *Network) { two(n); n.Employees[1].DisplayName = "Bilal" }, choices: Choices{Renumbered: true, Link: true}, want: ""},
		"another person with her id is not":  {rows: "1,Chen Wei,active", want: "!--renamed"},
		"nor does that one's leaving count":  {rows: "1,Chen Wei,terminated", want: "!--renamed"},
		"and he gets a name of his own":      {rows: "1,Chen Wei,active", change: gone, want: "invite b0001-000000, no_id bilal"},
		"a revoked name may be hers":         {rows: amina + "2,Bilal,active", change: func(n *Network) { n.Present["bilal"] = false }, choices: Choices{Link: true}, want: "!bilal is revoked"},
		"which the column settles":           {rows: amina + "2,Bilal,active,bilal", change: func(n *Network) { n.Present["bilal"] = false }, want: "link bilal, update bilal, no_device bilal"},
		"a name in doubt is signed again":    {rows: amina, change: func(n *Network) { n.NameInDoubt = map[string]bool{"amina": true} }, want: "update amina, no_id bilal"},
		"a silent cell holds up its own":     {rows: "1,Amina Yusuf Noor,active\n2,Chen,active\n3,Dara,active", change: silent("amina", "b0002-000000"), choices: Choices{RevokeMissing: true}, want: "invite b0003-000000, no_id bilal"},
		"but no leaver":                      {rows: "1,Amina Yusuf,terminated", change: func(n *Network) { gone(n); silent("amina")(n) }, want: "revoke amina, no_id bilal"},
		"a lost phone is not replaced":       {rows: amina, change: gone, want: "no_device amina, no_id bilal"},
		"a returner gets a new name":         {rows: amina, change: func(n *Network) { gone(n); n.Employees[0].Left = true }, want: "invite b0001-000000, no_id bilal"},
		"a restored desk finds its own":      {rows: amina + "2,Chen,terminated", change: func(n *Network) { n.Present["b0002-000000"] = true }, want: "link b0002-000000, revoke b0002-000000, no_id bilal"},
		"a second desk invites nobody twice": {rows: amina + "2,Chen,active", change: func(n *Network) { n.Present["c1234-567890"] = true }, want: "!another desk has synced"},
	} {
		n := office()
		if c.change != nil {
			c.change(&n)
		}
		_, got := plan(t, n, c.choices, c.rows)
		if refusal, refused := strings.CutPrefix(c.want, "!"); got != c.want && !(refused && strings.Contains(got, refusal)) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAnInvitationIsMadeAgainOnlyIfItExpiredOrWasNeverWrittenOutHere(t *testing.T) {
	for state, want := range map[string][2]int{"": {1, 1}, "open": {1, 0}, "expired": {1, 1}, "withdrawn": {0, 0}} {
		for i, told := range []bool{false, true} {
			n := office()
			n.Employees[0].Told, n.Enrolled["amina"], n.Invitations = told, false, map[string]string{"amina": state}
			if p, got := plan(t, n, Choices{}, "1,Amina Yusuf,active"); len(p.Invited) != want[i] {
				t.Errorf("with an invitation that is %q, and told %v: %s", state, told, got)
			}
		}
	}
}

func TestADoubtStopsAllButRevokingThoseWhoPlainlyHaveLeft(t *testing.T) {
	const leaver = "1,Amina Yusuf,terminated\n9,Newcomer,active\n"
	for rows, want := range map[string][]string{
		leaver + "2,Chen,suspended":           {"amina"},
		leaver + "2,Chen,":                    {"amina"},
		leaver + "2,Bilal,active":             {"amina"},
		leaver + "1,Amina Yusuf,active":       nil,
		leaver + ",Amina Yusuf,active":        nil,
		leaver + "7,A. Yusuf,active,amina":    nil,
		leaver + "1,Yusuf,Amina,active,,more": nil,
		"1,Chen Wei,terminated":               nil,
	} {
		export, err := exportOf(rows)
		if export == nil { // an error beside an export is one of these doubts
			t.Fatal(err)
		}
		p, refusal := planFor(export, office(), Choices{})
		if !strings.Contains(refusal, "line ") || !slices.Equal(p.People, want) || len(p.Invited)+len(p.DisplayNames) > 0 {
			t.Errorf("%q revokes %q, invites %d, and says: %s", rows, p.People, len(p.Invited), refusal)
		}
	}
}

func TestTheHashCoversWhatIsDoneAndNoRemark(t *testing.T) {
	hash := func(n Network, rows string, terms ...any) string {
		p, _ := plan(t, n, Choices{}, rows)
		return p.Hash(terms...)
	}
	const amina = "1,Amina Yusuf,active"
	later := office()
	delete(later.Present, "bilal")
	first := hash(later, amina)
	if later.Unseen = map[string]time.Time{"amina--2": {}}; hash(later, amina) != first {
		t.Error("a remark changes it")
	}
	for _, other := range []string{hash(office(), "1,Amina Yusuf,terminated"), hash(office(), "1,Amina Yusuf Diallo,active"), hash(office(), amina, true)} {
		if other == first {
			t.Error("another plan has the same")
		}
	}
}

func TestASilentCellRevokesNobodyWhomTheWholeExportKeeps(t *testing.T) {
	for _, c := range []struct {
		rows, silent string
		choices      Choices
		want         []string
	}{
		{"1,Amina Yusuf,terminated\n77,Amina Yusuf,active,amina", "amina", Choices{Renumbered: true}, nil},
		{"1,Amina Yusuf,terminated\n77,Amina Yusuf,active,amina", "amina", Choices{}, nil},
		{"77,Amina Yusuf,active", "b0077-000000", Choices{RevokeMissing: true}, nil},
		{"77,Chen Wei,active", "b0077-000000", Choices{RevokeMissing: true}, []string{"amina"}},
		{"1,Amina Yusuf,terminated\n77,Amina Yusuf,active", "b0077-000000", Choices{}, []string{"amina"}},
	} {
		n := office()
		n.IsSilent = func(name string) bool { return name == c.silent }
		if p, said := plan(t, n, c.choices, c.rows); !slices.Equal(p.People, c.want) || p.Employees[0].Left != (c.want != nil) {
			t.Errorf("%q with %+v revokes %q: %s", c.rows, c.choices, p.People, said)
		}
	}
}

func TestANameThatALostDeskDrewIsLinkedAsTheRefusalAdvises(t *testing.T) {
	n := office()
	n.Present["c1234-567890"], n.Enrolled["c1234-567890"] = true, true
	if _, refusal := plan(t, n, Choices{}, "2,Lina,active"); !strings.Contains(refusal, `"device"`) {
		t.Errorf("it says: %s", refusal)
	}
	if _, got := plan(t, n, Choices{}, "1,Amina Yusuf,active\n2,Lina,active,c1234-567890"); got != "link c1234-567890, update c1234-567890, no_id bilal" {
		t.Errorf("it plans: %s", got)
	}
}

func TestAPlanSaysThatItLacksSomeoneWhoWaits(t *testing.T) {
	n := office()
	n.IsSilent = func(name string) bool { return name == "amina" || name == "chen" }
	for rows, want := range map[string]bool{"1,Amina Yusuf,active": false, "2,Chen,active,chen": true, "2,Chen,terminated,chen": false} {
		if p, _ := plan(t, n, Choices{}, rows); p.LacksStaff != want {
			t.Errorf("%q lacks staff: %v", rows, p.LacksStaff)
		}
	}
}

func TestAnIDThatGoesToANamesakeIsSeenByHerYearOfHire(t *testing.T) {
	sync := func(n Network, choices Choices, hired string) (*Plan, string) {
		export, err := staff.ReadExport([]byte("id,name,status,Hire Date\n1,Amina Yusuf,active,"+hired+"\n"), staff.Hints{}, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		return planFor(export, n, choices)
	}
	n := office()
	first, usual := sync(n, Choices{}, "2019-03-04")
	n.Employees = first.Employees
	for _, same := range []string{"4 Mar 2019", ""} {
		if _, got := sync(n, Choices{}, same); got != usual {
			t.Errorf("with the date %q the plan is %q", same, got)
		}
	}
	if _, got := sync(n, Choices{}, "01/02/2027"); !strings.Contains(got, "hired in 2019") {
		t.Errorf("for a newcomer the plan is %q", got)
	}
	if p, got := sync(n, Choices{Renamed: true}, "01/02/2027"); got != usual || p.Employees[0].HiredIn != "2027" {
		t.Errorf("for one who has come back the plan is %q, with %+v", got, p.Employees)
	}
}
