package live

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestFetch(t *testing.T) {
	dir := t.TempDir()
	mirror := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer mirror.Close()
	h := New(Config{})
	defer h.Close()
	publish := func(data []byte, at time.Time) {
		path := filepath.Join(dir, "roster")
		must(t, os.WriteFile(path, data, 0o600))
		must(t, os.Chtimes(path, at, at))
	}
	expect := func(want []byte, problem string) {
		t.Helper()
		done := make(chan struct{})
		h.Do(func() {
			h.Fetch(mirror.URL+"/roster", `"held"`, func(body []byte, err error) {
				if !bytes.Equal(body, want) || (err != nil) != (problem != "") || err != nil && !strings.Contains(err.Error(), problem) {
					t.Errorf("got %.20q, %v; want %q, %q", body, err, want, problem)
				}
				close(done)
			})
		})
		next(t, done)
	}
	expect(nil, "404")
	publish(note("one"), time.Now().Add(-time.Hour))
	expect(note("one"), "")
	publish(note("older"), time.Now().Add(-3*time.Hour))
	expect(note("older"), "")

	sameSecond := time.Now().Add(time.Minute)
	publish(note("two"), sameSecond)
	expect(note("two"), "")
	publish(note("three"), sameSecond)
	expect(note("three"), "")

	publish(make([]byte, roster.MaxSize+1), sameSecond)
	expect(nil, "too large")
	publish(nil, sameSecond)
	expect(nil, "empty")
}

func TestFetchSkipsWhatIsHeld(t *testing.T) {
	var served atomic.Pointer[roster.Bundle]
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", served.Load().ETag())
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(served.Load().Bytes()))
	}))
	defer mirror.Close()
	h := New(Config{})
	defer h.Close()
	versions := rosters(5)
	for _, step := range []struct {
		served, held int
		comes        bool
	}{
		{1, 1, false},
		{2, 1, true},
		{2, 1, false}, // it was fetched, and not taken
		{3, 3, false}, // it came by another way
		{4, 3, true},
	} {
		served.Store(versions[step.served])
		body := fetched(t, h, mirror.URL, versions[step.held].ETag())
		if (body != nil) != step.comes || body != nil && !bytes.Equal(body, served.Load().Bytes()) {
			t.Errorf("%+v: got %q", step, body)
		}
	}
}

func rosters(count int) (versions []*roster.Bundle) {
	root := rostertest.New(rand.Reader, "tideline")
	cells, _ := rostertest.Cells(rand.Reader, 2)
	for i := range count {
		versions = append(versions, root.Sign(roster.Roster{Version: uint64(i + 1), Cells: cells}))
	}
	return versions
}

func TestOneFalseAnswerDoesNotHideAMirror(t *testing.T) {
	for _, c := range []struct {
		first []byte
		polls int
	}{{[]byte("<h1>Sign in to the hotel's network</h1>"), 1}, {note("old"), 1}, {rosters(1)[0].Bytes(), 1}} {
		var answers atomic.Int32
		mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, modified := note("new"), time.Now().Add(-time.Hour)
			if answers.Add(1) == 1 {
				body, modified = c.first, time.Now().Add(-time.Minute)
			}
			http.ServeContent(w, r, "", modified, bytes.NewReader(body))
		}))
		defer mirror.Close()
		h := New(Config{})
		defer h.Close()
		var body []byte
		for range 1 + c.polls {
			body = fetched(t, h, mirror.URL, `"held"`)
		}
		if !bytes.Equal(body, note("new")) {
			t.Errorf("%d polls after %q, the mirror gave %q", c.polls, c.first, body)
		}
	}
}

// note has a roster's shape.
func note(name string) []byte {
	n := roster.Note{Text: []byte("driftwood-roster 1\nnetwork " + name + "\n"), Signatures: []roster.Signature{{Name: "root"}}}
	return n.Bytes()
}

func fetched(t *testing.T, h *Host, url, held string) []byte {
	got := make(chan []byte, 1)
	h.Do(func() {
		h.Fetch(url, held, func(body []byte, err error) {
			if err != nil {
				t.Error(err)
			}
			got <- body
		})
	})
	return next(t, got)
}

// proxyTo is a proxy that lets user a, with password b, reach one address.
func proxyTo(t *testing.T, address string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != address || r.Header.Get("Proxy-Authorization") != "Basic YTpi" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, err := net.Dial("tcp", r.Host)
		if err != nil {
			t.Error(err)
			return
		}
		near, _, _ := http.NewResponseController(w).Hijack()
		io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { io.Copy(far, near); far.Close() }()
		go func() { io.Copy(near, far); near.Close() }()
	}
}

// throughTLSProxy is the configuration of a host that can reach only this address.
func throughTLSProxy(t *testing.T, address string) Config {
	proxy := httptest.NewTLSServer(proxyTo(t, address))
	t.Cleanup(proxy.Close)
	return Config{Proxy: "https://a:b@" + proxy.Listener.Addr().String(), roots: trusting(proxy)}
}

func trusting(server *httptest.Server) *x509.CertPool {
	return server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
}

func TestLinksPassThroughAProxy(t *testing.T) {
	server := start(t, Config{}, echo)
	proxy := httptest.NewServer(proxyTo(t, server.route.Addresses[0]))
	defer proxy.Close()

	refused := start(t, Config{Proxy: proxy.URL}, echo)
	refused.Do(func() { refused.Dial(server.route) })
	if err := next(t, refused.closed).err; !strings.Contains(err.Error(), "407") {
		t.Errorf("without a password: %v", err)
	}
	start(t, Config{Proxy: "a:b@" + proxy.Listener.Addr().String()}, echo).dial(t, server.route)
}
