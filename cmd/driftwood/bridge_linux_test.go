package main

import (
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// startBridge puts a reverse proxy in front of a gate, and has the commands trust it. Only Linux takes its authorities from a variable.
func startBridge(t *testing.T, n *dt.Network) (site *httptest.Server, path string, calls *atomic.Int32) {
	secret, listener := gate.NewSecret(), dt.Must(net.Listen("tcp", "127.0.0.1:0"))
	g := gate.New(gate.Config{
		Secret: secret, Roster: func() *roster.Bundle { return n.Bundle }, Dial: new(net.Dialer).DialContext, MaxLinks: 100, Mirror: http.NotFoundHandler(),
	})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { g.Serve(t.Context(), listener) })

	proxy, calls := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: listener.Addr().String()}), new(atomic.Int32)
	proxy.Transport = &http.Transport{TLSClientConfig: gate.PinnedTLS(secret.Pin())}
	site = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(site.Close)
	t.Setenv("SSL_CERT_FILE", file(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate().Raw})))
	return site, secret.Path(secret.EntranceOf("bridge")), calls
}

func TestAPhoneJoinsAndSendsThroughABridge(t *testing.T) {
	n := dt.Start(t, 1)
	site, path, calls := startBridge(t, n)
	client := ops.Client{Key: n.Enroller, Patience: dt.Patience}
	enroller := dt.Must(desk.Open(t.TempDir(), n.Enroller, client))
	invitations := dt.Must(enroller.Invite(t.Context(), n.Bundle, []string{"amina", "chen"}, time.Hour, nil))
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		client.ServeDesk(t.Context(), n.Bundle, enroller.Clerk(func(*desk.Redemption) {}), slog.New(slog.DiscardHandler))
	})
	dealt := deal.Deal{Serial: 1, Only: true, Bridges: []string{site.URL + path}}
	link := dt.Must(dealt.SealToInvitation(n.Bundle.Roster.Network, n.Enroller, "amina", invitations[0].Secret[:], [32]byte{1})).Link()

	amina := user{t, t.TempDir()}
	contains(t, user{t, t.TempDir()}.run(1, "join", "--bridge", link, "--invite", invitations[1].Text()).remarks, "another device")
	amina.run(0, "join", "--bridge", link, "--invite", invitations[0].Text())
	if calls.Load() == 0 {
		t.Error("the phone joined without its bridge")
	}
	bilal := n.Device("bilal")
	amina.run(0, "send", "bilal", "Through the bridge")
	contains(t, string(dt.Next(t, bilal, 0).Body), "Through the bridge")
	diagnosis := amina.run(0, "doctor").out
	contains(t, diagnosis, "on a bridge")
	if shown := diagnosis + amina.run(0, "status", "--json").out + amina.run(0, "bridge", "--json").out; strings.Contains(shown, path) {
		t.Errorf("the secret path is in %s", shown)
	}

	backup, passphrase := filepath.Join(t.TempDir(), "backup"), file(t, []byte("correct horse battery staple"))
	restored := user{t, t.TempDir()}
	amina.run(0, "backup", "--out", backup, "--new-passphrase-file", passphrase)
	restored.run(0, "restore", backup, "--passphrase-file", passphrase)
	contains(t, restored.run(0, "status", "--passphrase-file", passphrase).out, "never calls a relay directly")

	site.Close()
	contains(t, amina.run(1, "doctor", "--timeout", "1s").out, "bridge add")
}

func TestABridgeLinkIsTakenAsPeoplePasteItOrRefusedWithACause(t *testing.T) {
	t.Parallel()
	n, amina := dt.New(t, 1), user{t, t.TempDir()}
	pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(device.Init(amina.dir, "amina")))))[0]
	linkTo := func(serial uint64, site string) string {
		dealt := deal.Deal{Serial: serial, Bridges: []string{"https://" + site + "/secret"}}
		return dt.Must(dealt.Seal(n.Bundle.Roster.Network, n.Enroller, pass.Card, [32]byte{1})).Link()
	}
	amina.run(0, "join", file(t, pass.Bytes()), "--root", n.Bundle.Fingerprint(), "--bridge", linkTo(1, "one.example"))
	contains(t, amina.run(0, "bridge").out, "one.example")
	second := linkTo(2, "two.example")
	amina.run(0, "bridge", "add", second[:300], strings.ToLower(second[300:]))
	amina.run(0, "bridge", "add", file(t, []byte("\ufeffHere:\r\n"+linkTo(3, "three.example")+"\r\n")))
	for cause, link := range map[string]string{"newer bridges": second, "cut short": second[:300], "no file": "bridges.txt", "camera": "bridges.png"} {
		contains(t, amina.run(1, "bridge", "add", link).remarks, cause)
	}
	contains(t, user{t, n.Folder("bilal")}.run(1, "bridge", "add", second).remarks, "another device")
	contains(t, amina.run(0, "bridge", "list", "--json").column("site"), "three.example")
}
