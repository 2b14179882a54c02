package device_test

import (
	"log/slog"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

type stuckLog chan struct{}

func (s stuckLog) Write(line []byte) (int, error) {
	<-s
	return len(line), nil
}

func TestAnAppsLogThatHangsStopsNoMail(t *testing.T) {
	t.Parallel()
	n, ctx, stuck := dt.Start(t, 1), dt.Context(t), make(stuckLog)
	amina := n.Device("amina")
	bilal := dt.Open(t, n.Folder("bilal"), device.Options{Log: slog.New(slog.NewTextHandler(stuck, nil))})
	defer close(stuck)
	version := n.Renew(48 * time.Hour).Roster.Version // which the loop logs
	n.Publish()
	dt.Must(bilal.WaitStatus(ctx, func(s device.Status) bool { return s.Version == version }))
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("Leave the valley"), "")).Pos, device.Delivered))
}
