// Package gate connects callers to the addresses in a roster, and to no others. It runs behind bridges,
// and in a device that lends its uplink. It holds no authority: what it carries is TLS between a device
// and a relay, which it can only delay or drop.
//
// Each bridge or borrower has an entrance with a secret path. A request for any other path is not found.
// A WebSocket handshake that names a target opens a link (see Open). The bytes then flow as they are, since
// web servers pass them on unread, or in frames for a browser. Any other request at that path goes to a mirror of the roster.
package gate

import (
	"context"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/platform/publicweb"
	"tideline.example/driftwood/roster"
)

const (
	dialTime = 15 * time.Second
	// Devices speak twice a minute to relays, and once a minute to mirrors.
	inUseTime = 90 * time.Second
	idleTime  = 5 * time.Minute
)

// Config says what a gate connects to, and how much it carries.
type Config struct {
	Secret Secret
	// Roster returns the newest roster, or nil while that is not known.
	Roster func() *roster.Bundle
	// Dial opens a connection to an address of the roster.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Lookup returns the addresses at which Dial would find a host. It is nil if Dial goes through a proxy.
	Lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// Mirror answers the requests at an entrance that ask for no link.
	Mirror http.Handler
	// MaxLinks bounds the links of all entrances together. Half as many connections again may be in their handshakes.
	MaxLinks int

	// Owner, if set, answers at the path that is the secret itself.
	Owner http.Handler
	// Shut, if set, names the entrances that are treated like any wrong path.
	Shut func(Entrance) bool
	// Toll, if set, decides how much each entrance may use.
	Toll Toll
}

// A Toll rations a gate's uplink.
type Toll interface {
	// Admit reports whether an entrance may dial. If so, release is called when that link ends.
	Admit(Entrance) (release func(), admitted bool)
	// Meter returns conn, with what passes over it charged to the entrance.
	Meter(e Entrance, conn net.Conn) net.Conn
}

// A Gate is safe for concurrent use.
type Gate struct {
	config    Config
	targets   atomic.Pointer[targets]
	links     links
	strangers *strangers
}

// New returns a gate that is not yet serving.
func New(config Config) *Gate {
	return &Gate{config: config, links: links{most: config.MaxLinks, entrances: make(map[Entrance]*entrance)}, strangers: newStrangers()}
}

// Serve answers callers over TLS until ctx ends, and then closes their links.
func (g *Gate) Serve(ctx context.Context, listener net.Listener) error {
	secure, err := g.config.Secret.serverTLS()
	if err != nil {
		listener.Close()
		return err
	}
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sweeping.Go(func() { g.sweep(ctx) })
	return publicweb.Serve(ctx, g.strangers.ration(listener), secure, max(g.config.MaxLinks/2, 16), http.HandlerFunc(g.answer))
}

func (g *Gate) answer(w http.ResponseWriter, r *http.Request) {
	e, atEntrance := g.config.Secret.entranceAt(r.URL.Path)
	byOwner := g.config.Owner != nil && hmac.Equal([]byte(r.URL.Path), []byte("/"+g.config.Secret.String()))
	if (!atEntrance || g.isShut(e)) && !byOwner {
		w.Header().Set("Connection", "close")
		http.NotFound(w, r)
		return
	}
	g.strangers.recognise(r.RemoteAddr)
	switch {
	case byOwner:
		g.config.Owner.ServeHTTP(w, r)
	case !strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		g.config.Mirror.ServeHTTP(w, r)
	case r.URL.Query().Has(targetParameter):
		g.connectFramed(w, r, e)
	default:
		g.connect(w, r, e)
	}
}

func (g *Gate) isShut(e Entrance) bool { return g.config.Shut != nil && g.config.Shut(e) }

// connect dials before it answers, so that the caller can tell a dead relay from a dead bridge.
func (g *Gate) connect(w http.ResponseWriter, r *http.Request, e Entrance) {
	l, far, status := g.reach(r.Context(), e, r.Header.Get(targetHeader))
	if l == nil {
		w.WriteHeader(status)
		return
	}
	near, err := upgrade(w, r)
	if err != nil {
		far.Close()
		l.end()
		return
	}
	l.carry(near, far)
}

// reach dials a target for an entrance. The link is nil if the status is a refusal.
func (g *Gate) reach(ctx context.Context, e Entrance, target string) (_ *link, far net.Conn, status int) {
	if target = strings.ToLower(target); g.listed()[target] == unlisted {
		return nil, nil, statusUnlisted
	}
	l := g.admit(e, target)
	if l == nil {
		return nil, nil, statusBusy
	}
	dialling, cancel := context.WithTimeout(l.ctx, dialTime)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	far, err := g.config.Dial(dialling, "tcp", target)
	if err != nil {
		l.end()
		return nil, nil, statusUnreachable
	}
	if g.config.Toll != nil {
		far = g.config.Toll.Meter(e, far)
	}
	return l, far, http.StatusSwitchingProtocols
}

// admit returns nil if the gate has no room for the link, or its toll refuses it.
func (g *Gate) admit(e Entrance, target string) *link {
	if g.config.Toll == nil {
		return g.links.add(e, target)
	}
	release, admitted := g.config.Toll.Admit(e)
	if !admitted {
		return nil
	}
	l := g.links.add(e, target)
	if l == nil {
		release()
	} else {
		context.AfterFunc(l.ctx, release)
	}
	return l
}

// upgrade takes the connection from the web server, and ends the WebSocket handshake as RFC 6455 has it.
// If the answer came first, the web server could still read the first byte that a quick caller sends.
func upgrade(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	accept := sha1.Sum([]byte(r.Header.Get("Sec-WebSocket-Key") + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	conn.SetWriteDeadline(time.Now().Add(dialTime))
	_, err = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: %s\r\n\r\n",
		base64.StdEncoding.EncodeToString(accept[:]))
	if err != nil {
		hangUp(conn)
		return nil, err
	}
	conn.SetWriteDeadline(time.Time{})
	return conn, nil
}
