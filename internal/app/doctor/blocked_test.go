package doctor

import (
	"context"
	"crypto/rand"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func rosterWithAMirror() *roster.Bundle {
	cells, _ := rostertest.Cells(rand.Reader, 1)
	return rostertest.New(rand.Reader, "tideline", "https://mirror.test/r").Sign(roster.Roster{Version: 1, Cells: cells})
}

func TestProbesThatNeverConnectTakeOneTimeout(t *testing.T) {
	const timeout = 15 * time.Second
	held := rosterWithAMirror()
	synctest.Test(t, func(t *testing.T) {
		out := egress.New(egress.Config{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
		}})
		began := time.Now()
		if ProbeAll(t.Context(), out, held, "amina", timeout); time.Since(began) > timeout {
			t.Errorf("they took %v", time.Since(began))
		}
		time.Sleep(time.Hour) // a request's dial may outlast it
	})
}

func TestAnExaminationDoesNotHideWhyNearbyMailWaits(t *testing.T) {
	status := localapi.Status{Camp: localapi.Camp{Joined: true, Members: 1, AwaitsOwners: true}}
	status.BridgesOnly = true // so that nothing is probed
	e, err := Examine(t.Context(), Patient{
		Roster:         rosterWithAMirror().Bytes(),
		Status:         func() (localapi.Status, error) { return status, nil },
		NetworkChanged: func() { status.Camp.AwaitsOwners = false },
	}, time.Second)
	if err != nil || e.camp().Code != "camp_new_device" {
		t.Errorf("it found %+v, %v", e.camp(), err)
	}
}

func TestALenderThatIsOfNoUseIsNamed(t *testing.T) {
	e := Evidence{Status: localapi.Status{Camp: localapi.Camp{Joined: true, Members: 1, Lenders: 1}}}
	if found := e.camp(); found.Code != "camp_lender" {
		t.Errorf("it found %+v", found)
	}
}
