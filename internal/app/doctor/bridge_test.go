package doctor

import (
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestADeadLinkOnABridgeIsNotCalledHealthy(t *testing.T) {
	held := rosterWithAMirror()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(held.Roster.Issued)) // or the finding is a wrong clock
		// The network has just gone. The device lists its links until their keep-alives fail, or until it is told to make new ones.
		listedUntil := time.Now().Add(21 * time.Second)
		e, err := Examine(t.Context(), Patient{
			Roster: held.Bytes(),
			Status: func() (localapi.Status, error) {
				status := localapi.Status{Protocol: int(wire.NewestProtocol), Version: 1, CanSend: true}
				status.BridgesOnly, status.Bridges = true, 1 // so that nothing is probed
				if time.Now().Before(listedUntil) {
					status.Way, status.Bridge = device.ByBridge, 1
					status.Connected = []string{"r1", "r2", "r3"}
				}
				return status, nil
			},
			AskRelays: func(timeout time.Duration) ([]string, error) {
				time.Sleep(min(timeout, time.Until(listedUntil)))
				return nil, nil
			},
			NetworkChanged: func() { listedUntil = time.Now() },
		}, 15*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		switch found := e.Findings()[0]; found.Code {
		case "bridges_blocked":
		case Healthy:
			t.Errorf("nothing answers, and the device is called healthy: %s", e.Summary())
		default:
			t.Errorf("it found %+v", found)
		}
	})
}

func TestAServiceThatLacksTheShellsProxyIsNoFreeze(t *testing.T) {
	held := rosterWithAMirror()
	e := Evidence{Newest: held, Now: held.Roster.Issued, LacksProxy: true, Probes: []Probe{{Kind: OtherRelay, Outcome: Genuine}}}
	e.Status.CutOff = true
	if found := e.Findings()[0]; found.Code != "proxy" {
		t.Errorf("it found %+v", found)
	}
}

func TestAShellsProxyThatReachesOnlyHomeRelaysHidesNoFreeze(t *testing.T) {
	held := rosterWithAMirror()
	e := Evidence{Newest: held, Now: held.Roster.Issued, LacksProxy: true, Probes: []Probe{{Kind: HomeRelay, Outcome: Genuine}, {Kind: OtherRelay, Outcome: Silent}}}
	e.Status.CutOff, e.Status.Connected = true, []string{"a", "b", "c"}
	if found := e.Findings()[0]; found.Code != "freeze" {
		t.Errorf("it found %+v", found)
	}
}

func TestADeviceWhoseLenderHasJustGoneProbesItsOwnNetwork(t *testing.T) {
	held, lent := rosterWithAMirror(), true
	synctest.Test(t, func(t *testing.T) {
		e, err := Examine(t.Context(), Patient{
			Roster: held.Bytes(),
			Proxy:  "wrong://so-nothing-is-dialled",
			Status: func() (status localapi.Status, _ error) {
				if lent {
					status.Way, status.Connected = device.ByLender, []string{"r1", "r2", "r3"}
				}
				return status, nil
			},
			AskRelays:      func(time.Duration) ([]string, error) { lent = false; return nil, nil },
			NetworkChanged: func() {},
		}, 15*time.Second)
		if err != nil || e.tried(HomeRelay) != 3 {
			t.Errorf("%s %v", e.Summary(), err)
		}
	})
}
