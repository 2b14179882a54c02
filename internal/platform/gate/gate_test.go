package gate

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// A rig is a gate on pipes, in virtual time. Every address that it dials echoes, unless it is dead.
type rig struct {
	*Gate
	t         *testing.T
	secret    Secret
	authority *rostertest.Authority
	roster    atomic.Pointer[roster.Bundle]
	calls     chan net.Conn
	closed    chan struct{}
	relay     string

	mu      sync.Mutex
	dialled []string
	dead    string
}

func newRig(t *testing.T, change func(*Config)) *rig {
	r := &rig{t: t, secret: NewSecret(), authority: rostertest.New(rand.Reader, "tideline"), calls: make(chan net.Conn), closed: make(chan struct{})}
	cells, _ := rostertest.Cells(rand.Reader, 1)
	r.roster.Store(r.authority.Sign(roster.Roster{Cells: cells, Mirrors: []string{"https://mirror.example/roster", "http://plain.example:8080/"}}))
	r.relay = cells[0].Relays[0].Addresses[0]
	config := Config{Secret: r.secret, Roster: r.roster.Load, Dial: r.dial, MaxLinks: 100,
		Mirror: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(r.roster.Load().Bytes()) })}
	if change != nil {
		change(&config)
	}
	r.Gate = New(config)
	var serving sync.WaitGroup
	serving.Go(func() { r.Serve(t.Context(), r) })
	t.Cleanup(serving.Wait)
	return r
}

func (r *rig) Addr() net.Addr { return new(net.TCPAddr) }
func (r *rig) Close() error   { close(r.closed); return nil }

func (r *rig) Accept() (net.Conn, error) {
	select {
	case conn := <-r.calls:
		return conn, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *rig) dial(_ context.Context, _, address string) (net.Conn, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dialled = append(r.dialled, address)
	if address == r.dead {
		return nil, errors.New("refused")
	}
	near, far := net.Pipe()
	go io.Copy(far, far)
	return toServer{near}, nil
}

var serverAddress = netip.MustParseAddrPort("192.0.2.1:443")

type toServer struct{ net.Conn }

func (toServer) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(serverAddress) }

func (r *rig) call(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	r.calls <- far
	return near, nil
}

func (r *rig) open(name, target string) (net.Conn, error) {
	conn, _ := r.call(r.t.Context(), "", "")
	entrance := &url.URL{Scheme: "https", Host: "gate", Path: r.secret.Path(r.secret.EntranceOf(name))}
	return Open(r.t.Context(), tls.Client(conn, PinnedTLS(r.secret.Pin())), entrance, target)
}

func (r *rig) link(name, target string) net.Conn {
	r.t.Helper()
	conn, err := r.open(name, target)
	if err != nil || !echoes(conn) {
		r.t.Fatalf("no link from %s to %s: %v", name, target, err)
	}
	return conn
}

func echoes(conn net.Conn) bool {
	back := make([]byte, 5)
	conn.Write([]byte("hello"))
	io.ReadFull(conn, back)
	return string(back) == "hello"
}

func TestAGateConnectsOnlyToTheRostersAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil)
		listed := []string{r.relay, "mirror.example:443", "plain.example:8080"}
		for _, target := range listed {
			r.link("a", target)
		}
		for _, target := range []string{"", "mirror.example:22", "mirror.example", "plain.example:80", "other.example:443", r.relay + "0"} {
			if _, err := r.open("a", target); !errors.Is(err, host.ErrUnlisted) {
				t.Errorf("%q: %v", target, err)
			}
		}
		if !slices.Equal(r.dialled, listed) {
			t.Errorf("it dialled %q", r.dialled)
		}
		r.dead = r.relay
		if _, err := r.open("a", r.relay); !errors.Is(err, errUnreachable) {
			t.Errorf("a dead relay: %v", err)
		}
		if n := r.Links()[r.secret.EntranceOf("a")]; n != len(listed) {
			t.Errorf("it counts %d links", n)
		}
	})
}

func TestAGateDropsABurnedRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil)
		next := r.roster.Load().Roster.Clone()
		burned, kept := r.link("a", r.relay), r.link("a", next.Cells[0].Relays[1].Addresses[0])
		seat := &next.Cells[0].Relays[0]
		removed := roster.Removed{Relay: *seat, Cell: next.Cells[0].Name, Version: next.Version + 1, At: next.Issued}
		spares, _ := rostertest.Cells(rand.Reader, 1)
		*seat = roster.Relay{Name: "spare", Key: spares[0].Relays[0].Key, Addresses: []string{"spare.example:443"}}
		r.roster.Store(r.authority.Sign(roster.Roster{Cells: next.Cells, Removed: []roster.Removed{removed}}))
		if _, err := r.open("a", r.relay); !errors.Is(err, host.ErrUnlisted) {
			t.Errorf("a new link to it: %v", err)
		}
		r.link("a", "spare.example:443")
		time.Sleep(2 * sweepTime)
		if echoes(burned) || !echoes(kept) {
			t.Error("it must close the burned relay's link, and no other")
		}
	})
}

func TestOnlyASecretPathOpensAGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil)
		get := func(pin, path string) (int, error) {
			transport := &http.Transport{DialContext: r.call, TLSClientConfig: PinnedTLS(pin), DisableKeepAlives: true}
			response, err := (&http.Client{Transport: transport}).Get("https://gate" + path)
			if err != nil {
				return 0, err
			}
			defer response.Body.Close()
			io.ReadAll(response.Body)
			return response.StatusCode, nil
		}
		a, b := r.secret.EntranceOf("a"), r.secret.EntranceOf("b")
		right := r.secret.Path(a)
		for _, path := range []string{"/", right[:len(right)-1], right + "/", "/" + string(b) + right[1+len(a):], NewSecret().Path(a), "/" + r.secret.String()} {
			if status, err := get(r.secret.Pin(), path); status != http.StatusNotFound {
				t.Errorf("%s: %d, %v", path, status, err)
			}
		}
		if status, err := get(r.secret.Pin(), right); status != http.StatusOK {
			t.Errorf("the right path: %d, %v", status, err)
		}
		if _, err := get(NewSecret().Pin(), right); !errors.Is(err, ErrOtherKey) {
			t.Errorf("another pin: %v", err)
		}
		time.Sleep(time.Minute) // TLS's farewells wait on pipes
	})
}

func TestAFloodAtOneEntranceLeavesTheOthersTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, func(c *Config) { c.MaxLinks = 30 })
		early := r.link("flooded", r.relay)
		for _, name := range []string{"flooded", "b", "c"} {
			for range 50 {
				conn, err := r.open(name, r.relay)
				if err == nil {
					echoes(conn)
				} else if !errors.Is(err, host.ErrGateBusy) {
					t.Fatal(err)
				}
			}
		}
		for _, name := range []string{"flooded", "b", "c"} {
			if n := r.Links()[r.secret.EntranceOf(name)]; n != 10 {
				t.Errorf("%s has %d links", name, n)
			}
		}
		if !echoes(early) {
			t.Error("a link from before the flood was closed")
		}
	})
}

func TestAGateClosesIdleLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil)
		idle, busy := r.link("a", r.relay), r.link("a", r.relay)
		for range 20 {
			time.Sleep(time.Minute)
			if !echoes(busy) {
				t.Fatal("a link in use was closed")
			}
		}
		if echoes(idle) {
			t.Error("an idle link is still open")
		}
	})
}

func TestAGateLeavesAMirrorWhoseNameHasMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leadsTo atomic.Value
		leadsTo.Store(serverAddress.Addr())
		r := newRig(t, func(c *Config) {
			c.Lookup = func(context.Context, string, string) ([]netip.Addr, error) {
				return []netip.Addr{leadsTo.Load().(netip.Addr)}, nil
			}
		})
		mirror, relay := r.link("a", "mirror.example:443"), r.link("a", r.relay)
		time.Sleep(25 * time.Second)
		if !echoes(mirror) {
			t.Fatal("a mirror's link was closed between two polls")
		}
		leadsTo.Store(serverAddress.Addr().Next())
		time.Sleep(25 * time.Second)
		if echoes(mirror) || !echoes(relay) {
			t.Error("it must close the old mirror's link, and no other")
		}
	})
}

func TestStrangersCannotKeepABridgeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, admitted := newStrangers(), 0
		s.recognise("192.0.2.1:5")
		for range 10_000 {
			if s.admit("198.51.100.1:5") {
				admitted++
			}
			if !s.admit("192.0.2.1:6") {
				t.Fatal("a bridge was turned away")
			}
		}
		if admitted != strangerBurst || !s.admit("192.0.2.2:5") {
			t.Errorf("one stranger got %d handshakes, or kept a new bridge out", admitted)
		}
	})
}

func TestAShutEntranceLosesItsLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shut atomic.Value
		r := newRig(t, func(c *Config) { c.Shut = func(e Entrance) bool { return shut.Load() == e } })
		seized, other := r.link("a", r.relay), r.link("b", r.relay)
		shut.Store(r.secret.EntranceOf("a"))
		time.Sleep(sweepTime + time.Second)
		if _, err := r.open("a", r.relay); err == nil || echoes(seized) || !echoes(other) {
			t.Errorf("the wrong links are open, and a new one gets %v", err)
		}
	})
}
