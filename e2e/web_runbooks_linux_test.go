package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/andybalholm/brotli"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/ownnet"
	"tideline.example/driftwood/internal/testkit/pebbletest"
)

// startCaddy runs the real Caddy with what was installed on a machine, but with the certificate that the test has made.
func (r *rehearsal) startCaddy(machine string) *daemon {
	address, rest, _ := strings.Cut(r.read("machines/"+machine+"/etc/caddy/Caddyfile"), " {\n")
	r.write(machine+".caddy", "{\nadmin off\nauto_https off\ndefault_sni "+r.ip(machine)+"\n}\n"+
		"https://"+address+" {\nbind "+r.ip(machine)+"\ntls fullchain.pem privkey.pem\n"+rest)
	caddy, err := exec.LookPath("caddy")
	r.must(err)
	return r.start("%s run --adapter caddyfile --config %s.caddy", caddy, machine)
}

// newWebRehearsal plays day one in a network of the test's own, which has an authority. It returns nil outside that.
// Build writes the app into a folder, for the signer.
func newWebRehearsal(t *testing.T, build func(dir string) error, machines ...string) (*rehearsal, *pebbletest.Authority) {
	t.Parallel()
	need(t, "caddy", "pebble")
	// All is built out here, where the modules can be fetched.
	if !ownnet.Inside() {
		app := t.TempDir()
		if err := build(app); err != nil {
			t.Fatal(err)
		}
		ownnet.Enter(t, "BUILT_PROGRAMS="+programs(t), "BUILT_APP="+app)
		return nil, nil
	}
	ownnet.Enter(t)
	r := newRehearsal(t, installation{os.Getenv("BUILT_PROGRAMS"), "../packaging/debian/driftwood-relay.service", "../packaging/debian/relay.env"})
	r.must(os.Symlink(os.Getenv("BUILT_APP"), filepath.Join(r.dir, "built")))
	r.certify(append(machines, "mirror", "app")...)
	authority := pebbletest.New(t, 160*time.Hour)
	r.write("roots.pem", r.read("fullchain.pem")+string(authority.Start())+r.contents(os.Getenv("SSL_CERT_FILE")))
	r.env = append(r.env, "SSL_CERT_FILE="+filepath.Join(r.dir, "roots.pem"))
	r.play("Day one")
	r.load("web-site.md")
	for heading, text := range r.runbooks {
		text = strings.ReplaceAll(text, "https://authority.example.org/dir", pebbletest.Directory)
		r.runbooks[heading] = strings.ReplaceAll(text, "driftwood-root site ", "driftwood-root site --app built ")
	}
	return r, authority
}

func TestTheRunbooksForTheWebApp(t *testing.T) {
	var packed bytes.Buffer
	packer := brotli.NewWriter(&packed)
	packer.Write([]byte("one\n"))
	packer.Close()
	app := fstest.MapFS{"index.html": {}, "device.wasm": {Data: []byte("one\n")}, "device.wasm.br": {Data: packed.Bytes()}}
	r, authority := newWebRehearsal(t, func(dir string) error { return os.CopyFS(dir, app) }, "new-app")
	if r == nil {
		return
	}

	// A browser would make its keys, and redeem its link, just so.
	join := func(name, site string) {
		link := r.read("phones/" + name + ".txt")
		invitation, err := invite.Parse(link)
		r.must(err)
		if !invitation.Web || !strings.HasPrefix(link, "https://"+r.address(site)+"/#") {
			t.Fatalf("the invitation is %s", link)
		}
		id, err := card.NewIdentity(name, rand.Reader)
		r.must(err)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err = invite.Redeem(ctx, invitation, id)
		r.must(err)
	}
	check := func(version string) result {
		return r.try(r.localise("desk", "driftwood-ops status --check --roster "+version+".roster"))
	}

	r.play("Publish the app")
	join("dalia", "app")
	if screen := r.on("emeka", "driftwood join --invite phones/emeka.txt || true"); !strings.Contains(screen, "is for the web app") {
		t.Errorf("the program says of a link: %s", screen)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(r.read("fullchain.pem")))
	browser := http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
	request, err := http.NewRequest("GET", fmt.Sprintf("https://%s/files/%x.wasm", r.address("app"), sha256.Sum256([]byte("one\n"))), nil)
	r.must(err)
	request.Header.Set("Accept-Encoding", "gzip, br")
	response, err := browser.RoundTrip(request)
	r.must(err)
	if response.Body.Close(); response.Header.Get("Content-Encoding") != "br" {
		t.Errorf("a browser is not sent the compressed copy: %s %v", response.Status, response.Header)
	}

	r.run("echo two > built/device.wasm; rm built/device.wasm.br")
	r.play("Update the app")
	if got := check("v2"); got.status != 0 || !strings.Contains(r.read("machines/app/var/www/app/release"), "number 3\n") {
		t.Errorf("after an update: %+v", got)
	}

	r.run("echo '// his' >> machines/app/var/www/app/sw.js")
	if got := check("v2"); got.status != 1 || !strings.Contains(got.remarks, "ALARM") {
		t.Errorf("after a change to the site: %+v", got)
	}
	r.play("Seized site")
	if got := r.read("revoked.txt"); got != "dalia is revoked\nemeka has no open invitation now\n" {
		t.Errorf("revoke printed %q", got)
	}
	join("dalia", "new-app")
	r.on("amina", "driftwood send bilal --wait delivered 'after the seizure'")

	// A burn has no new step.
	r.on("signer", "driftwood-root burn c01-b --out v4.roster")
	r.on("desk", "driftwood-ops publish --wait v4.roster")
	r.eventually("every relay has a certificate, and the new site no alarm", func() bool { return check("v4").status == 0 })
	if orders := authority.Requests("POST /order-plz"); orders != 7 {
		t.Errorf("seven relays have had a seat, and there were %d orders", orders)
	}
	for heading := range r.runbooks {
		t.Errorf("no test plays the runbook %q", heading)
	}
}
