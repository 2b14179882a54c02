package device_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// withStandby returns a device's folder, and a copy of it from before it has sent anything.
func withStandby(t *testing.T, n *dt.Network) (first, standby string) {
	first, standby = n.Folder("hq"), t.TempDir()
	dt.Check(os.CopyFS(standby, os.DirFS(first)))
	return first, standby
}

func TestASendThatIsRepeatedOnAStandbyArrivesOnce(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	first, standby := withStandby(t, n)
	amina, long := n.Device("amina"), strings.Repeat("A long report. ", 2000)
	script := func(dir, reused string) {
		hq := dt.Open(t, dir, device.Options{})
		for _, send := range [][2]string{{"order", "Send one truck"}, {"report", long}, {"reused", reused}} {
			dt.Must(hq.Wait(ctx, dt.Must(hq.Send(ctx, "amina", []byte(send[1]), send[0])).Pos, device.Delivered))
		}
		dt.Check(hq.Close())
	}
	script(first, "Go north")
	dt.Check(amina.Delete(ctx, 1))
	script(standby, "Go south")
	var got []string
	for _, m := range dt.Must(amina.Inbox(0, 9)) {
		got = append(got, string(m.Body))
	}
	if !slices.Equal(got, []string{long, "Go north", "Go south"}) {
		t.Errorf("she has %.20q", got)
	}
}
