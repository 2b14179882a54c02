package webcert

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/mholt/acmez/v3/acme"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/ownnet"
	"tideline.example/driftwood/internal/testkit/pebbletest"
)

type idle struct{ host.Machine }

// serve has a host on port 443 show the keeper's certificates.
func serve(t *testing.T, dir string) *Keeper {
	listener, err := net.Listen("tcp", ":443")
	if err != nil {
		t.Fatal(err)
	}
	k := New(dir, listener.Addr(), slog.New(slog.NewTextHandler(t.Output(), nil)))
	_, key, _ := ed25519.GenerateKey(nil)
	h := live.New(live.Config{Key: key, WebCertificate: k.Certificate})
	if err := h.Start(func(host.Host) (host.Machine, error) { return idle{}, nil }); err != nil {
		t.Fatal(err)
	}
	h.Serve(listener)
	var running sync.WaitGroup
	running.Go(func() { k.Run(t.Context()) })
	t.Cleanup(func() { running.Wait(); h.Close() })
	return k
}

// nextSerial waits until a browser takes a certificate at an address that is not the last one.
func nextSerial(t *testing.T, a *pebbletest.Authority, address, last string) string {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: a.Roots})
		if err == nil {
			conn.Close()
			if serial := conn.ConnectionState().PeerCertificates[0].SerialNumber.String(); serial != last {
				return serial
			}
		}
		if time.Since(began) > 3*time.Minute {
			t.Fatalf("%s shows no new certificate: %v", address, err)
		}
	}
}

func TestEachHostGetsACertificateAndRenewsIt(t *testing.T) {
	if !ownnet.Enter(t) {
		return
	}
	authority, dir := pebbletest.New(t, 8*time.Second), t.TempDir()
	authority.Start()
	for _, name := range []string{accountFile, certificateFile(pebbletest.Directory, "127.0.0.2")} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("damaged"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	// The authority cannot reach the first, which must cost the others nothing.
	addresses := []string{"192.0.2.1:443", "127.0.0.2:443", "127.0.0.3:443", "[::1]:443", "LocalHost:443"}
	serve(t, dir).Want(Wish{Authority: pebbletest.Directory, Addresses: addresses, Seated: true})
	for _, address := range addresses[1:] {
		if address == "[::1]:443" && !hasIPv6() {
			continue
		}
		first := nextSerial(t, authority, address, "")
		if address == addresses[1] {
			nextSerial(t, authority, address, first)
		}
	}
}

func hasIPv6() bool {
	listener, err := net.Listen("tcp", "[::1]:0")
	return err == nil && listener.Close() == nil
}

func TestARefusalIsNotRepeatedFasterThanAuthoritiesAllow(t *testing.T) {
	attemptsInAnHour := func(err error) (attempts int) {
		for spent, pause := time.Duration(0), time.Duration(0); spent < time.Hour; spent += pause {
			attempts, pause = attempts+1, nextPause(pause, err)
		}
		return attempts
	}
	if n := attemptsInAnHour(fmt.Errorf("solving: %w", acme.Problem{Status: 400})); n > 5 {
		t.Errorf("%d failed checks in an hour", n)
	}
	if n := attemptsInAnHour(errors.New("connection refused")); n < 12 {
		t.Errorf("an authority that is down is tried only %d times in an hour", n)
	}
}
