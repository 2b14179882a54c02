package device_test

import (
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestLendingAndCarryingOutlastARestartAndEndWithTheCamp(t *testing.T) {
	t.Parallel()
	dir, options := dt.Start(t, 1).Folder("lena"), device.Options{GossipListen: "127.0.0.1:0"}
	lena := dt.Open(t, dir, options)
	dt.Camp(t, lena)
	dt.Check(lena.Lend(1_000_000))
	dt.Check(lena.Camp().SetCourier(true))
	dt.Check(lena.Close())
	lena = dt.Open(t, dir, device.Options{GossipListen: options.GossipListen, Lend: device.NoLending})
	if lena.Lending().Cap > 0 {
		t.Error("she lends in a run that was told not to")
	}
	dt.Check(lena.Close())
	lena = dt.Open(t, dir, options)
	for _, on := range []bool{true, false} {
		for range 2 {
			if carries, lends := dt.Must(lena.Status()).Pouches.Courier, lena.Lending().Cap > 0; carries != on || lends != on {
				t.Errorf("in the camp: %v; she carries: %v; she lends: %v", on, carries, lends)
			}
			dt.Check(lena.Close())
			lena = dt.Open(t, dir, options)
		}
		dt.Check(lena.Camp().Leave(dt.Context(t)))
	}
}
