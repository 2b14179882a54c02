// Package webcert gets and renews, by ACME, the certificates that let a browser connect to a relay.
//
// A certificate gives no authority: the link inside the browser's WebSocket is pinned by the roster.
// But public logs list every one, so a Keeper calls nobody until it is told that its relay has a seat.
package webcert

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mholt/acmez/v3"
)

// A Wish is what the roster says of a relay.
type Wish struct {
	Authority string   // the URL of an ACME directory; empty if the roster names none
	Addresses []string // HOST:PORT
	Seated    bool     // if not, it only shows what it has
}

// hosts returns the wish's names and IP addresses, as certificates spell them.
func (w Wish) hosts() (hosts []string) {
	for _, address := range w.Addresses {
		host, _, _ := net.SplitHostPort(address)
		host = strings.TrimSuffix(strings.ToLower(host), ".")
		if ip, err := netip.ParseAddr(host); err == nil {
			host = ip.Unmap().String()
		}
		if w.Authority != "" && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// A Keeper has one certificate for each of a relay's hosts, so that a host which the authority refuses costs no other.
type Keeper struct {
	folder folder
	listen net.Addr // the relay's
	log    *slog.Logger
	wished chan struct{}

	mu     sync.Mutex
	wish   Wish
	cancel func()                      // ends the work on the last wish
	shown  map[string]*tls.Certificate // by host
	proof  *tls.Certificate            // for the challenge that is under way
}

// New returns a keeper that stores its files in dir, which it makes only when it has any.
func New(dir string, listen net.Addr, log *slog.Logger) *Keeper {
	return &Keeper{folder: folder(dir), listen: listen, log: log, wished: make(chan struct{}, 1), cancel: func() {}, shown: make(map[string]*tls.Certificate)}
}

// Want tells the keeper what the roster says now. It never waits.
func (k *Keeper) Want(w Wish) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if w.Authority == k.wish.Authority && w.Seated == k.wish.Seated && slices.Equal(w.hosts(), k.wish.hosts()) {
		return
	}
	k.wish = w
	k.cancel()
	select {
	case k.wished <- struct{}{}:
	default:
	}
}

// Certificate is a live.WebCertificate.
func (k *Keeper) Certificate(hello *tls.ClientHelloInfo) *tls.Certificate {
	k.mu.Lock()
	defer k.mu.Unlock()
	if slices.Contains(hello.SupportedProtos, acmez.ACMETLS1Protocol) {
		return k.proof
	}
	if hello.ServerName != "" {
		return k.shown[strings.ToLower(hello.ServerName)]
	}
	// A browser does not say which IP address it has called. Behind a NAT only the address's family is known.
	local, _ := netip.ParseAddrPort(hello.Conn.LocalAddr().String())
	called := local.Addr().Unmap()
	if exact := k.shown[called.String()]; exact != nil {
		return exact
	}
	var other *tls.Certificate
	for _, host := range k.wish.hosts() {
		switch ip, err := netip.ParseAddr(host); {
		case err != nil || k.shown[host] == nil:
		case ip.Is4() == called.Is4():
			return k.shown[host]
		case other == nil:
			other = k.shown[host]
		}
	}
	return other
}

// Run returns when the context ends. Nothing else in the relay waits for it.
func (k *Keeper) Run(ctx context.Context) {
	for {
		select {
		case <-k.wished:
		case <-ctx.Done():
			return
		}
		work, cancel := context.WithCancel(ctx)
		k.mu.Lock()
		wish := k.wish
		k.cancel = cancel
		maps.DeleteFunc(k.shown, func(host string, _ *tls.Certificate) bool { return !slices.Contains(wish.hosts(), host) })
		k.mu.Unlock()
		k.keep(work, wish)
		cancel()
	}
}

func (k *Keeper) show(host string, certificate *tls.Certificate) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.shown[host] = certificate
}

// A chore is the next order for one host.
type chore struct {
	host  string
	due   time.Time
	pause time.Duration // after the last failure
	order *order        // whose certificate has yet to be fetched, or nil
}

// keep makes one order at a time, until the context ends.
func (k *Keeper) keep(ctx context.Context, w Wish) {
	var chores []*chore
	for _, host := range w.hosts() {
		c := &chore{host: host, order: k.folder.order(w.Authority, host)}
		stored, err := k.folder.certificate(w.Authority, host)
		if err == nil {
			c.due = time.Now().Add(min(time.Until(stored.Leaf.NotBefore), 0) + halfLife(stored)) // the clock may be behind
		}
		if err != nil || time.Now().After(stored.Leaf.NotAfter) {
			stored = k.folder.anyCertificate(host) // an earlier authority's serves until this one has given its own
		}
		if stored != nil {
			k.show(host, stored)
		}
		chores = append(chores, c)
	}
	for w.Seated && len(chores) > 0 {
		c := slices.MinFunc(chores, func(a, b *chore) int { return a.due.Compare(b.due) })
		select {
		case <-time.After(min(c.timeLeft(), time.Minute)):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return
		}
		if c.timeLeft() <= 0 {
			k.renew(ctx, w.Authority, c)
		}
	}
}

// timeLeft also goes by the date, since the other clock stands still while a virtual machine is suspended.
func (c *chore) timeLeft() time.Duration { return min(time.Until(c.due), time.Until(c.due.Round(0))) }

func halfLife(c *tls.Certificate) time.Duration { return c.Leaf.NotAfter.Sub(c.Leaf.NotBefore) / 2 }

func (k *Keeper) renew(ctx context.Context, authority string, c *chore) {
	a := &attempt{keeper: k, authority: authority, host: c.host, order: c.order}
	certificate, file, err := a.run(ctx)
	if ctx.Err() != nil && err != nil {
		return
	}
	if err != nil {
		c.order, c.pause = a.order, nextPause(c.pause, a.asked, err)
		c.due = time.Now().Add(c.pause)
		k.log.Warn("cannot get a certificate, which only web devices need", "host", c.host, "again_in", c.pause, "error", err)
		return
	}
	// The time is measured, so that a wrong clock cannot make the relay order without end.
	age := max(time.Since(a.order.Placed), 0)
	c.order, c.pause, c.due = nil, 0, time.Now().Add(max(halfLife(certificate)-age, halfLife(certificate)/4, time.Second))
	if err := k.folder.keepCertificate(authority, c.host, file); err != nil {
		k.log.Warn("cannot store the certificate, so the next start asks for it again", "host", c.host, "error", err)
	}
	k.show(c.host, certificate)
	k.log.Info("browsers can connect", "host", c.host, "until", certificate.Leaf.NotAfter)
}
