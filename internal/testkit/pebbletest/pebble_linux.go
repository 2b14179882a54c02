// Package pebbletest runs Debian's pebble, a certificate authority for tests that really checks addresses on port 443.
package pebbletest

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/ownnet"
)

// Directory is the URL for a roster.
const Directory = "https://127.0.0.1:14000/dir"

// An Authority is one pebble. It makes a new root at each start.
type Authority struct {
	Roots *x509.CertPool // of all its starts so far

	t       *testing.T
	dir     string
	process *exec.Cmd

	mu  sync.Mutex
	log bytes.Buffer
}

// New prepares an authority whose certificates have a given life, and has this process trust its server. It must come
// after ownnet.Enter, and before anything has read the system's roots.
func New(t *testing.T, life time.Duration) *Authority {
	if !ownnet.Inside() {
		t.Fatal("a test authority runs only in a network namespace of its own")
	}
	if _, err := exec.LookPath("pebble"); err != nil && os.Getenv("CI") == "" {
		t.Skip("this test needs pebble on PATH")
	}
	a := &Authority{Roots: x509.NewCertPool(), t: t, dir: t.TempDir()}
	lender := httptest.NewTLSServer(nil) // its certificate is for 127.0.0.1
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	a.must(err)
	config, err := json.Marshal(map[string]any{"pebble": map[string]any{
		"listenAddress": "127.0.0.1:14000", "managementListenAddress": "127.0.0.1:15000", "certificate": "server.pem", "privateKey": "server.key",
		"httpPort": 80, "tlsPort": 443, "certificateValidityPeriod": int(life.Seconds()),
	}})
	a.must(err)
	for name, data := range map[string][]byte{
		"config.json": config,
		"server.pem":  pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		"server.key":  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	} {
		a.must(os.WriteFile(filepath.Join(a.dir, name), data, 0o600))
	}
	a.must(os.Setenv("SSL_CERT_FILE", filepath.Join(a.dir, "server.pem"))) // the process runs only this test
	t.Cleanup(a.Stop)
	return a
}

func (a *Authority) must(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

// Start returns the new root's certificate, in PEM, once the authority answers.
func (a *Authority) Start() []byte {
	a.process = exec.Command("pebble", "-config", "config.json")
	a.process.Dir, a.process.Stdout, a.process.Stderr = a.dir, a, a
	a.process.Env = append(os.Environ(), "PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0", "PEBBLE_AUTHZREUSE=0")
	a.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	a.must(a.process.Start())
	root := a.fetch("roots")
	a.Roots.AppendCertsFromPEM(root)
	return root
}

// Issuer returns, in PEM, the certificate that comes with each that the authority gives.
func (a *Authority) Issuer() []byte { return a.fetch("intermediates") }

func (a *Authority) fetch(kind string) []byte {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		response, err := http.Get("https://127.0.0.1:15000/" + kind + "/0")
		if err == nil {
			defer response.Body.Close()
			certificate, err := io.ReadAll(response.Body)
			a.must(err)
			return certificate
		}
		if time.Since(began) > 2*time.Minute {
			a.t.Fatalf("pebble does not answer: %v", err)
		}
	}
}

// Stop does nothing if the authority is not running.
func (a *Authority) Stop() {
	if a.process != nil {
		a.process.Process.Kill()
		a.process.Wait()
		a.process = nil
	}
}

func (a *Authority) Write(p []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.log.Write(p)
}

// Requests counts those that its log shows, of one kind such as "POST /order-plz", or "GET /dir" for first contacts.
func (a *Authority) Requests(kind string) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return strings.Count(a.log.String(), kind+" ")
}
