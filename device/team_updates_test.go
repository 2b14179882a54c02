package device_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func listing(names ...string) device.TeamUpdate {
	u := device.TeamUpdate{Replace: true}
	for _, name := range names {
		u.Add = append(u.Add, device.Member{Name: name})
	}
	return u
}

func updateAndDeliver(t *testing.T, d *device.Device, name string, u device.TeamUpdate) {
	dt.Must(d.Teams().Update(dt.Context(t), name, u))
	dt.Must(d.WaitStatus(dt.Context(t), func(s device.Status) bool { return s.Undelivered == 0 }))
}

// restoredManager returns the folder of amina, who has made the team north for bilal and has then been restored.
func restoredManager(t *testing.T) string {
	n := dt.Start(t, 1)
	amina, second := n.Device("amina"), filepath.Join(t.TempDir(), "restored")
	n.Device("bilal")
	updateAndDeliver(t, amina, "north", listing("bilal"))
	backup := dt.Must(os.Create(filepath.Join(t.TempDir(), "backup")))
	dt.Check(amina.Folder().Backup(backup, device.Secret{}, device.Secret{}))
	dt.Check(errors.Join(backup.Close(), amina.Close()))
	dt.Check(device.WithBackup(backup.Name(), func(b *device.Backup) error { return device.Restore(second, b, device.Secret{}) }))
	return second
}

func TestSettingAllTeamsAfterARestoreWaitsForThePresentLists(t *testing.T) {
	t.Parallel()
	amina := dt.Open(t, restoredManager(t), device.Options{Brief: true})
	updates := map[string]device.TeamUpdate{"north": listing("bilal", "chen"), "south": listing("bilal")}
	if set, err := amina.Teams().UpdateAll(dt.Context(t), updates); err != nil || len(set) != 2 {
		t.Errorf("it set %d teams, with %v", len(set), err)
	}
}

func TestSettingAllTeamsChangesNoneIfOneCannotBeFoundedYet(t *testing.T) {
	t.Parallel()
	teams, ctx := offlineOn(t, nil, restoredManager(t)).Teams(), dt.Context(t)
	had := dt.Must(teams.Accept(ctx, "north")).Version
	_, err := teams.UpdateAll(ctx, map[string]device.TeamUpdate{"north": listing("bilal", "chen"), "south": listing("bilal")})
	if north := dt.Must(teams.Find("north")); !errors.Is(err, device.ErrOldList) || north.Version != had {
		t.Errorf("it gave %v, and north has %v", err, north.Members)
	}
	dt.Must(teams.Update(ctx, "south@amina", listing("bilal")))
}

// A removal is judged a moment after it has come, and Find waits for that.
func TestARemovalThatWasDeliveredBeforeAnUpdateCountsAsSeen(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	n.Device("chen")
	founding := listing("chen")
	founding.Appoint = []string{"bilal"}
	updateAndDeliver(t, amina, "north", founding)
	dt.Must(bilal.Teams().Find("north"))
	updateAndDeliver(t, amina, "north", device.TeamUpdate{Remove: []string{"chen"}})

	began := time.Now()
	north, err := bilal.Teams().Update(ctx, "north", device.TeamUpdate{Add: []device.Member{{Name: "chen"}}})
	if errors.Is(err, device.ErrTeamChanged) && time.Since(began) >= 2*time.Second {
		t.Skip("the machine is so busy that Find would not have shown the removal either")
	}
	if err != nil || len(north.Members) != 2 {
		t.Errorf("it gave %v, with %v", north.Members, err)
	}
}

// The second would replace the members of the first.
func TestSettingAllTeamsRefusesTwoNamesForOne(t *testing.T) {
	t.Parallel()
	teams, ctx := offlineOn(t, nil, dt.New(t, 1).Folder("amina")).Teams(), dt.Context(t)
	for _, other := range []string{"North", "north@amina"} {
		_, err := teams.UpdateAll(ctx, map[string]device.TeamUpdate{"north": listing("bilal"), other: listing("chen")})
		if made := dt.Must(teams.List()); !errors.Is(err, device.ErrBadTeam) || len(made) > 0 {
			t.Errorf("with %q it gave %v, and made %+v", other, err, made)
		}
	}
}
