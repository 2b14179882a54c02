package localapi_test

import (
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"
	"testing/iotest"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAFileThatCannotBeReadIsNotTakenForAStoppedDevice(t *testing.T) {
	t.Chdir(t.TempDir())
	d := dt.Open(t, dt.New(t, 1).Folder("amina"), device.Options{Offline: true})
	socket := filepath.Join(".", "api.sock")
	listener := dt.Must(net.Listen("unix", socket))
	defer listener.Close()
	go http.Serve(listener, localapi.Handler(d))
	_, err := localapi.NewClient(socket).Attach(dt.Context(t), "", "bad.jpg", false, iotest.ErrReader(syscall.EIO))
	if !errors.Is(err, syscall.EIO) || localapi.Stopped(err) {
		t.Errorf("it gave %v", err)
	}
}
