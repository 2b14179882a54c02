package egress

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serve handles connections on an address until the test ends.
func serve(t *testing.T, address string, handle func(net.Conn)) netip.AddrPort {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Skip("this machine has no such loopback address:", err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() { defer conn.Close(); handle(conn) }()
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func says(word string) func(net.Conn) { return func(conn net.Conn) { io.WriteString(conn, word) } }

func stalls(conn net.Conn) { io.Copy(io.Discard, conn) }

// expectRelay is a handshake.
func expectRelay(ctx context.Context, conn net.Conn, _ string) (net.Conn, error) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if said, _ := io.ReadAll(conn); string(said) != "relay" {
		return nil, errors.New("this is not the relay")
	}
	return conn, nil
}

// resolving makes a dialer's name server give these answers, or stay silent if there are none.
func resolving(d *Dialer, answers ...netip.AddrPort) *Dialer {
	d.lookup = func(ctx context.Context, _, _ string) (ips []netip.Addr, _ error) {
		if len(answers) == 0 {
			<-ctx.Done()
		}
		for _, answer := range answers {
			ips = append(ips, answer.Addr())
		}
		return ips, ctx.Err()
	}
	return d
}

func direct(t *testing.T) { setEnvironment(t, nil) }

func TestANameIsFoundWhateverItsServerSaysLater(t *testing.T) {
	direct(t)
	relay := serve(t, "127.0.0.1:0", says("relay"))
	port := ":" + strconv.Itoa(int(relay.Port()))
	staller, liar, moved := serve(t, "127.0.0.2"+port, stalls), serve(t, "127.0.0.3"+port, says("portal")), serve(t, "127.0.0.4"+port, says("relay"))
	config := Config{File: filepath.Join(t.TempDir(), "addresses")}
	reach := func(what string, want netip.AddrPort, answers ...netip.AddrPort) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		// Each step is a new start of the program.
		conn, err := Connect(ctx, resolving(New(config), answers...), []string{"relay.test" + port}, expectRelay)
		if err != nil || remoteOf(conn) != want {
			t.Fatalf("%s: %v", what, err)
		}
	}
	reach("other addresses come first", relay, staller, liar, relay)
	reach("it is silent", relay)
	reach("it lies", relay, liar)

	d := New(config)
	d.book.found(target{address: "relay.test" + port, ip: staller})
	reach("the relay has moved", moved, moved)
	must(t, os.WriteFile(config.File, []byte("{\"relay.test"), 0o600))
	reach("the file is damaged", relay, relay)
}

func TestASlowLinkGetsOneHandshakeAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(Config{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			time.Sleep(2500 * time.Millisecond)
			near, _ := net.Pipe()
			return near, nil
		}})
		var greeted []string
		_, err := Connect(t.Context(), d, []string{"a:1", "b:1", "c:1"}, func(_ context.Context, conn net.Conn, address string) (net.Conn, error) {
			greeted = append(greeted, address)
			time.Sleep(12 * time.Second)
			return conn, nil
		})
		if err != nil || len(greeted) != 1 {
			t.Errorf("%v, after handshakes with %q", err, greeted)
		}
	})
}

func TestAConnectionMayQueueForAMinuteAndIsTriedAfreshMeanwhile(t *testing.T) {
	for _, c := range []struct {
		first, second, want time.Duration // how long each try takes to connect
	}{{62 * time.Second, time.Hour, 62 * time.Second}, {time.Hour, time.Second, connectAgain + time.Second}, {time.Hour, time.Hour, connectTimeout}} {
		synctest.Test(t, func(t *testing.T) {
			var first sync.Once
			began := time.Now()
			_, err := New(Config{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				takes := c.second
				first.Do(func() { takes = c.first })
				select {
				case <-time.After(takes):
					near, _ := net.Pipe()
					return near, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}}).DialContext(t.Context(), "tcp", "relay.test:443")
			if took := time.Since(began); took != c.want || (err != nil) != (took == connectTimeout) {
				t.Errorf("%+v: %v after %v", c, err, took)
			}
		})
	}
}

func TestSegmentsShrinkAfterAStallUntilTheMachineMoves(t *testing.T) {
	far := target{address: "relay.test:443", ip: netip.MustParseAddrPort("192.0.2.1:443")}
	for wired, want := range map[bool][]int{false: {1024, 536, 536, 1024}, true: {0, 1024, 536, 0}} {
		d := New(Config{Wired: wired})
		var sizes []int
		for _, event := range []func(string){func(string) {}, d.Stalled, d.Stalled, func(string) { d.Moved() }} {
			event(far.address)
			sizes = append(sizes, d.segmentSize(far))
		}
		if !slices.Equal(sizes, want) {
			t.Errorf("wired=%v: %v", wired, sizes)
		}
	}
}

func TestADialForAnotherReachesANameThatHasMoved(t *testing.T) {
	direct(t)
	synctest.Test(t, func(t *testing.T) {
		old, moved := netip.MustParseAddrPort("127.0.0.1:443"), netip.MustParseAddrPort("127.0.0.2:443")
		reached := make(map[string]bool)
		d := resolving(New(Config{Sockets: func(_ context.Context, _, address string) (net.Conn, error) {
			reached[address] = true
			conn, _ := net.Pipe()
			return conn, nil
		}}), moved)
		d.book.found(target{address: "relay.test:443", ip: old})
		for range 2 {
			_, err := d.DialContext(t.Context(), "tcp", "relay.test:443")
			must(t, err)
		}
		if len(reached) != 2 {
			t.Errorf("two tries reach only %v", reached)
		}
	})
}
