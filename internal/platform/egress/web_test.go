package egress

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// answers is a web server that keeps its connections open.
func answers(word string) func(net.Conn) {
	return func(conn net.Conn) {
		for requests := bufio.NewReader(conn); ; {
			if _, err := http.ReadRequest(requests); err != nil {
				return
			}
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(word), word)
		}
	}
}

// get asks as a mirror's client does.
func get(w *Web, url string) (said string) {
	for again := true; again; again = w.Judge(said != "" && said != "portal") {
		said = ""
		if response, err := (&http.Client{Transport: w}).Get(url); err == nil {
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			said = string(body)
		}
	}
	return said
}

func TestAWebServerIsWhereItsNameLeadsNow(t *testing.T) {
	direct(t)
	old := serve(t, "127.0.0.1:0", answers("old"))
	port := ":" + strconv.Itoa(int(old.Port()))
	moved, portal := serve(t, "127.0.0.2"+port, answers("moved")), serve(t, "127.0.0.3"+port, answers("portal"))
	d := New(Config{})
	d.connectTime.Store(int64(time.Second))
	w := d.Web()
	defer w.HangUp()
	for _, step := range []struct {
		why, want string
		answers   []netip.AddrPort
	}{
		{"a bad address comes first", "old", []netip.AddrPort{portal, old}},
		{"the name has moved, and the old server still answers", "moved", []netip.AddrPort{moved}},
		{"the name server lies", "moved", []netip.AddrPort{portal}},
		{"it is silent", "moved", nil},
		{"the name has moved back", "old", []netip.AddrPort{old}},
	} {
		resolving(d, step.answers...)
		if said := get(w, "http://mirror.test"+port); said != step.want {
			t.Errorf("%s: got %q", step.why, said)
		}
	}
}

// pipes is a network on which each dial reaches the server of that moment.
func pipes(server func() func(net.Conn)) DialFunc {
	return func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		handle := server()
		go func() { defer far.Close(); handle(far) }()
		return near, nil
	}
}

func TestANameThatOnlyTheProxyLooksUpGetsANewConnectionEachTime(t *testing.T) {
	var word string
	w := New(Config{Dial: pipes(func() func(net.Conn) { return answers(word) })}).Web()
	defer w.HangUp()
	for _, word = range []string{"old", "moved"} {
		if said := get(w, "http://mirror.test"); said != word {
			t.Errorf("got %q, want %q", said, word)
		}
	}
}

func TestAHungWebServerIsGivenUpInHalfAMinute(t *testing.T) {
	for _, url := range []string{"http://mirror.test", "https://mirror.test"} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			get(New(Config{Dial: pipes(func() func(net.Conn) { return stalls })}).Web(), url)
			if took := time.Since(began); took != freshPatience {
				t.Errorf("%s: it took %v", url, took)
			}
		})
	}
}

// The peer has taken the hello and is then restarted, so it never says that the connection is dead.
func TestAPeerOrAProxyThatHungIsTriedAfreshEveryHalfMinute(t *testing.T) {
	tunnel := func(conn net.Conn) {
		http.ReadRequest(bufio.NewReader(conn))
		io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		says("relay")(conn)
	}
	for proxy, well := range map[string]func(net.Conn){"": says("relay"), "http://proxy.test": tunnel} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			_, err := Connect(ctx, New(Config{Proxy: proxy, Dial: pipes(func() func(net.Conn) {
				if time.Since(began) < 45*time.Second {
					return stalls
				}
				return well
			})}), []string{"relay.test:443"}, expectRelay)
			if took := time.Since(began); err != nil || took > 75*time.Second {
				t.Errorf("proxy %q: %v after %v", proxy, err, took)
			}
		})
	}
}

func TestALimitOnConnectingLeavesASlowProxyItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := func(conn net.Conn) {
			http.ReadRequest(bufio.NewReader(conn))
			time.Sleep(9 * time.Second)
			io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
			says("relay")(conn)
		}
		d := New(Config{Proxy: "http://proxy.test", Dial: pipes(func() func(net.Conn) { return slow })})
		_, err := ConnectWithin(t.Context(), d, []string{"relay.test:443"}, time.Second, expectRelay)
		must(t, err)
	})
}

func TestTheLastGoodAddressDoesNotOvertakeASlowName(t *testing.T) {
	direct(t)
	old := serve(t, "127.0.0.1:0", answers("old"))
	port := ":" + strconv.Itoa(int(old.Port()))
	moved := serve(t, "127.0.0.2"+port, answers("moved"))
	d := resolving(New(Config{}), old)
	w := d.Web()
	defer w.HangUp()
	get(w, "http://mirror.test"+port)
	d.lookup = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		time.Sleep(2500 * time.Millisecond)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return []netip.Addr{moved.Addr()}, nil
	}
	if said := get(w, "http://mirror.test"+port); said != "moved" {
		t.Errorf("got %q", said)
	}
}
