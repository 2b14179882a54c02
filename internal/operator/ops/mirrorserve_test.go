package ops

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestAMirrorServesHTTPSAndKeepsItsWatchers(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	lender := httptest.NewUnstartedServer(nil) // of a certificate, and a client that trusts it
	lender.EnableHTTP2 = true
	lender.StartTLS()
	defer lender.Close()
	chainFile, keyFile := filepath.Join(t.TempDir(), "chain"), filepath.Join(t.TempDir(), "key")
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	check(err)
	check(os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	chain := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw})
	check(os.WriteFile(chainFile, chain, 0o600))
	certificate, err := LoadCertificate(chainFile, keyFile)
	check(err)
	for name, c := range map[string]struct {
		chain []byte
		taken bool
	}{"half written": {chain[:100], false}, "renewed": {chain, true}} {
		check(os.WriteFile(chainFile, c.chain, 0o600))
		before := certificate.loaded
		certificate.readAt = time.Time{}
		if now, _ := certificate.current(nil); (now != before) != c.taken {
			t.Errorf("a %s file: taken is %v", name, !c.taken)
		}
	}

	cells, _ := rostertest.Cells(rand.Reader, 1)
	authority := rostertest.New(rand.Reader, "tideline")
	v1, v2 := authority.Sign(roster.Roster{Cells: cells}), authority.Sign(roster.Roster{Cells: cells})
	mirror := NewMirror(v1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { mirror.Serve(ctx, listener, certificate) })

	client, dials := lender.Client(), 0
	client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials++
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	poll := func(want []byte) {
		request, _ := http.NewRequest(http.MethodGet, "https://"+listener.Addr().String(), nil)
		request.Header.Set("If-None-Match", v1.ETag())
		response, err := client.Do(request)
		check(err)
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); !bytes.Equal(body, want) || response.ProtoMajor != 2 || response.Uncompressed != (want != nil) {
			t.Errorf("%s %s: %.40q", response.Proto, response.Status, body)
		}
	}
	poll(nil)
	poll(nil)
	check(mirror.Offer(v2.Bytes()))
	poll(v2.Bytes())
	if dials != 1 {
		t.Errorf("%d connections", dials)
	}
}
