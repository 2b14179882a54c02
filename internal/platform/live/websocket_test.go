package live

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"testing"

	"github.com/pires/go-proxyproto"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// webFront ends HTTPS, and passes requests on to a server: in clear, or under TLS of its own.
func webFront(t *testing.T, server *puppet, onward *tls.Config, caller string) host.Route {
	target := &url.URL{Scheme: "http", Host: server.route.Addresses[0]}
	if onward != nil {
		target.Scheme = "https"
	}
	front := httptest.NewUnstartedServer(&httputil.ReverseProxy{Transport: &http.Transport{TLSClientConfig: onward}, Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		r.Out.Header.Set("X-Forwarded-For", "198.51.100.1, "+caller)
	}})
	front.EnableHTTP2 = true
	front.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	front.StartTLS()
	t.Cleanup(front.Close)
	return host.Route{Key: server.route.Key, Addresses: []string{front.Listener.Addr().String()}}
}

// tcpFront passes connections on to a server, each after a header.
func tcpFront(t *testing.T, server *puppet, header *proxyproto.Header) host.Route {
	listener := listen(t)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", server.route.Addresses[0])
			if err != nil {
				return
			}
			if header != nil {
				header.WriteTo(far)
			}
			go func() { io.Copy(far, near); far.Close() }()
			go func() { io.Copy(near, far); near.Close() }()
		}
	}()
	return host.Route{Key: server.route.Key, Addresses: []string{listener.Addr().String()}}
}

func TestALinkCrossesWhateverEndsHTTPS(t *testing.T) {
	for name, onward := range map[string]*tls.Config{
		"a reverse proxy":         nil,
		"an inspecting proxy":     {InsecureSkipVerify: true},
		"one that knows only 1.2": {InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12},
	} {
		t.Run(name, func(t *testing.T) {
			server, got := start(t, Config{Crowded: true}, trustingEcho), make(chan wire.Frame, 1)
			client := start(t, Config{}, func(_ host.Link, f wire.Frame) { got <- f })
			route := webFront(t, server, onward, "192.0.2.1")
			l := client.dial(t, route)
			if peer := next(t, server.opened).Peer(); peer != client.route.Key {
				t.Errorf("the server sees %v", peer)
			}
			large := bytes.Repeat([]byte("flood "), 100_000)
			client.Do(func() { l.Send(&wire.Roster{Data: large}) })
			if !bytes.Equal(next(t, got).(*wire.Roster).Data, large) {
				t.Error("the frame was changed")
			}
			client.Do(l.Close)
			next(t, server.closed)
			eventually(t, "the server holds nothing", func() bool { return server.Stats().Connections == 0 })

			_, tunnelled := carrier(t, route)
			tunnelled.Addresses = route.Addresses
			checkEcho(t, connect(t, tunnelled))

			route.Key = roster.Key{1}
			if _, err := Connect(t.Context(), nil, route); !errors.Is(err, ErrWrongKey) {
				t.Errorf("the key inside is not pinned: %v", err)
			}
		})
	}
}

func TestAWebServerIsNotTakenForARelay(t *testing.T) {
	portal := httptest.NewTLSServer(http.RedirectHandler("/sign-in", http.StatusFound))
	defer portal.Close()
	if _, err := Connect(t.Context(), nil, host.Route{Addresses: []string{portal.Listener.Addr().String()}}); !errors.Is(err, ErrWebServer) {
		t.Fatal(err)
	}
}

func TestOnlyAListedFrontMayNameItsCaller(t *testing.T) {
	loopback := netip.MustParseAddr("127.0.0.1")
	header := func(version byte) *proxyproto.Header {
		return proxyproto.HeaderProxyFromAddrs(version, &net.TCPAddr{IP: elsewhere.AsSlice(), Port: 1}, &net.TCPAddr{IP: flooder.AsSlice(), Port: 443})
	}
	for _, fronts := range [][]netip.Prefix{nil, {netip.PrefixFrom(loopback, 32)}} {
		server, named := start(t, Config{Fronts: fronts}, echo), loopback
		if fronts != nil {
			named = elsewhere
		}
		for name, c := range map[string]struct {
			route host.Route
			want  source
		}{
			"PROXY 1":                    {tcpFront(t, server, header(1)), named},
			"PROXY 2":                    {tcpFront(t, server, header(2)), named},
			"X-Forwarded-For":            {webFront(t, server, nil, elsewhere.String()), named},
			"X-Forwarded-For inside TLS": {webFront(t, server, &tls.Config{InsecureSkipVerify: true}, elsewhere.String()), loopback},
		} {
			checkEcho(t, connect(t, c.route))
			if got := next(t, server.opened).(*link).socket.source; got != c.want {
				t.Errorf("%s, with the fronts %v: the source is %v", name, fronts, got)
			}
		}
	}
}

// Behind a front that hides addresses, a flood fills the one line that all callers share.
func TestADeviceThatWasServedGetsPastAFloodFromItsOwnAddress(t *testing.T) {
	for _, way := range []string{"by name", "by WebSocket"} {
		server, device := start(t, Config{}, echo), start(t, Config{}, echo)
		route := tcpFront(t, server, nil)
		if way == "by WebSocket" {
			route = webFront(t, server, nil, "")
		}
		for round := range 3 {
			l := device.dial(t, route)
			accepted := next(t, server.opened)
			server.Do(func() { accepted.Allow(host.Device) })
			device.Do(l.Close)
			if round == 0 {
				server.door.queue.join(netip.MustParseAddr("127.0.0.1")).waiting.Add(1 << 20)
			}
		}
		if _, err := Connect(t.Context(), nil, route); err == nil {
			t.Errorf("%s: the line was not full", way)
		}
	}
}

func TestATicketIsInOneHello(t *testing.T) {
	taps := make(chan *wiretap, 3)
	server := start(t, Config{}, echo)
	device := start(t, Config{Dial: tapped(server.route.Addresses[0], taps)}, echo)
	ticket := device.dial(t, server.route).(*link).ticket()
	next(t, taps)
	for _, want := range []bool{true, false} {
		device.Do(func() { device.Dial(host.Route{Key: roster.Key{1}, Addresses: server.route.Addresses}) })
		next(t, device.closed)
		if writes, _ := next(t, taps).seen(); bytes.HasPrefix(offeredName(writes[0]), ticket) != want || bytes.Contains(writes[0], ticket) != want {
			t.Errorf("the ticket is at %d, and should be there: %v", bytes.Index(writes[0], ticket), want)
		}
	}
}
