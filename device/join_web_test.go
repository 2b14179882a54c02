package device_test

import (
	"errors"
	"os"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/app/seam"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestEachHostRefusesTheOthersInvitationBeforeItMakesKeys(t *testing.T) {
	t.Parallel()
	network := dt.New(t, 1).Bundle
	for browser, want := range map[bool]error{false: invite.ErrOnlyForWeb, true: invite.ErrNotForWeb} {
		dir := t.TempDir()
		other := invite.Invitation{Name: "farah", Fingerprint: network.Fingerprint(), Addresses: network.Roster.Cells[0].Relays[0].Addresses, Web: !browser}
		err := device.JoinByInvitationOn(dt.Context(t), dir, other.Text(), "", device.Options{}, seam.Seams{Browser: browser})
		if files := dt.Must(os.ReadDir(dir)); !errors.Is(err, want) || len(files) > 0 {
			t.Errorf("got %v, and the files %v", err, files)
		}
	}
}
