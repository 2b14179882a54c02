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
		p.shows(".member", "chen")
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
