package team_test

import (
	"bytes"
	"compress/flate"
	"crypto/rand"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

var north = team.ID{Name: "شمال", Founder: "amina"}

func signed(members []team.Member) []byte {
	manager, _ := card.NewIdentity("amina", rand.Reader)
	c := &team.Change{Team: north, Serial: 1, Card: card.Issue("net", rostertest.NewKey(rand.Reader), manager.Public(), 1)}
	for _, m := range members {
		c.Edits = append(c.Edits, team.Edit{Verb: team.Add, Member: m})
	}
	c.Sign("net", manager)
	return team.Batch{Changes: []*team.Change{c}}.Bytes()
}

func TestTheLargestListTravelsAndOneMoreMemberIsRefused(t *testing.T) {
	var given []team.Member
	for i := range team.MaxMembers + 1 {
		given = append(given, team.Member{Name: fmt.Sprintf("%0*d", roster.MaxName, i), DisplayName: strings.Repeat("ع", team.MaxDisplayName/2)})
	}
	if _, err := team.Tidy(given); err == nil {
		t.Error("too many were taken")
	}
	read, err := team.Parse(north, signed(given[1:]))
	if err != nil || !read.Changes[0].Signed("net") || !reflect.DeepEqual(team.Merge(north, read.Changes...).Members, given[1:]) {
		t.Fatalf("the list came back with %v", err)
	}
	if read.Changes[0].Signed("another") {
		t.Error("it is good on another network")
	}
}

func TestListsThatCouldMisleadDoNotParse(t *testing.T) {
	for what, members := range map[string][]team.Member{
		"a bad name": {{Name: "../x"}},
		"a reversal": {{Name: "bilal", DisplayName: "\u202eanima"}},
	} {
		if _, err := team.Parse(north, signed(members)); err == nil {
			t.Errorf("%s parsed", what)
		}
	}
	if _, err := team.Parse(team.ID{Name: "south", Founder: "amina"}, signed(nil)); err == nil {
		t.Error("another team's change parsed")
	}
	var bomb bytes.Buffer
	w, _ := flate.NewWriter(&bomb, flate.BestSpeed)
	w.Write(make([]byte, 16<<20))
	w.Close()
	if _, err := team.Parse(north, bomb.Bytes()); err == nil {
		t.Error("zeros parsed")
	}
}

func TestNamesAreTidied(t *testing.T) {
	if got := team.Name("\u200f  Cafe\u0301\u00a0\tNORD\n"); got != "café nord" {
		t.Errorf("the team's name is %q", got)
	}
	if persian := "علی\u200cرضا"; team.DisplayName(persian) != persian {
		t.Error("a non-joiner was dropped")
	}
}

func FuzzParse(f *testing.F) {
	members := []team.Member{{Name: "bilal", DisplayName: "بلال"}}
	f.Add(signed(members))
	f.Fuzz(func(t *testing.T, data []byte) {
		read, _ := team.Parse(north, data)
		for _, c := range team.Merge(north, read.Changes...).Changes {
			if got := team.Merge(north, c).Members; c.Signed("net") && !reflect.DeepEqual(got, members) {
				t.Errorf("other members passed: %+v", got)
			}
		}
	})
}
