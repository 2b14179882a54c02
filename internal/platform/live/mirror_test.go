package live

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
)

var staticRoster = rosters(1)[0].Bytes()

func staticFile(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", `"65f0c2a1-1b58"`)
	http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(staticRoster))
}

func TestPollsShareOneConnection(t *testing.T) {
	for _, protocol := range []string{"HTTP", "HTTPS", "HTTP/2"} {
		mirror := httptest.NewUnstartedServer(http.HandlerFunc(staticFile))
		defer mirror.Close()
		taps := make(chan *wiretap, 100)
		config := Config{Dial: tapped(mirror.Listener.Addr().String(), taps)}
		if protocol == "HTTP" {
			mirror.Start()
		} else {
			mirror.EnableHTTP2 = protocol == "HTTP/2"
			mirror.StartTLS()
			config.roots = trusting(mirror)
		}
		h := New(config)
		defer h.Close()
		poll := func() []byte { return fetched(t, h, mirror.URL+"/r", `"48-0123456789abcdef"`) }
		poll()
		poll()
		tap := next(t, taps)
		size := func() int { writes, read := tap.seen(); return len(slices.Concat(writes...)) + len(read) }
		before := size()
		for range 10 {
			if poll() != nil {
				t.Errorf("%s: the file came again", protocol)
			}
		}
		each := (size() - before) / 10
		t.Logf("%s: %d bytes for the first two polls, and then %d each", protocol, before, each)
		if len(taps) > 0 || each > 700 {
			t.Errorf("%s: %d further connections, and %d bytes a poll", protocol, len(taps), each)
		}
	}
}

// A forgetful connection loses all that is written once a router has forgotten it.
type forgetful struct {
	net.Conn
	forgotten *atomic.Bool
}

func (f forgetful) Write(p []byte) (int, error) {
	if f.forgotten.Load() {
		return len(p), nil
	}
	return f.Conn.Write(p)
}

func TestAPollOnADeadConnectionIsMadeAgainOnANewOne(t *testing.T) {
	var served atomic.Value
	served.Store("one")
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(note(served.Load().(string))) }))
	defer mirror.Close()
	flows := make(chan *atomic.Bool, 2)
	h := New(Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		f := forgetful{conn, new(atomic.Bool)}
		flows <- f.forgotten
		return f, err
	}})
	defer h.Close()
	fetched(t, h, mirror.URL, "")
	next(t, flows).Store(true)
	served.Store("two")
	if body := fetched(t, h, mirror.URL, ""); !bytes.Equal(body, note("two")) {
		t.Errorf("got %q", body)
	}
}

func TestAStaticMirrorSendsEachRosterOnceWhateverItsDatesAndTagsSay(t *testing.T) {
	var served atomic.Pointer[roster.Bundle]
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"always"`)
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(served.Load().Bytes()))
	}))
	defer mirror.Close()
	h := New(Config{})
	defer h.Close()
	for _, b := range rosters(3) {
		served.Store(b)
		for poll := range 30 {
			if body := fetched(t, h, mirror.URL, `"held"`); bytes.Equal(body, b.Bytes()) != (poll == 0) {
				t.Fatalf("poll %d of version %d brought %d bytes", poll, b.Rank(), len(body))
			}
		}
	}
}

func TestAPollPassesCachesAndFirewalls(t *testing.T) {
	mirror := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Cache-Control") != "no-cache" || r.UserAgent() == "" {
			t.Errorf("it sent %v", r.Header)
		}
		staticFile(w, r)
	}))
	defer mirror.Close()
	h := New(Config{roots: trusting(mirror)})
	defer h.Close()
	fetched(t, h, mirror.URL, "")
}

func TestRedirectsInACircleEndThePoll(t *testing.T) {
	var asked atomic.Int32
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) > 100 {
			staticFile(w, r)
		} else {
			http.Redirect(w, r, "/again", http.StatusFound)
		}
	}))
	defer mirror.Close()
	h := New(Config{})
	defer h.Close()
	if _, err := tryFetch(t, h, mirror.URL, ""); err == nil || asked.Load() > 20 {
		t.Errorf("%v after %d requests", err, asked.Load())
	}
}

func TestAMirrorThatRefusesRangesIsAskedForTheWhole(t *testing.T) {
	var served atomic.Pointer[roster.Bundle]
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(served.Load().Bytes()))
	}))
	defer mirror.Close()
	h := New(Config{})
	defer h.Close()
	for _, b := range rosters(3) {
		served.Store(b)
		if !bytes.Equal(fetched(t, h, mirror.URL, ""), b.Bytes()) {
			t.Errorf("version %d did not come", b.Rank())
		}
	}
}
