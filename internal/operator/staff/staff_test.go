package staff

import (
	"bytes"
	"image/png"
	"slices"
	"strings"
	"testing"

	qr "github.com/piglig/go-qr"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/platform/qrcode"
	"tideline.example/driftwood/roster"
)

func names(l *List) string {
	var all []string
	for _, person := range l.People {
		all = append(all, person.Name)
	}
	return strings.Join(all, " ")
}

func TestListsAsSpreadsheetsSaveThem(t *testing.T) {
	for name, file := range map[string]string{
		"plain":               "name,team\nAmina Yusuf,north\nZoë O'Neil,south\n",
		"Excel":               "\ufeffTeam,Name\r\nnorth,\"Amina Yusuf\"\r\n\"south,\r\nthen east\",Zoë O’Neil\r\n,\r\n",
		"semicolons":          "sep=;\nName;Team;\n Amina  Yusuf ;north, west;\nZoe\u0308\u00a0O'Neil;south;\n",
		"tabs, an old Mac":    "team\tFull name\r\tAMıNA YUSUF\rsouth\tZoe ONeil",
		"titles":              "Staff, \"field\" teams\n,,\n\n,name,team\n,Amina Yusuf,north\n,name,team\n,Zoe Oneil\n",
		"one column":          "name\nAmina, Yusuf\nzoe-oneil\n",
		"a device column":     "name,Device_Name\nأمينة,amina-yusuf\nZo\xeb,zoe-oneil\n",
		"a device for some":   "name,device\nأمينة,amina-yusuf\nZoë O'Neil,\n",
		"names apart":         "Last Name;First_Name;Team\nYusuf;Amina;north\nO'Neil;Zoë;south\n",
		"apart, and a device": "Given name,Surname,device\n阿米娜,优素福,amina-yusuf\n,Zoe Oneil\n",
		"blanks after commas": "team, name\nnorth, \"Amina Yusuf\"\nsouth, Zoe Oneil\n",
	} {
		if l, err := Read([]byte(file), ""); err != nil || names(l) != "amina-yusuf zoe-oneil" {
			t.Errorf("%s: %+v, %v", name, l, err)
		}
	}
	if l, err := Read([]byte("name,Staff no.\nAmina,0042\n"), "staff no."); err != nil || names(l) != "0042" {
		t.Errorf("a chosen column: %+v, %v", l, err)
	}
}

func TestDoubtfulListsAreRefused(t *testing.T) {
	for file, complaint := range map[string]string{
		"":                                   "no column is headed",
		"amina\nbilal\n":                     "--column",
		"name\n":                             "nobody below",
		"name,Name\na,b\n":                   "two columns",
		"name\nAmina Yusuf\n\namina-yusuf\n": "line 4: the name \"amina-yusuf\" is also that of line 2",
		"name,team\n,north\n":                "line 2: the column \"name\" is empty",
		"name,team\nYusuf, Amina,north\n":    "line 2: it has 3 fields",
		"name,team\n\"amina,x\nbilal,y\n":    "mend the quotes",
		"name,team\nZo\xeb,x\n":              "CSV UTF-8",
		"name\nأمينة\n":                      "line 2",
		"name\n../../etc\n":                  "not a valid name",
		"device\n1.23E+11\n":                 "not a valid name",
		"name,n\namina,1\nTotal,1\n":         "line 3",
		"PK\x03\x04":                         "not a CSV file",
	} {
		if _, err := Read([]byte(file), ""); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q: %v", file, err)
		}
	}
}

func TestEveryBadRowIsNamed(t *testing.T) {
	_, err := Read([]byte("name\namina\n"+strings.Repeat("أمينة\n", 400)), "")
	if err == nil || strings.Count(err.Error(), "line ") != 400 || !strings.HasSuffix(err.Error(), "400 of its 401 rows cannot be used") {
		t.Errorf("got %.300v", err)
	}
}

var invitation = &invite.Invitation{Name: "amina", Fingerprint: strings.Repeat("f", 56), Addresses: []string{"relay1.example.org:443"}}

func TestTheSheetKeepsTheListAndRunsNoFormula(t *testing.T) {
	l, err := Read([]byte("name;phone;note\nAmina;+254 700 000;=1+1\nBilal\n"), "")
	if err != nil {
		t.Fatal(err)
	}
	want := "\ufeffname;phone;note;invited_as;invitation;qr_file;invitation_expires\r\n" +
		"Amina;+254 700 000;'=1+1;amina;" + invitation.Text() + ";amina.png;0001-01-01T00:00:00Z\r\n"
	if got := string(l.Sheet([]*invite.Invitation{invitation, nil})); got != want {
		t.Errorf("got %q", got)
	}
}

func TestTheQRCodeScans(t *testing.T) {
	file, err := qrcode.PNG(invitation.Text())
	if err != nil {
		t.Fatal(err)
	}
	picture, err := png.Decode(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	if text, err := qr.Decode(picture); text != invitation.Text() {
		t.Errorf("got %q, %v", text, err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("Staff\nname;team\r\n\"Zoë, O'Neil\";north\n"), "")
	f.Add([]byte("name,,\namina\n"), ",") // a heading with no letter in it
	f.Fuzz(func(t *testing.T, data []byte, column string) {
		l, err := Read(data, column)
		if err != nil {
			return
		}
		seen := make(map[string]bool)
		for _, person := range l.People {
			if roster.CheckName(person.Name) != nil || seen[person.Name] || len(person.Fields) != len(l.Header) {
				t.Errorf("accepted %+v", person)
			}
			seen[person.Name] = true
		}
		members, _ := l.Team("north", "")
		for _, m := range members {
			if !seen[m.Name] {
				t.Errorf("the team has %+v", m)
			}
		}
	})
}

func BenchmarkQR(b *testing.B) {
	typical := *invitation
	typical.Addresses = slices.Repeat(typical.Addresses, invite.MaxAddresses)
	for b.Loop() {
		qrcode.PNG(typical.Text())
	}
}
