package shape

import "testing"

func TestTheOutletLosesWhatIsBlockedAndWhatFindsItFull(t *testing.T) {
	link := Link{Meter: new(Meter)}
	link.Set(Conditions{Blocked: func(address string) bool { return address == "cut:443" }})
	if _, leaves := link.Outlet("cut:443", 24); leaves || link.Meter.Up.Load() != 24 {
		t.Fatalf("a blocked datagram: it leaves is %t, and %d bytes were counted", leaves, link.Meter.Up.Load())
	}
	for round := range 2 {
		var open []func()
		for over, leaves := link.Outlet("up:443", 0); leaves; over, leaves = link.Outlet("up:443", 0) {
			open = append(open, over)
		}
		if len(open) != mostVisits {
			t.Errorf("in round %d, %d visits left", round, len(open))
		}
		for _, over := range open {
			over()
		}
	}
}
