//go:build linux

package bridges

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/porttest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// startSite runs a real web server with the configuration that is printed for it. It returns what a caller needs to trust it.
func startSite(t *testing.T, server string, b *Bridge) *tls.Config {
	dir := t.TempDir()
	write := func(name string, data []byte) string {
		check(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		return filepath.Join(dir, name)
	}
	lender := httptest.NewTLSServer(nil) // of a certificate
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	check(t, err)
	write("index.html", []byte("Recipes"))
	site := Site{Pages: dir,
		Cert: write("chain", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw})),
		Key:  write("key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))}
	authority, err := b.Gate.Secret.Authority()
	check(t, err)
	check(t, os.WriteFile(site.GateCert(b.Host), authority, 0o600))
	var config, said bytes.Buffer
	var args []string
	// The port is the test's only at 127.0.0.1, so the server must not ask for it at every address.
	if server == "nginx" {
		check(t, site.Write(&config, Nginx, b))
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			fmt.Fprintf(&config, "%s_temp_path temp;\n", kind)
		}
		whole := fmt.Appendf(nil, "daemon off; master_process off; pid pid; events {} http { access_log access; %s }",
			strings.Replace(config.String(), "listen ", "listen 127.0.0.1:", 1))
		args = []string{"-p", dir, "-e", "stderr", "-c", write("nginx.conf", whole)}
	} else {
		check(t, site.Write(&config, Caddy, b))
		args = []string{"run", "--config", write("Caddyfile", bytes.Replace(config.Bytes(), []byte("{\n"), []byte("{\n\tdefault_bind 127.0.0.1\n"), 1))}
	}
	cmd := exec.CommandContext(t.Context(), server, args...)
	cmd.Env, cmd.Stderr = []string{"HOME=" + dir, "CADDY_ADMIN=" + freePort(t)}, &said
	check(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Wait()
		logged, _ := os.ReadFile(filepath.Join(dir, "access"))
		if t.Failed() || len(logged) > 0 || strings.Contains(said.String(), "remote") || strings.Contains(said.String(), "client") {
			t.Errorf("%s must log no caller, and said:\n%s%s", server, &said, logged)
		}
	})
	trust := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	trust.RootCAs.AddCert(lender.Certificate())
	return trust
}

func TestThePrintedConfigurationsWork(t *testing.T) {
	for _, server := range []string{"nginx", "caddy"} {
		t.Run(server, func(t *testing.T) {
			if _, err := exec.LookPath(server); err != nil {
				t.Skip(err)
			}
			tryBridge(t, server)
		})
	}
}

func tryBridge(t *testing.T, server string) {
	cells, _ := rostertest.Cells(rand.Reader, 1)
	bundle := rostertest.New(rand.Reader, "tideline").Sign(roster.Roster{Cells: cells})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	where := Gate{listener.Addr().String(), gate.NewSecret()}
	tally := &Tally{Network: bundle.Fingerprint(), Roster: func() *roster.Bundle { return bundle }}
	serving, stopGate := context.WithCancel(t.Context())
	defer stopGate()
	go gate.New(gate.Config{Secret: where.Secret, Roster: tally.Roster, MaxLinks: 10, Owner: tally,
		Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go io.Copy(far, far)
			return near, nil
		},
		Mirror: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(fmt.Sprint(r.Header), "127.0.0.1") {
				t.Errorf("the gate is told of the caller or the bridge: %v", r.Header)
			}
			w.Write(bundle.Bytes())
		}),
	}).Serve(serving, listener)

	b, err := pool(t, 1, 0, 0).Add(freePort(t), where, false)
	check(t, err)
	trust := startSite(t, server, b)
	prober := Prober{Dial: new(net.Dialer).DialContext, Patience: time.Minute, Roster: bundle, SiteTLS: trust}
	await := func(want Verdict) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			h := prober.Check(t.Context(), []*Bridge{b}, true)[0]
			if h.Verdict == want {
				return
			} else if time.Since(began) > time.Minute {
				t.Fatalf("it is %s, not %s: %s", h.Verdict, want, h.Problem)
			}
		}
	}
	await(Unknown)

	open := func(target string) (net.Conn, error) {
		conn, err := tls.Dial("tcp", b.Host, trust)
		check(t, err)
		entrance, _ := url.Parse(b.URL())
		return gate.Open(t.Context(), conn, entrance, target)
	}
	link, err := open(cells[0].Relays[0].Addresses[0])
	check(t, err)
	defer link.Close()
	sent, back := make([]byte, 1<<20), make([]byte, 1<<20)
	rand.Read(sent)
	go link.Write(sent)
	if _, err := io.ReadFull(link, back); !bytes.Equal(sent, back) {
		t.Errorf("the link changed what it carried: %v", err)
	}
	if _, err := open("unlisted.test:443"); !errors.Is(err, host.ErrUnlisted) {
		t.Errorf("an unlisted address: %v", err)
	}

	get := func(path string) string {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
		response, err := client.Get("https://" + b.Host + path)
		check(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		response.Header.Del("Date")
		return fmt.Sprint(response.Status, response.Header, string(body))
	}
	if page := get("/"); !strings.HasSuffix(page, "Recipes") {
		t.Errorf("the site's own page: %s", page)
	}
	for _, path := range []string{b.Path + "/", b.Path + "a", b.Path[:len(b.Path)-1], strings.ToUpper(b.Path), "/" + where.Secret.String()} {
		if got, want := get(path), get("/nothing"); got != want {
			t.Errorf("%s gets %s, and other paths %s", path, got, want)
		}
	}

	for verdict, count := range map[Verdict]Count{InUse: {Links: 10, Usual: 100}, Deserted: {Links: 9, Usual: 100, Collapsed: true}} {
		tally.counts.Store(&map[gate.Entrance]Count{gate.Entrance(b.ID()): count})
		await(verdict)
	}
	stopGate()
	await(Down)

	// A server with another key is now at the address of a second bridge's gate.
	impostor := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a false gate was given the secret path") }))
	defer impostor.Close()
	b, err = pool(t, 1, 0, 0).Add(freePort(t), Gate{impostor.Listener.Addr().String(), where.Secret}, false)
	check(t, err)
	prober.SiteTLS = startSite(t, server, b)
	for began := time.Now(); !t.Failed() && !strings.Contains(fmt.Sprint(prober.try(t.Context(), b)), "status 502"); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the bridge does not say that its gate has failed")
		}
	}
}

func freePort(t *testing.T) string {
	listener := porttest.Listen(t)
	defer listener.Close()
	return listener.Addr().String()
}
