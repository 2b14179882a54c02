package doctor

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestALinkTooThinForAllTheProbesAtOnceIsStillANetwork(t *testing.T) {
	const timeout = 15 * time.Second
	cells, _ := rostertest.Cells(rand.Reader, 1)
	held := rostertest.New(rand.Reader, "tideline", "http://mirror.test/r").Sign(roster.Roster{Version: 1, Cells: cells})
	synctest.Test(t, func(t *testing.T) {
		// The relays' handshakes fill the link until they are given up. Only the mirror ever answers.
		var handshakes atomic.Int32
		out := egress.New(egress.Config{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			near, far := net.Pipe()
			if address != "mirror.test:80" {
				handshakes.Add(1)
				go func() { io.Copy(io.Discard, far); handshakes.Add(-1) }()
				return near, nil
			}
			go io.Copy(io.Discard, far)
			time.AfterFunc(time.Second, func() {
				if handshakes.Load() == 0 {
					(&http.Response{StatusCode: http.StatusOK, ProtoMajor: 1, Body: io.NopCloser(bytes.NewReader(held.Bytes()))}).Write(far)
					far.Close()
				}
			})
			return near, nil
		}})
		probes, _ := ProbeAll(t.Context(), out, held, "amina", timeout)
		if found := (Evidence{Probes: probes}).path(); found.Code != "relays_blocked" {
			t.Errorf("it found %+v", found)
		}
	})
}
