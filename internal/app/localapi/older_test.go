package localapi_test

import (
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/app/localapi"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// After an upgrade, a command may meet the daemon of release 2.0.0. That refuses any other parameter.
func TestAFileIsPostedAsTheLastReleaseTakesIt(t *testing.T) {
	t.Chdir(t.TempDir())
	const socket, key = "api.sock", "day 1\nكشف"
	listener := dt.Must(net.Listen("unix", socket))
	defer listener.Close()
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id, _ := url.PathUnescape(r.Header.Get("Send-Id")); r.URL.RawQuery != "name=map" || id != key {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	if _, err := localapi.NewClient(socket).Attach(dt.Context(t), key, "map", strings.NewReader("a map")); err != nil {
		t.Error(err)
	}
}
