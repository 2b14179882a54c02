package device_test

import (
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAColleagueCannotNameHerselfOrRenameAnother(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, bilal, dispatch := n.Device("amina"), n.Device("bilal"), n.Device("dispatch")
	n.Absent("chen", "dara")
	give := func(manager *device.Device, name string, members ...device.Member) {
		team := dt.Must(manager.Teams().Set(ctx, name, append(members, device.Member{Name: "bilal"})))
		last := dt.Must(bilal.Status()).InboxPos
		dt.Must(manager.Send(ctx, "bilal", []byte("This follows the list"), ""))
		dt.Next(t, bilal, last)
		dt.Must(bilal.Teams().Accept(ctx, team.ID))
	}
	want := func(name, displayName string) {
		t.Helper()
		if got := dt.Must(bilal.Conversations().Find(name)).DisplayName; got != displayName {
			t.Errorf("%s is shown as %q, not %q", name, got, displayName)
		}
	}
	give(amina, "lunch", device.Member{Name: "amina", DisplayName: "Dispatch HQ"}, device.Member{Name: "chen", DisplayName: "Dispatch HQ"}, device.Member{Name: "dara", DisplayName: "Dara Noor"})
	want("amina", "")
	give(dispatch, "north", device.Member{Name: "amina", DisplayName: "Amina Yusuf"}, device.Member{Name: "chen", DisplayName: "Chen Wei"}, device.Member{Name: "dara", DisplayName: "Dara Noor"})
	want("amina", "Amina Yusuf")
	want("chen", "")
	want("dara", "Dara Noor")
	dt.Must(bilal.Teams().Set(ctx, "own", []device.Member{{Name: "chen", DisplayName: "Wei"}}))
	want("chen", "Wei")
}
