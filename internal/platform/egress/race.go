package egress

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/roster"
)

const (
	// A satellite link may queue packets for 30 s each way.
	connectTimeout = 65 * time.Second
	// A try that hangs gets another beside it this often. The system repeats its SYN ever more rarely, and a peer
	// that has taken our hello and was then restarted never says so.
	connectAgain = 30 * time.Second

	// A handshake may wait for its turn here, and then in the peer's queue.
	handshakeOverdue = 12 * time.Second

	leastHeadStart = 300 * time.Millisecond // of each address over the next
	mostHeadStart  = 15 * time.Second
	maxLookedUp    = 8 // addresses of one name
)

// A target is one way to try an address. With no IP and no proxy, its name must be looked up.
type target struct {
	address string // as the caller gave it
	ip      netip.AddrPort
	proxy   *url.URL
	err     error         // why it can't be tried
	limit   time.Duration // see ConnectWithin
	above   uint16        // see ConnectAbove

	translate  bool // it stands for its IP's addresses at the network's translators
	remembered bool // its name no longer leads there

	// For a try beside one that hangs: the end of that one's wait, and whether it was for the handshake.
	beside context.Context
	hung   bool
}

func (t target) at(ips []netip.AddrPort) (all []target) {
	for _, ip := range ips {
		all = append(all, target{address: t.address, ip: ip, limit: t.limit, above: t.above, remembered: t.remembered})
	}
	return all
}

func (d *Dialer) targets(addresses []string) (all []target) {
	for _, address := range addresses {
		proxy, err := d.proxies.choose("https", address)
		if proxy != nil || err != nil {
			all = append(all, target{address: address, proxy: proxy, err: err})
		} else {
			all = append(all, d.directTargets(address)...)
		}
	}
	return all
}

// directTargets puts a name's last good IP before its look-up, so the name server is asked only
// if that fails or is slow.
func (d *Dialer) directTargets(address string) []target {
	if d.config.Dial != nil {
		return []target{{address: address}}
	}
	if ip, err := netip.ParseAddrPort(address); err == nil {
		return []target{{address: address, ip: ip}}
	}
	if ip := d.book.entry(address).IP; ip.IsValid() {
		return []target{{address: address, ip: ip}, {address: address}}
	}
	return []target{{address: address}}
}

// An outcome is the end of a try or a look-up.
type outcome[T any] struct {
	target target
	value  T
	won    bool
	found  []target
	err    error
}

// A contest tries targets in order, each once the one before has failed or had its head start.
type contest[T io.Closer] struct {
	dialer   *Dialer
	greet    Greeting[T]
	outcomes chan outcome[T]
	stalled  chan target // that are to be tried again, beside their last try
	over     chan struct{}

	// A thin link has room for one handshake. So a try holds this while its handshake is not late.
	turn     chan struct{}
	freeTurn chan struct{} // tells the contest that the turn was given back
}

func race[T io.Closer](ctx context.Context, d *Dialer, waiting []target, greet Greeting[T]) (outcome[T], error) {
	if len(waiting) == 0 {
		return outcome[T]{}, errors.New("there is no address to dial")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &contest[T]{
		dialer: d, greet: greet, outcomes: make(chan outcome[T]), stalled: make(chan target), over: make(chan struct{}),
		turn: make(chan struct{}, 1), freeTurn: make(chan struct{}, 1),
	}
	defer close(c.over)
	var (
		tried     []target
		errs      []error
		running   int
		headStart <-chan time.Time // nil once it has passed
	)
	for {
		if ctx.Err() != nil { // the relay may have been burned, and must not be called again (P3)
			waiting = nil
		}
		if len(waiting) > 0 && headStart == nil && len(c.turn) == 0 {
			go c.run(ctx, waiting[0])
			if t := waiting[0]; !t.translate && d.mayHaveDeadRoute(t.ip) {
				t.translate = true
				waiting = append(waiting, t)
			}
			tried, waiting = append(tried, waiting[0]), waiting[1:]
			running++
			headStart = time.After(d.headStart())
		}
		if running == 0 && len(waiting) == 0 {
			return outcome[T]{}, cmp.Or(errors.Join(errs...), ctx.Err())
		}
		select {
		case o := <-c.outcomes:
			if o.won {
				return o, nil
			}
			running, headStart, errs = running-1, nil, append(errs, o.err)
			waiting = append(slices.DeleteFunc(o.found, func(t target) bool { return slices.Contains(tried, t) }), waiting...)
		case t := <-c.stalled:
			waiting = append(waiting, t)
		case <-headStart:
			headStart = nil
		case <-c.freeTurn:
		}
	}
}

func (d *Dialer) headStart() time.Duration {
	return min(leastHeadStart+2*time.Duration(d.connectTime.Load()), mostHeadStart)
}

func (c *contest[T]) run(ctx context.Context, t target) {
	o := outcome[T]{target: t}
	switch {
	case t.err != nil:
		o.err = t.err
	case t.proxy == nil && !t.ip.IsValid() && c.dialer.config.Dial == nil:
		o.found, o.err = c.dialer.resolve(ctx, t.address)
		for i := range o.found {
			o.found[i].limit, o.found[i].above = t.limit, t.above
		}
	case t.translate:
		o.found = t.at(c.dialer.translatedBesideRoute(ctx, t.ip))
	default:
		o.value, o.err = c.try(ctx, t)
		o.won = o.err == nil
		if !o.won && ctx.Err() == nil {
			o.found = t.at(c.dialer.translated(ctx, t.ip))
		}
	}
	select {
	case c.outcomes <- o:
	case <-c.over:
		if o.won {
			o.value.Close()
		}
	}
}

func (c *contest[T]) try(ctx context.Context, t target) (none T, _ error) {
	if t.hung {
		ctx = t.beside
	}
	began := time.Now()
	conn, err := c.connect(ctx, t)
	if err != nil {
		return none, err
	}
	took := time.Since(began)
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		conn.Close()
		return none, ctx.Err()
	}
	giveBack := sync.OnceFunc(func() {
		<-c.turn
		select {
		case c.freeTurn <- struct{}{}:
		default:
		}
	})
	late := time.AfterFunc(min(leastHeadStart+6*took, 2*mostHeadStart), giveBack)
	defer late.Stop()
	// The handshake's own packets may be too large for the path, and it would take a minute to fail.
	if size := c.dialer.segmentSize(t); t.ip.IsValid() && t.beside == nil && (size == 0 || size > smallestSegment) {
		narrower := time.AfterFunc(handshakeOverdue+10*took, func() {
			c.dialer.Stalled(t.address)
			c.tryAgain(t)
		})
		defer narrower.Stop()
	} else if t.ip.IsValid() && size == smallestSegment {
		defer time.AfterFunc(hungHandshake+10*took, func() { c.dialer.hungAtSmallest(t.address) }).Stop()
	}
	if !t.hung {
		defer c.repeat(ctx, t, connectAgain+10*took, true)()
	}
	value, err := c.greet(ctx, conn, t.address)
	if err != nil {
		giveBack()
		return none, fmt.Errorf("%s: %w", t.address, err)
	}
	return value, nil
}

func (c *contest[T]) tryAgain(t target) {
	select {
	case c.stalled <- t:
	case <-c.over:
	}
}

// repeat starts another try of a target in each period, until stop is called. Those that have come no further than
// the first then end with it.
func (c *contest[T]) repeat(ctx context.Context, t target, period time.Duration, hung bool) (stop func()) {
	t.beside, stop = context.WithCancel(ctx)
	t.hung = hung
	go func() {
		for {
			select {
			case <-time.After(period):
				c.tryAgain(t)
			case <-t.beside.Done():
				return
			}
		}
	}()
	return stop
}

func (c *contest[T]) connect(ctx context.Context, t target) (net.Conn, error) {
	if HasSockets && t.proxy != nil {
		return c.dialer.through(ctx, t.proxy, t.address) // which is a race of its own
	}
	if t.beside == nil {
		defer c.repeat(ctx, t, connectAgain, false)()
	} else {
		ctx = t.beside
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	began := time.Now()
	conn, err := c.dialer.open(ctx, t)
	if err == nil {
		noteTime(&c.dialer.connectTime, time.Since(began))
	}
	return conn, err
}

// noteTime rises slowly and falls at once. One lost SYN, or an outage, says little about the link.
func noteTime(usual *atomic.Int64, took time.Duration) {
	usual.Store(min(int64(took), 2*usual.Load()+int64(2*time.Second)))
}

func (d *Dialer) open(ctx context.Context, t target) (net.Conn, error) {
	if t.above != 0 {
		host, service, _ := net.SplitHostPort(t.address)
		outer, _ := strconv.ParseUint(service, 10, 16)
		port := roster.InnerPort(uint16(outer), t.above)
		if port == 0 {
			return nil, fmt.Errorf("%s: no port is %d higher", t.address, t.above)
		}
		t.address, t.ip = net.JoinHostPort(host, strconv.Itoa(int(port))), netip.AddrPortFrom(t.ip.Addr(), port)
	}
	if d.config.Dial != nil {
		conn, err := d.appDials.dial(ctx, d.config.Dial, t)
		if err == nil {
			d.routes.noteOpened(conn)
		}
		return conn, err
	}
	d.routes.note(t.ip)
	if t.limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, t.limit)
		defer cancel()
	}
	// The protocols have their own keep-alives, and TCP's would wake a phone's radio.
	return d.sockets(net.Dialer{KeepAlive: -1, Control: limitSegments(d.segmentSize(t))})(ctx, "tcp", t.ip.String())
}

func (d *Dialer) resolve(ctx context.Context, address string) ([]target, error) {
	return d.resolveIn(ctx, "ip", address)
}

func (d *Dialer) resolveIn(ctx context.Context, network, address string) ([]target, error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("%s: the port must be a number up to 65535", address)
	}
	ips, err := d.lookup(ctx, network, host)
	var found []target
	for _, ip := range alternateFamilies(ips) {
		found = append(found, target{address: address, ip: netip.AddrPortFrom(ip.Unmap(), uint16(port))})
	}
	return found[:min(len(found), maxLookedUp)], err
}

// alternateFamilies keeps a broken IPv6, or IPv4, from delaying the other for long.
func alternateFamilies(ips []netip.Addr) (mixed []netip.Addr) {
	var families [2][]netip.Addr
	for _, ip := range ips {
		if ip.Unmap().Is4() == ips[0].Unmap().Is4() {
			families[0] = append(families[0], ip)
		} else {
			families[1] = append(families[1], ip)
		}
	}
	for i := range ips {
		for _, family := range families {
			if i < len(family) {
				mixed = append(mixed, family[i])
			}
		}
	}
	return mixed
}
