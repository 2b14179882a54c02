package live

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/internal/wire"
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
	publish([]byte("one"), time.Now().Add(-time.Hour))
	expect([]byte("one"), "")
	expect(nil, "")

	sameSecond := time.Now().Add(time.Minute)
	publish([]byte("two"), sameSecond)
	expect([]byte("two"), "")
	publish([]byte("three"), sameSecond)
	expect([]byte("three"), "")

	publish(make([]byte, wire.MaxFrame+1), sameSecond)
	expect(nil, "too large")
	publish(nil, sameSecond)
	expect(nil, "empty")
}

func TestFetchSkipsWhatIsHeld(t *testing.T) {
	var served atomic.Value
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text := served.Load().(string)
		w.Header().Set("ETag", strconv.Quote(text))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(text))
	}))
	defer mirror.Close()
	h := New(Config{})
	defer h.Close()
	for _, step := range []struct{ served, held, want string }{
		{"one", "one", ""},
		{"two", "one", "two"},
		{"two", "one", ""},     // it was fetched, and not taken
		{"three", "three", ""}, // it came by another way
		{"four", "three", "four"},
	} {
		served.Store(step.served)
		got := make(chan string, 1)
		h.Do(func() {
			h.Fetch(mirror.URL, strconv.Quote(step.held), func(body []byte, err error) {
				if err != nil {
					t.Error(err)
				}
				got <- string(body)
			})
		})
		if body := next(t, got); body != step.want {
			t.Errorf("%+v: got %q", step, body)
		}
	}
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

func throughTLSProxy(t *testing.T, address string) DialFunc {
	proxy := httptest.NewTLSServer(proxyTo(t, address))
	t.Cleanup(proxy.Close)
	return func(_ context.Context, network, to string) (net.Conn, error) {
		conn, err := tls.Dial(network, proxy.Listener.Addr().String(), proxy.Client().Transport.(*http.Transport).TLSClientConfig)
		if err != nil {
			return nil, err
		}
		return overTLS(conn), askToConnect(conn, url.UserPassword("a", "b"), to)
	}
}

func TestLinksPassThroughAProxy(t *testing.T) {
	server := start(t, Config{}, echo)
	proxy := httptest.NewServer(proxyTo(t, server.route.Addresses[0]))
	defer proxy.Close()
	address, err := url.Parse(proxy.URL)
	must(t, err)
	dial := func(ctx context.Context, _, to string) (net.Conn, error) { return dialThrough(ctx, address, to) }

	if _, err := ConnectWith(t.Context(), dial, nil, server.route); err == nil || !strings.Contains(err.Error(), "407") {
		t.Errorf("without a password: %v", err)
	}
	address.User = url.UserPassword("a", "b")
	conn, err := ConnectWith(t.Context(), dial, nil, server.route)
	must(t, err)
	checkEcho(t, conn)
}
