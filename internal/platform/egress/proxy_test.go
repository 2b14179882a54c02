package egress

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func setEnvironment(t *testing.T, values map[string]string) {
	for _, name := range []string{"HTTPS_PROXY", "HTTP_PROXY", "ALL_PROXY", "NO_PROXY"} {
		t.Setenv(name, "")
		t.Setenv(strings.ToLower(name), "")
	}
	for name, value := range values {
		t.Setenv(name, value)
	}
}

// echoRequest plays the far server too: it answers an HTTP request with what the proxy was asked for.
func echoRequest(conn net.Conn, in *bufio.Reader, asked string) {
	if _, err := http.ReadRequest(in); err == nil {
		fmt.Fprintf(conn, "HTTP/1.0 200 OK\r\n\r\n%s", asked)
	}
}

func httpProxy(conn net.Conn) {
	in := bufio.NewReader(conn)
	request, err := http.ReadRequest(in)
	switch {
	case err != nil:
	case request.Method == http.MethodConnect:
		io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		echoRequest(conn, in, "CONNECT "+request.Host)
	default:
		fmt.Fprintf(conn, "HTTP/1.0 200 OK\r\n\r\nGET %s", request.URL)
	}
}

// socksProxy takes only host names, and only from user a with password b.
func socksProxy(conn net.Conn) {
	in := bufio.NewReader(conn)
	field := func(skip int) string {
		in.Discard(skip)
		size, _ := in.ReadByte()
		data := make([]byte, size)
		io.ReadFull(in, data)
		return string(data)
	}
	field(1)
	conn.Write([]byte{5, 2})
	if field(1) != "a" || field(0) != "b" {
		conn.Write([]byte{1, 1})
		return
	}
	conn.Write([]byte{1, 0})
	name := field(4)
	in.Discard(2)
	conn.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	echoRequest(conn, in, "SOCKS "+name)
}

func TestEveryConnectionTakesTheProxy(t *testing.T) {
	web, socks := serve(t, "127.0.0.1:0", httpProxy).String(), "socks5h://a:b@"+serve(t, "127.0.0.1:0", socksProxy).String()
	const byWeb, bySOCKS = "CONNECT relay.test:443, GET http://mirror.test/r", "SOCKS relay.test, SOCKS mirror.test"
	for _, c := range []struct {
		setting     string
		environment map[string]string
		want        string
	}{
		{"", map[string]string{"HTTPS_PROXY": "http://" + web}, byWeb},
		{"", map[string]string{"https_proxy": web, "ALL_PROXY": socks}, byWeb},
		{"", map[string]string{"HTTPS_PROXY": socks}, bySOCKS},
		{"", map[string]string{"all_proxy": strings.Replace(socks, "5h", "5", 1)}, bySOCKS},
		{"", map[string]string{"HTTPS_PROXY": socks, "HTTP_PROXY": web}, "SOCKS relay.test, GET http://mirror.test/r"},
		{socks, map[string]string{"HTTPS_PROXY": web, "NO_PROXY": "*"}, bySOCKS},
	} {
		setEnvironment(t, c.environment)
		d := New(Config{Proxy: c.setting})
		d.lookup = nil // no name may be looked up here
		conn, err := d.DialContext(t.Context(), "tcp", "relay.test:443")
		must(t, err)
		io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		link, _ := io.ReadAll(conn)
		conn.Close()
		response, err := (&http.Client{Transport: d.Web()}).Get("http://mirror.test/r")
		must(t, err)
		page, _ := io.ReadAll(response.Body)
		if got := strings.TrimPrefix(string(link), "HTTP/1.0 200 OK\r\n\r\n") + ", " + string(page); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
		if _, err := d.DialUDP(t.Context(), "relay.test:443"); err != errNoDatagrams {
			t.Errorf("%+v: a datagram goes round it: %v", c, err)
		}
	}
}

func TestTheEnvironmentLeavesOutLoopbackAndNoProxy(t *testing.T) {
	setEnvironment(t, map[string]string{"HTTPS_PROXY": "http://proxy.test:3128", "NO_PROXY": "near.test"})
	for address, want := range map[string]bool{"far.test:7443": true, "near.test:7443": false, "127.0.0.1:7443": false, "[::1]:7443": false, "localhost:7443": false} {
		if got, err := New(Config{}).proxies.choose("https", address); err != nil || (got != nil) != want {
			t.Errorf("%s goes through %v, %v", address, got, err)
		}
	}
}

func TestABadProxyIsNamedAndNotBypassed(t *testing.T) {
	server := serve(t, "127.0.0.1:0", func(net.Conn) { t.Error("a connection went round the proxy") }).String()
	for setting, problem := range map[string]string{
		"socks4://a:secret@127.0.0.1:9050":                                  "socks4:// is not supported",
		"http://a:secret@proxy test":                                        "not a URL",
		"socks5://a:secret@" + serve(t, "127.0.0.1:0", socksProxy).String(): "authentication failed",
		"http://a:secret@" + serve(t, "127.0.0.1:0", refuses).String():      "403",
	} {
		_, err := New(Config{Proxy: setting}).DialContext(t.Context(), "tcp", server)
		if _, named := errors.AsType[*ProxyError](err); !named || !strings.Contains(err.Error(), problem) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", setting, err)
		}
	}
	setEnvironment(t, map[string]string{"ALL_PROXY": "sock5://127.0.0.1:9050"})
	if _, err := (&http.Client{Transport: New(Config{}).Web()}).Get("http://" + server); err == nil || !strings.Contains(err.Error(), "ALL_PROXY") {
		t.Errorf("a mistyped variable: %v", err)
	}
}

func refuses(conn net.Conn) {
	http.ReadRequest(bufio.NewReader(conn))
	io.WriteString(conn, "HTTP/1.1 403 Forbidden\r\n\r\n")
}

// endsLate is a context that has ended by the time anyone gets to ask it.
type endsLate struct {
	context.Context
	ended chan struct{}
}

func (c endsLate) Err() error {
	<-c.ended
	return context.Canceled
}

func TestASOCKSTunnelOutlivesItsDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		go func() { defer far.Close(); socksProxy(far) }()
		dial := endsLate{context.Background(), make(chan struct{})}
		must(t, askSOCKS(dial, near, url.UserPassword("a", "b"), "relay.test:443"))
		close(dial.ended)
		synctest.Wait()
		io.WriteString(near, "GET / HTTP/1.0\r\n\r\n")
		if answer, err := io.ReadAll(near); !strings.HasSuffix(string(answer), "SOCKS relay.test") {
			t.Errorf("the tunnel gave %q, %v", answer, err)
		}
	})
}

func TestAProxyWithAnExpiredCertificateGetsNoPassword(t *testing.T) {
	for _, from := range []int{-1, -7, 5} { // years from now; the last is what a clock that is behind sees
		expired := from == -7
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().AddDate(from, 0, 0), NotAfter: time.Now().AddDate(from+2, 0, 0)}
		der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		must(t, err)
		certificate, err := x509.ParseCertificate(der)
		must(t, err)
		roots := x509.NewCertPool()
		roots.AddCert(certificate)
		proxy := serve(t, "127.0.0.1:0", func(conn net.Conn) {
			httpProxy(tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}))
		})
		d := New(Config{Proxy: "https://a:b@" + proxy.String(), Roots: roots})
		conn, err := d.DialContext(t.Context(), "tcp", "relay.test:443")
		if _, refused := errors.AsType[*tls.CertificateVerificationError](err); refused != expired || (err == nil) == expired {
			t.Errorf("expired %v: the dial gives %v", expired, err)
		}
		if err == nil {
			conn.Close()
		}
		d.DoubtClockAfter(time.Now().AddDate(0, 0, 7))
		if conn, err = d.DialContext(t.Context(), "tcp", "relay.test:443"); (err == nil) == expired {
			t.Errorf("expired %v: under a current roster the dial gives %v", expired, err)
		} else if err == nil {
			conn.Close()
		}
		// This is what a clock that is years ahead sees: the roster has expired too, and before the certificate.
		d.DoubtClockAfter(template.NotAfter.AddDate(0, -1, 0))
		conn, err = d.DialContext(t.Context(), "tcp", "relay.test:443")
		must(t, err)
		conn.Close()
	}
}
