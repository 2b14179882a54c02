package device_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAnInvitationGoesOnlyByTheBridgesThatAFolderIsHeldTo(t *testing.T) {
	for _, lost := range []string{"mail.db", "deal*"} {
		t.Run(lost, func(t *testing.T) { joinAgainWithout(t, lost) })
	}
}

func joinAgainWithout(t *testing.T, lost string) {
	t.Parallel()
	n, dir := dt.Start(t, 1), t.TempDir()
	pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(device.Init(dir, "eve")))))[0]
	only := deal.Deal{Serial: 1, Only: true, Bridges: []string{"https://127.0.0.1:1/secret"}}
	link := dt.Must(only.Seal(n.Bundle.Roster.Network, n.Enroller, pass.Card, [32]byte{1})).Link()
	dt.Check(device.JoinWith(dir, pass.Bytes(), n.Bundle.Fingerprint(), device.Options{BridgeLink: link}))
	for _, path := range dt.Must(filepath.Glob(filepath.Join(dir, lost))) {
		dt.Check(os.Remove(path))
	}

	var calls atomic.Int32
	dial := func(_ context.Context, _, address string) (net.Conn, error) {
		if calls.Add(1); address != "127.0.0.1:1" {
			t.Errorf("it calls %s", address)
		}
		return nil, errors.New("blocked")
	}
	invitation := invite.Invitation{Name: "eve", Fingerprint: n.Bundle.Fingerprint(), Expires: time.Now().Add(time.Hour), Addresses: []string{"127.0.0.1:2"}}
	if err := device.JoinByInvitationWith(t.Context(), dir, invitation.Text(), "", device.Options{Dial: dial}); err == nil || calls.Load() == 0 {
		t.Errorf("after %d calls it gives %v", calls.Load(), err)
	}
}
