package ops_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/roster"
)

func TestUnfinishedUploadsKeepNoRosterOffAMirror(t *testing.T) {
	n, _ := start(t, 1)
	for _, sent := range []int{0, roster.MaxSize - 1} {
		mirror := ops.NewMirror(n.Bundle)
		var arrived sync.WaitGroup
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/stranger" {
				arrived.Done()
			}
			mirror.ServeHTTP(w, r)
		}))
		defer server.Close()
		for range 40 {
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			arrived.Add(1)
			fmt.Fprintf(conn, "PUT /stranger HTTP/1.1\r\nHost: m\r\nContent-Length: %d\r\n\r\n%s", roster.MaxSize, strings.Repeat("x", sent))
		}
		arrived.Wait()
		if response, _ := request(t, "PUT", server.URL, "", n.Sign(func(*roster.Roster) {}).Bytes()); response.StatusCode != http.StatusOK {
			t.Errorf("beside uploads of %d bytes: %s", sent, response.Status)
		}
	}
}
