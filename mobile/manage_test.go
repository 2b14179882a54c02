package mobile

import (
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for ctx := dt.Context(t); !holds(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("waited in vain until ", what)
		}
	}
}

func TestAPhoneRunsARollCallToItsEnd(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("bilal", "chen")
	desk, amina := openPhone(t, n, "desk").RollCalls(), openPhone(t, n, "amina").RollCalls()
	id := dt.Must(desk.Start("Are you safe?", "", "amina", 0, "")).RollCallID
	eventually(t, "she is asked", func() bool { return dt.Must(amina.List()).Len() == 1 })
	if list := dt.Must(amina.List()); list.At(0).RollCallID != id || list.At(1) != nil {
		t.Errorf("her list has %+v", list.At(0))
	}
	dt.Must(amina.See(id))
	eventually(t, "she has seen it", func() bool { return dt.Must(desk.Find(id)).Seen == 1 })
	if call := dt.Must(desk.Remind(id, " Bilal ")); call.Asked != 2 {
		t.Errorf("after a reminder it has asked %d", call.Asked)
	}
	if _, err := desk.RemindOf(id, "Another question", "chen"); err == nil {
		t.Error("a reminder has changed the question")
	}
	if dt.Must(desk.RemindOf(id, "Are you safe?", "chen")); dt.Must(desk.People(id, "", "", 0, 0)).Len() != 3 {
		t.Error("the table lacks a row")
	}
	dt.Must(amina.Answer(id, "safe", "", nil))
	if answers := dt.Must(amina.Answer(id, "help", "two injured", nil)).Answers; answers.Len() != 2 || answers.At(1).State != "help" {
		t.Errorf("she has %d answers", answers.Len())
	}
	eventually(t, "she needs help", func() bool { return dt.Must(desk.Find(id)).Help == 1 })

	if desk.DeleteDespiteHelp(id) == nil {
		t.Fatal("an open roll call was deleted")
	}
	dt.Must(desk.Close(id, "Stand down"))
	eventually(t, "she is told", func() bool { return dt.Must(amina.Find(id)).ClosingText == "Stand down" })
	if !dt.Must(desk.PutAway(id)).PutAway {
		t.Error("it is not put away")
	}
	if err := desk.Delete(id); ErrorCode(err) != "needs_help" {
		t.Errorf("deleting a call for help gives %v", err)
	}
	if dt.Check(desk.DeleteDespiteHelp(id)); dt.Must(desk.List()).Len() != 0 {
		t.Error("it is still listed")
	}
}

func TestAPhoneManagesItsTeams(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("bilal", "chen", "dara")
	teams := openPhone(t, n, "amina").Teams()
	if count := dt.Must(teams.SetAll([]byte("name,site\nbilal,north\nchen,south\n"), "site")); count != 2 || dt.Must(teams.Find("south")).Members.At(0).Name != "chen" {
		t.Fatalf("it has set %d teams", count)
	}
	if _, err := teams.SetAll([]byte("name,site\nbilal,north\n"), "region"); err == nil {
		t.Error("a column that is not there was taken")
	}
	if got := dt.Must(teams.Add("north", "Dara", "Dara Okafor")).Members; got.Len() != 2 || *got.At(1) != (Member{"dara", "Dara Okafor"}) {
		t.Errorf("after an addition it has %+v", got)
	}
	if got := dt.Must(teams.Appoint("north", "Dara")).Managers; got != "amina\ndara" {
		t.Errorf("after an appointment its managers are %q", got)
	}
	if got := dt.Must(teams.Demote("north", "Dara")); got.Managers != "amina" || got.Members.Len() != 2 {
		t.Errorf("after a demotion it is %+v", got)
	}
	if got := dt.Must(teams.Remove("north", "Bilal")).Members; got.Len() != 1 || got.At(0).Name != "dara" {
		t.Errorf("after a removal it has %+v", got)
	}
	for _, onlyManagers := range []bool{true, false} {
		if dt.Must(teams.SetAnnouncements("north", onlyManagers)).Announcements != onlyManagers {
			t.Errorf("announcements are not %v", onlyManagers)
		}
	}
	if _, err := teams.Add("west", "dara", ""); ErrorCode(err) != "no_team" {
		t.Errorf("a team that it lacks gives %v", err)
	}
}

// Bilal removes someone after his dismissal, of which he knows nothing, and the other manager is away.
func TestAPhoneSettlesAChangeInDoubt(t *testing.T) {
	t.Parallel()
	for _, take := range []bool{true, false} {
		n, ctx := dt.Start(t, 1), dt.Context(t)
		n.Absent("chen")
		desk, teams, folder := n.Device("desk"), openPhone(t, n, "amina").Teams(), n.Folder("bilal")
		bilal := dt.Open(t, folder, device.Options{})
		awaitManagers := func(teams device.Teams, count int) {
			eventually(t, "the list has come", func() bool { got, _ := teams.Find("north@desk"); return len(got.Managers) == count })
		}
		dt.Must(desk.Teams().Set(ctx, "north", []device.Member{{Name: "amina"}, {Name: "bilal"}, {Name: "chen"}}))
		dt.Must(desk.Teams().Update(ctx, "north", device.TeamUpdate{Appoint: []string{"bilal"}}))
		awaitManagers(bilal.Teams(), 2)
		awaitManagers(teams.teams, 2)
		dt.Check(bilal.Close())
		dt.Must(desk.Teams().Update(ctx, "north", device.TeamUpdate{Demote: []string{"bilal"}}))
		awaitManagers(teams.teams, 1)
		dt.Check(desk.Close())
		bilal = dt.Open(t, folder, device.Options{Offline: true})
		dt.Must(bilal.Teams().Update(ctx, "north@desk", device.TeamUpdate{Remove: []string{"chen"}}))
		dt.Check(bilal.Close())
		dt.Open(t, folder, device.Options{})
		eventually(t, "she is asked", func() bool { return dt.Must(teams.Find("north@desk")).Doubt != nil })

		doubt := dt.Must(teams.Find("north@desk")).Doubt
		if doubt.From != "bilal" || doubt.Removes != "chen" {
			t.Errorf("the doubt is %+v", doubt)
		}
		if got := dt.Must(teams.Settle("north@desk", doubt.DoubtID, take)); got.Doubt != nil || (got.Members.Len() == 2) != take {
			t.Errorf("with take %v, the team is %+v", take, got)
		}
	}
}
