package share

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/durable"
)

// The folder has no device, so the error that says so shows that it was opened at last.
func TestADaemonOutwaitsASilentHolderAndACommandDoesNot(t *testing.T) {
	t.Chdir(t.TempDir())
	for need, want := range map[Need]error{Daemon: device.ErrNotJoined, Network: errSilentHolder} {
		synctest.Test(t, func(t *testing.T) {
			holder, err := durable.Lock(".")
			if err != nil {
				t.Fatal(err)
			}
			release := sync.OnceFunc(func() { holder.Close() })
			defer release()
			defer time.AfterFunc(3*patience, release).Stop()
			var log bytes.Buffer
			_, err = Attach(t.Context(), need, device.Options{Log: slog.New(slog.NewTextHandler(&log, nil))})
			if !errors.Is(err, want) {
				t.Errorf("need %d ends with: %v", need, err)
			}
			if need == Daemon && !strings.Contains(log.String(), errSilentHolder.Error()) {
				t.Errorf("the daemon does not say why it waits: %q", &log)
			}
		})
	}
}

func TestASocketIsServedThoughNeitherTheFolderNorTheCacheCanHoldOne(t *testing.T) {
	t.Chdir(t.TempDir())
	inMemory, err := os.MkdirTemp("", "run") // a socket's path must be short
	if err = errors.Join(err, os.WriteFile(filepath.Dir(Socket), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(inMemory)
	for _, name := range []string{"XDG_CACHE_HOME", "HOME", "LocalAppData"} {
		t.Setenv(name, os.DevNull)
	}
	t.Setenv("XDG_RUNTIME_DIR", inMemory)
	listener, err := listenAnywhere()
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if socket := listener.Addr().String(); !strings.HasPrefix(socket, inMemory) {
		t.Errorf("it listens at %s", socket)
	}
}
