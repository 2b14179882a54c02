package webcert

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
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
			attempts, pause = attempts+1, nextPause(pause, 0, err)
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

// A faultyFetch answers 503 when a certificate is fetched, for as long as it is on.
type faultyFetch struct {
	http.RoundTripper
	on      atomic.Bool
	refused atomic.Int64
}

func (f *faultyFetch) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.on.Load() && strings.HasPrefix(r.URL.Path, "/certZ/") {
		f.refused.Add(1)
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{}, Body: http.NoBody, Request: r}, nil
	}
	return f.RoundTripper.RoundTrip(r)
}

// runUntil starts a keeper, as a relay that restarts does, and stops it once a condition holds.
func runUntil(t *testing.T, dir, authority string, done func(*Keeper) bool) {
	t.Helper()
	k := New(dir, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: 7443}, slog.New(slog.NewTextHandler(t.Output(), nil)))
	k.Want(Wish{Authority: authority, Addresses: []string{"127.0.0.2:7443"}, Seated: true})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { k.Run(ctx) })
	for began := time.Now(); !done(k); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Fatal("it never happened")
		}
	}
}

func isShown(k *Keeper) bool {
	return k.Certificate(&tls.ClientHelloInfo{ServerName: "127.0.0.2"}) != nil
}

func TestAnOrderAndItsCertificateAreKeptUntilTheirSuccessorsCome(t *testing.T) {
	if !ownnet.Enter(t) {
		return
	}
	authority, dir, fault := pebbletest.New(t, 160*time.Hour), t.TempDir(), &faultyFetch{RoundTripper: http.DefaultTransport}
	authority.Start()
	http.DefaultTransport = fault // the process runs only this test
	fault.on.Store(true)
	runUntil(t, dir, pebbletest.Directory, func(*Keeper) bool { return fault.refused.Load() > 6 }) // an attempt asks three times
	fault.on.Store(false)
	runUntil(t, dir, pebbletest.Directory, isShown)
	if orders := authority.Requests("POST /order-plz"); orders != 1 {
		t.Errorf("there were %d orders", orders)
	}
	runUntil(t, dir, "https://127.0.0.1:14001/silent", isShown)
}

func TestTheAuthoritysPauseIsKeptWithinTheManualsBounds(t *testing.T) {
	down, limited := acme.Problem{Status: 503}, acme.Problem{Status: 429}
	if got := [3]time.Duration{nextPause(0, time.Minute, down), nextPause(0, time.Hour, down), nextPause(0, 34*time.Hour, limited)}; got != [3]time.Duration{time.Minute, 5 * time.Minute, time.Hour} {
		t.Errorf("the pauses are %v", got)
	}
}
