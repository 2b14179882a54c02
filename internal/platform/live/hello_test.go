package live

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A wiretap is a connection as someone who watches the link sees it.
type wiretap struct {
	net.Conn
	mu     sync.Mutex
	writes [][]byte
	read   []byte
}

func (w *wiretap) Write(p []byte) (int, error) {
	w.mu.Lock()
	w.writes = append(w.writes, bytes.Clone(p))
	w.mu.Unlock()
	return w.Conn.Write(p)
}

func (w *wiretap) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.read = append(w.read, p[:n]...)
	return n, err
}

func (w *wiretap) seen() (writes [][]byte, read []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.writes, w.read
}

// tapped sends every dial to one address.
func tapped(address string, taps chan<- *wiretap) DialFunc {
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		tap := &wiretap{Conn: conn}
		taps <- tap
		return tap, err
	}
}

// A greeter is a machine that speaks first, as a device does.
type greeter struct{ host.Machine }

func (g greeter) Opened(l host.Link) {
	l.Send(&wire.Ping{})
	g.Machine.Opened(l)
}

func parseHello(record []byte) (hello tls.ClientHelloInfo) {
	near, far := net.Pipe()
	go func() { near.Write(record); near.Close() }()
	tls.Server(far, &tls.Config{GetConfigForClient: func(got *tls.ClientHelloInfo) (*tls.Config, error) {
		hello = tls.ClientHelloInfo{
			ServerName: got.ServerName, CipherSuites: got.CipherSuites, SupportedCurves: got.SupportedCurves, SupportedPoints: got.SupportedPoints,
			SignatureSchemes: got.SignatureSchemes, SupportedProtos: got.SupportedProtos, SupportedVersions: got.SupportedVersions, Extensions: got.Extensions,
		}
		return nil, io.EOF
	}}).Handshake()
	return hello
}

func TestALinkBeginsAsHTTPSDoesAndStaysSmall(t *testing.T) {
	got, taps := make(chan wire.Frame, 1), make(chan *wiretap, 2)
	server := start(t, Config{}, func(_ host.Link, f wire.Frame) { got <- f })
	dial := tapped(server.route.Addresses[0], taps)
	client := start(t, Config{Dial: dial, Layer: func(h host.Host, build func(host.Host) host.Machine) host.Machine { return greeter{build(h)} }}, echo)
	client.dial(t, host.Route{Key: server.route.Key, Addresses: []string{"relay1.example.org:443"}})
	next(t, got)
	writes, read := next(t, taps).seen()
	if len(writes) != 2 {
		t.Errorf("the hello, the handshake's end and the first frame took %d writes", len(writes))
	}
	written := slices.Concat(writes...)
	t.Logf("%d bytes up, %d down", len(written), len(read))
	if len(written)+len(read) > 1400 {
		t.Error("the handshake has grown")
	}
	for _, secret := range [][]byte{[]byte("driftwood"), server.route.Key[:], client.route.Key[:]} {
		if bytes.Contains(bytes.ToLower(slices.Concat(written, read)), bytes.ToLower(secret)) {
			t.Errorf("%q is in clear", secret)
		}
	}

	web := &http.Transport{DialContext: dial, TLSClientConfig: &tls.Config{NextProtos: []string{"http/1.1"}, CurvePreferences: egress.Curves}}
	(&http.Client{Transport: web}).Get("https://relay1.example.org/") // it refuses the certificate
	ordinary, _ := next(t, taps).seen()
	if ours, theirs := parseHello(writes[0]), parseHello(ordinary[0]); ours.ServerName != "relay1.example.org" || !reflect.DeepEqual(ours, theirs) {
		t.Errorf("a link's hello is\n%+v\nand a web client's is\n%+v", ours, theirs)
	}
}

func TestALinkSpeaksTheNewestVersionThatBothEndsKnow(t *testing.T) {
	for _, c := range []struct {
		caller, server versions
		want           int
		mismatch       host.Mismatch
	}{
		{want: wire.NewestProtocol},
		{caller: versions{3, 3}, want: 3}, // release 4.0.0
		{server: versions{3, 3}, want: 3},
		{caller: versions{2, 2}, server: versions{2, 3}, want: 2},
		{caller: versions{2, 200}, server: versions{3, 4}, want: 4},
		{caller: versions{2, 2}, mismatch: host.PeerTooNew},
		{server: versions{2, 2}, mismatch: host.PeerTooOld},
	} {
		server, caller := start(t, Config{versions: c.server}, echo), start(t, Config{versions: c.caller}, echo)
		if c.want == 0 {
			caller.Do(func() { caller.Dial(server.route) })
			if err := next(t, caller.closed).err; !errors.Is(err, ErrNoCommonVersion) || host.MismatchOf(err) != c.mismatch {
				t.Errorf("%+v: %v", c, err)
			}
		} else if near, far := caller.dial(t, server.route).(*link), next(t, server.opened).(*link); near.Protocol() != c.want || far.Protocol() != c.want {
			t.Errorf("%+v: the ends speak %d and %d", c, near.Protocol(), far.Protocol())
		}
	}
}

func TestOnlyThePeerThatWasDialledSeesOurKey(t *testing.T) {
	server, client := start(t, Config{}, echo), start(t, Config{}, echo)
	strays := &puppet{opened: make(chan host.Link, 1), closed: make(chan closure, 1)}
	client.Do(func() {
		client.MeetStrays(strays)
		client.Dial(host.Route{Key: roster.Key{1}, Addresses: server.route.Addresses})
	})
	if err := next(t, client.closed).err; !errors.Is(err, ErrWrongKey) || next(t, strays.opened).Peer() != server.route.Key || len(client.opened) > 0 {
		t.Errorf("the dial ended with %v, or the stray went astray", err)
	}
	client.dial(t, host.Route{Addresses: server.route.Addresses})
	first, second := next(t, server.opened).Peer(), next(t, server.opened).Peer()
	if first == client.route.Key || second == client.route.Key || first == second {
		t.Errorf("it showed %v and %v, and its own key is %v", first, second, client.route.Key)
	}
}

// trickle passes bytes on at some rate, after a delay.
func trickle(to, from net.Conn, delay, perByte time.Duration) {
	defer to.Close()
	for p := make([]byte, 4096); ; {
		n, err := from.Read(p)
		if err != nil {
			return
		}
		time.Sleep(delay)
		for packet := range slices.Chunk(p[:n], 200) {
			time.Sleep(time.Duration(len(packet)) * perByte)
			to.Write(packet)
		}
	}
}

func TestAHandshakeLastsAsLongAsItProgresses(t *testing.T) {
	for _, c := range []struct {
		delay, perByte time.Duration
		want           error
	}{
		{31 * time.Second, 4 * time.Millisecond, nil}, // 2 kbit/s, with a full buffer each way
		{time.Second, 50 * time.Millisecond, nil},
		{2 * handshakeStall, 0, errStalled},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, key, _ := ed25519.GenerateKey(nil)
			near, nearEnd := net.Pipe()
			far, farEnd := net.Pipe()
			var running sync.WaitGroup
			defer running.Wait()
			running.Go(func() { trickle(farEnd, nearEnd, c.delay, c.perByte) })
			running.Go(func() { trickle(nearEnd, farEnd, c.delay, c.perByte) })
			server := New(Config{Key: key})
			defer server.Close()
			machine := &puppet{opened: make(chan host.Link, 1), closed: make(chan closure, 1)}
			must(t, server.Start(func(host.Host) (host.Machine, error) { return machine, nil }))
			server.door.prepare()
			if c.want != nil { // or both ends would give up at the same moment
				time.AfterFunc(time.Second, func() { server.accept(far, &server.door.hall, roster.KeyOf(key), serverTLS(server.dialer.certificate)) })
			} else {
				server.accept(far, &server.door.hall, roster.KeyOf(key), serverTLS(server.dialer.certificate))
			}

			var taken atomic.Bool
			dial := func(context.Context, string, string) (net.Conn, error) {
				if taken.Swap(true) {
					return nil, net.ErrClosed // so the first try must succeed by itself
				}
				return near, nil
			}
			conn, err := ConnectWith(t.Context(), dial, nil, host.Route{Key: roster.KeyOf(key), Addresses: []string{"relay.test:443"}})
			if !errors.Is(err, c.want) {
				t.Fatalf("%+v: %v", c, err)
			}
			if err == nil {
				<-machine.opened
				conn.Close()
			}
		})
	}
}

func TestNoHandshakeBeginsUntilTheMachineSaysSo(t *testing.T) {
	taps, turns := make(chan *wiretap, 1), make(chan func(), 1)
	server := start(t, Config{}, echo)
	client, route := start(t, Config{Dial: tapped(server.route.Addresses[0], taps)}, echo), server.route
	route.Connected = func(proceed func()) { turns <- proceed }
	client.Do(func() { client.Dial(route) })
	proceed := next(t, turns)
	checkEcho(t, connect(t, server.route))
	if writes, _ := next(t, taps).seen(); len(writes) > 0 {
		t.Error("it did not wait")
	}
	client.Do(proceed)
	next(t, client.opened)
}
