package chat_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestASecondManagerEditsATeamForAnnouncementsUntilSheIsDemoted(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n, ctx := dt.Start(t, 1), dt.Context(t)
		amina, bilal := n.Device("amina"), n.Device("bilal")
		n.Absent("chen", "dara")
		dt.Must(amina.Teams().Update(ctx, "north", device.TeamUpdate{Replace: true, Add: []device.Member{{Name: "chen"}}, Appoint: []string{"bilal", "dara"}}))
		p := open(t, bilal, width)
		p.click("#conversations a", "north")
		p.shows("#peer", "4 members")
		p.click("#peer", "north")
		p.shows("dialog", "Managed by amina, bilal, dara")
		p.click("dialog button", "Change members")
		p.shows(".members", "chen")
		p.run(`for (const s of [find("#team-posters"), find(".member", "chen").querySelector("select")]) { s.selectedIndex = 1; s.onchange?.(); }
			find(".member", "dara").querySelector("button").click(); 0`)
		p.look("team-editor")
		p.click("dialog button", "Save")
		eventually(t, "the change", func() bool {
			team := dt.Must(amina.Teams().Find("north"))
			return team.Announcements && len(team.Members) == 2 && slices.Equal(team.Managers, []string{"amina", "bilal", "chen"})
		})
		dt.Must(amina.Teams().Update(ctx, "north", device.TeamUpdate{Demote: []string{"bilal"}}))
		p.shows(".notice", "managers can post here")
		p.until(`!document.querySelector("#text").checkVisibility()`)
	})
}

func TestAStaffListIsShownBeforeItChangesATeam(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n, ctx := dt.Start(t, 1), dt.Context(t)
		amina := n.Device("amina")
		before := dt.Must(amina.Teams().Update(ctx, "north", device.TeamUpdate{Replace: true, Add: []device.Member{{Name: "chen"}}, Appoint: []string{"bilal"}}))
		p := open(t, amina, width)
		p.click("nav button", "New team")
		p.press("#team-name", "north@amina")
		p.upload("staff-list", "staff.csv", []byte("name\ndara\n"))
		p.shows(".members", "dara")
		p.click("dialog button", "Save")
		p.shows("dialog", "You already manage a team")
		p.run(`document.querySelector("dialog").close(); 0`)

		p.click("#conversations a", "north")
		p.click("#peer", "north")
		p.click("dialog button", "Change members")
		p.shows(".members", "chen")
		p.upload("staff-list", "staff.csv", []byte("name\ndara\n"))
		p.shows("#dropped", "chen")
		if dt.Must(amina.Teams().Find("north")).Version != before.Version {
			t.Fatal("the team has changed unsaved")
		}
		p.click("dialog button", "Save")
		eventually(t, "the change", func() bool {
			team := dt.Must(amina.Teams().Find("north"))
			return len(team.Managers) == 2 && len(team.Members) == 2 && team.Members[1].Name == "dara"
		})
	})
}

func TestAFounderWhoIsNotListedCanBeDemoted(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n, ctx := dt.Start(t, 1), dt.Context(t)
		amina, bilal := n.Device("amina"), n.Device("bilal")
		dt.Must(amina.Teams().Update(ctx, "north", device.TeamUpdate{Replace: true, Appoint: []string{"bilal"}}))
		p := open(t, bilal, width)
		p.click("#conversations a", "north")
		p.click("#peer", "north")
		p.click("dialog button", "Change members")
		p.shows(".members", "amina")
		p.run(`{ const s = find(".member", "amina").querySelector("select"); s.selectedIndex = 0; s.onchange(); } 0`)
		p.click("dialog button", "Save")
		eventually(t, "the demotion", func() bool {
			team := dt.Must(amina.Teams().Find("north"))
			return slices.Equal(team.Managers, []string{"bilal"}) && len(team.Members) == 2
		})
	})
}

func TestAMemberSeesWhoAddedHerAndCanJoinAgainAfterLeaving(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n, ctx := dt.Start(t, 1), dt.Context(t)
		amina, bilal, gul := n.Device("amina"), n.Device("bilal"), n.Device("gul")
		dt.Must(amina.Teams().Update(ctx, "north", device.TeamUpdate{Replace: true, Appoint: []string{"bilal"}}))
		eventually(t, "the list", func() bool { return len(dt.Must(bilal.Teams().List())) == 1 })
		dt.Must(bilal.Teams().Update(ctx, "north", device.TeamUpdate{Add: []device.Member{{Name: "gul"}}}))
		p := open(t, gul, width)
		p.click("#conversations a", "north")
		p.until(`/bilal.* has added you/.test(document.querySelector(".notice")?.textContent)`)
		dt.Must(bilal.Teams().Post(ctx, "north", []byte("Welcome"), device.Terms{}))
		p.shows("#messages", "Welcome")
		dt.Must(gul.Teams().Leave(ctx, "north"))
		p.click(".notice button", "Join again")
		p.until(`document.querySelector("#text").checkVisibility()`)
	})
}

// Bilal's phone is off while he is demoted. He removes Chen before it connects again.
func TestAManagerIsAskedAboutARemovalThatCameAfterItsSignersDismissal(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n, ctx := dt.Start(t, 1), dt.Context(t)
		amina, folder := n.Device("amina"), n.Folder("bilal")
		bilal := dt.Open(t, folder, device.Options{})
		dt.Must(amina.Teams().Update(ctx, "north", device.TeamUpdate{Replace: true, Add: []device.Member{{Name: "chen"}}, Appoint: []string{"bilal", "dara"}}))
		eventually(t, "the list", func() bool { return len(dt.Must(bilal.Teams().List())) == 1 })
		dt.Check(bilal.Close())
		dt.Must(amina.Teams().Update(ctx, "north", device.TeamUpdate{Demote: []string{"bilal"}}))
		dt.Must(amina.Teams().Update(ctx, "north", device.TeamUpdate{})) // it reads her mailbox to the end
		bilal = dt.Open(t, folder, device.Options{Offline: true})
		dt.Must(bilal.Teams().Update(ctx, "north", device.TeamUpdate{Remove: []string{"chen"}}))
		dt.Check(bilal.Close())
		dt.Open(t, folder, device.Options{})

		p := open(t, amina, width)
		p.click("#conversations a", "north")
		p.click(".notice button", "Look at the change")
		p.until(`/It removes: .?chen/.test(document.querySelector("dialog")?.textContent)`)
		p.click("dialog button", "Make this change")
		eventually(t, "the removal", func() bool { return len(dt.Must(amina.Teams().Find("north")).Members) == 2 })
	})
}
