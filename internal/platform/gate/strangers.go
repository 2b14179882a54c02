package gate

import (
	"net"
	"net/netip"
	"sync"

	"golang.org/x/time/rate"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/platform/subscriber"
)

const (
	// A source is a stranger until it has asked for a secret path, which a bridge does with its first request.
	strangerCallsASecond = 5
	strangerBurst        = 256
	// All strangers together get about a fifth of a core.
	allCallsASecond = 500
	allBurst        = 4096

	rememberedSources = 4096
)

// strangers rations the TLS handshakes of those who know no secret path. It keeps addresses in memory only.
type strangers struct {
	mu      sync.Mutex
	known   *recent.Map[netip.Addr, bool]
	callers *recent.Map[netip.Addr, *rate.Limiter]
	all     *rate.Limiter
}

func newStrangers() *strangers {
	return &strangers{
		known:   recent.New[netip.Addr, bool](rememberedSources),
		callers: recent.New[netip.Addr, *rate.Limiter](rememberedSources),
		all:     rate.NewLimiter(allCallsASecond, allBurst),
	}
}

func sourceOf(remote string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(remote) // callers without an address count as one
	return subscriber.Of(parsed.Addr())
}

func (s *strangers) recognise(remote string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.known.Put(sourceOf(remote), true)
}

func (s *strangers) admit(remote string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	source := sourceOf(remote)
	if s.known.Has(source) {
		return true
	}
	calls, seen := s.callers.Get(source)
	if !seen {
		calls = rate.NewLimiter(strangerCallsASecond, strangerBurst)
		s.callers.Put(source, calls)
	}
	return calls.Allow() && s.all.Allow()
}

// ration returns a listener that hangs up on a stranger who calls too often.
func (s *strangers) ration(listener net.Listener) net.Listener { return rationed{listener, s} }

type rationed struct {
	net.Listener
	strangers *strangers
}

func (r rationed) Accept() (net.Conn, error) {
	for {
		conn, err := r.Listener.Accept()
		if err != nil || r.strangers.admit(conn.RemoteAddr().String()) {
			return conn, err
		}
		conn.Close()
	}
}
