package egress

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// startBridge stands in for a web server and its gate, which leads the name mirror.example to a mirror.
func startBridge(t *testing.T) (bridge *httptest.Server, requests *atomic.Int32) {
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "the mirror's") }))
	t.Cleanup(mirror.Close)
	requests = new(atomic.Int32)
	bridge = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		switch r.Header.Get("X-Target") {
		case "":
			io.WriteString(w, "the gate's")
		case "mirror.example:80":
			far, _ := net.Dial("tcp", mirror.Listener.Addr().String())
			defer far.Close()
			near, _, _ := http.NewResponseController(w).Hijack()
			io.WriteString(near, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
			go io.Copy(near, far)
			io.Copy(far, near)
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	bridge.Config.ErrorLog = log.New(io.Discard, "", 0)
	bridge.StartTLS()
	t.Cleanup(bridge.Close)
	return bridge, requests
}

func TestAWayCarriesEverythingAndLooksUpNoName(t *testing.T) {
	bridge, requests := startBridge(t)
	roots := x509.NewCertPool()
	roots.AddCert(bridge.Certificate())
	direct := New(Config{Roots: roots})
	through := direct.Through(bridge.URL + "/secret")
	direct.lookup = func(_ context.Context, _, name string) ([]netip.Addr, error) {
		t.Errorf("%s was looked up", name)
		return nil, errors.New("no name server")
	}
	through.lookup = direct.lookup
	web := through.Web()
	defer web.HangUp()
	for _, ask := range [][2]string{{"http://mirror.example/", "the mirror's"}, {"http://mirror.example/", "the mirror's"}, {bridge.URL + "/secret", "the gate's"}} {
		response, err := (&http.Client{Transport: web}).Get(ask[0])
		if err != nil {
			t.Fatal(err)
		}
		if body, _ := io.ReadAll(response.Body); string(body) != ask[1] {
			t.Errorf("%s gave %q", ask[0], body)
		}
		response.Body.Close()
	}
	if requests.Load() != 2 {
		t.Errorf("the bridge had %d requests, so the mirror's connection was not kept", requests.Load())
	}
	if _, err := through.DialContext(t.Context(), "tcp", "burned.example:7443"); !errors.Is(err, host.ErrUnlisted) {
		t.Errorf("an address that the gate refuses gave %v", err)
	}
	if _, err := through.DialUDP(t.Context(), bridge.Listener.Addr().String()); err == nil {
		t.Error("a datagram could have gone round the bridge")
	}
}

func TestAWayThatIsNotTrustedIsNotToldItsPath(t *testing.T) {
	bridge, requests := startBridge(t)
	for _, way := range []string{bridge.URL + "/secret", bridge.URL + "/secret#anotherpin"} {
		through := New(Config{Roots: x509.NewCertPool()}).Through(way)
		_, err := through.DialContext(t.Context(), "tcp", "mirror.example:80")
		if !errors.Is(err, errWayCertificate) || strings.Contains(err.Error(), "127.0.0.1") {
			t.Errorf("%s gave %v", way, err)
		}
		if _, err := (&http.Client{Transport: through.Web()}).Get(way); err == nil || requests.Load() > 0 {
			t.Errorf("%s has had %d requests", way, requests.Load())
		}
	}
}

func TestAWayDoesNotGoRoundTheProxy(t *testing.T) {
	bridge, requests := startBridge(t)
	asked := make(chan string, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.Host
		w.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	_, err := New(Config{Proxy: proxy.URL}).Through(bridge.URL+"/secret").DialContext(t.Context(), "tcp", "mirror.example:80")
	address := bridge.Listener.Addr().String()
	if !errors.As(err, new(*ProxyError)) || <-asked != address || requests.Load() > 0 || strings.Contains(err.Error(), address) {
		t.Errorf("a proxy that refuses gave %v, and the bridge had %d requests", err, requests.Load())
	}
}

func TestAWayWhoseCertificateHasExpiredIsNotTrusted(t *testing.T) {
	bridge, _ := startBridge(t)
	roots := x509.NewCertPool()
	roots.AddCert(bridge.Certificate())
	verify := New(Config{Roots: roots}).Through(bridge.URL + "/secret").way.tls().VerifyConnection
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{bridge.Certificate()}}
	synctest.Test(t, func(t *testing.T) {
		inDate := verify(state)
		time.Sleep(time.Until(bridge.Certificate().NotAfter) + time.Hour)
		if expired := verify(state); inDate != nil || expired == nil {
			t.Errorf("in date it gave %v, and expired %v", inDate, expired)
		}
	})
}
