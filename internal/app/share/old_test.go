package share

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/durable"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestACommandNeverOpensAFolderThatAnEarlierReleaseHasLetGo(t *testing.T) {
	t.Chdir(dt.New(t, 1).Folder("amina"))
	lock, mux := dt.Must(durable.Lock(".")), http.NewServeMux()
	mux.HandleFunc("/claim/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, int(Daemon)) })
	mux.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, `{"name":"amina"}`) })
	old := &http.Server{Handler: mux}
	go old.Serve(dt.Must(listen(Socket)))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	calls := 0
	Use(ctx, Disk, device.Options{}, func(client *localapi.Client) error {
		if calls++; calls == 1 {
			dt.Check(errors.Join(old.Close(), lock.Close()))
			time.AfterFunc(time.Second, cancel)
		}
		_, err := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
		return err
	})
	if calls != 1 {
		t.Error("it has opened the folder, which upgrades it")
	}
}
