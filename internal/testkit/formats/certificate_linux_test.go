package formats

import (
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/platform/webcert"
	"tideline.example/driftwood/internal/protocol/host"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/ownnet"
	"tideline.example/driftwood/internal/testkit/pebbletest"
	"tideline.example/driftwood/roster/rostertest"
)

// The story runs this, for what a relay keeps after an order.
func TestOrderACertificate(t *testing.T) {
	out := os.Getenv("WRITE_SAMPLES_TO")
	if out == "" {
		t.Skip("only for a release's set")
	}
	if !ownnet.Enter(t) {
		return
	}
	pebbletest.New(t, 90*24*time.Hour).Start()
	listener := dt.Must(net.Listen("tcp", ":443"))
	keeper := webcert.New(filepath.Join(out, "certificates"), listener.Addr(), slog.New(slog.NewTextHandler(os.Stderr, nil)))
	relay := live.New(live.Config{Key: rostertest.NewKey(rand.Reader), WebCertificate: keeper.Certificate})
	dt.Check(relay.Start(func(host.Host) (host.Machine, error) { return struct{ host.Machine }{}, nil }))
	defer relay.Close()
	relay.Serve(listener)
	keeper.Want(webcert.Wish{Authority: authority, Addresses: []string{certifiedHost + ":443"}, Seated: true})
	go keeper.Run(t.Context())
	newSite(t, storyTime).await("the certificate", func() bool { return keeper.Certificate(&tls.ClientHelloInfo{ServerName: certifiedHost}) != nil })
}
