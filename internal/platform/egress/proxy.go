package egress

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"

	"tideline.example/driftwood/internal/platform/httpanswer"
)

// A ProxyError reports a proxy that is set wrongly, can't be reached, or refuses a connection.
type ProxyError struct {
	Proxy string // its URL without a password, or the setting that is wrong
	Err   error
}

func (e *ProxyError) Error() string { return fmt.Sprintf("proxy %s: %v", e.Proxy, e.Err) }
func (e *ProxyError) Unwrap() error { return e.Err }

var proxyPorts = map[string]string{"http": "80", "https": "443", "socks": "1080", "socks5": "1080", "socks5h": "1080"}

// CheckProxy says what is wrong with a proxy's URL, if anything. An empty one stands for the
// environment: HTTPS_PROXY, or else ALL_PROXY, with HTTP_PROXY before both for an http:// URL. Those
// leave out loopback addresses and what NO_PROXY lists.
func CheckProxy(setting string) error { return chooseProxies(Config{Proxy: setting}).err }

// ChosenProxy returns the setting that applies to links, as it was written.
func (c Config) ChosenProxy() string {
	if c.Proxy != "" || c.Dial != nil {
		return c.Proxy
	}
	return cmp.Or(getenv("HTTPS_PROXY"), getenv("ALL_PROXY"))
}

// proxies is a dialer's settings. One that is wrong stops every connection, since the user may
// depend on the proxy for their safety.
type proxies struct {
	fixed  *url.URL
	plain  *url.URL // for http:// URLs
	byHost func(*url.URL) (*url.URL, error)
	err    error
}

func chooseProxies(config Config) (p proxies) {
	if config.Proxy != "" {
		p.fixed, p.err = parseProxy("setting", config.Proxy)
		p.plain = p.fixed
		return p
	}
	if config.Dial != nil || config.Sockets != nil {
		return p
	}
	secure, secureErr := fromEnvironment("HTTPS_PROXY", "ALL_PROXY")
	plain, plainErr := fromEnvironment("HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY")
	p.plain, p.err = plain, cmp.Or(secureErr, plainErr)
	settings := httpproxy.Config{NoProxy: getenv("NO_PROXY")}
	if secure != nil {
		settings.HTTPSProxy = secure.String()
	}
	if plain != nil {
		settings.HTTPProxy = plain.String()
	}
	p.byHost = settings.ProxyFunc()
	return p
}

// fromEnvironment reads the first of these variables that is set.
func fromEnvironment(names ...string) (*url.URL, error) {
	for _, name := range names {
		if value := getenv(name); value != "" {
			return parseProxy("in "+name, value)
		}
	}
	return nil, nil
}

func getenv(name string) string { return cmp.Or(os.Getenv(name), os.Getenv(strings.ToLower(name))) }

func parseProxy(where, setting string) (*url.URL, error) {
	setting = strings.TrimSpace(setting)
	if !strings.Contains(setting, "://") {
		setting = "http://" + setting
	}
	// The parser's own error would show the password.
	u, err := url.Parse(setting)
	if err != nil || u.Hostname() == "" {
		return nil, &ProxyError{where, errors.New("it is not a URL such as http://proxy.example.org:3128 or socks5h://127.0.0.1:9050")}
	}
	if proxyPorts[u.Scheme] == "" {
		return nil, &ProxyError{where, fmt.Errorf("%s:// is not supported: give an http://, https://, socks5:// or socks5h:// one", u.Scheme)}
	}
	return &url.URL{Scheme: u.Scheme, User: u.User, Host: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), proxyPorts[u.Scheme]))}, nil
}

func (p proxies) choose(scheme, address string) (*url.URL, error) {
	if p.byHost == nil || p.err != nil {
		return p.fixed, p.err
	}
	return p.byHost(&url.URL{Scheme: scheme, Host: address})
}

func speaksHTTP(via *url.URL) bool { return strings.HasPrefix(via.Scheme, "http") }

// through connects to an address by way of a proxy, which also looks its name up.
func (d *Dialer) through(ctx context.Context, via *url.URL, address string) (net.Conn, error) {
	return d.toProxy(ctx, via, func(ctx context.Context, conn net.Conn) error {
		if speaksHTTP(via) {
			return askToConnect(conn, via.User, address)
		}
		return askSOCKS(ctx, conn, via.User, address)
	})
}

// toProxy connects to a proxy, and makes a request of it.
func (d *Dialer) toProxy(ctx context.Context, via *url.URL, ask func(context.Context, net.Conn) error) (net.Conn, error) {
	won, err := race(ctx, d, d.directTargets(via.Host), func(ctx context.Context, tcp net.Conn, _ string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*connectTimeout)
		defer cancel()
		stop := context.AfterFunc(ctx, func() { tcp.Close() })
		conn := tcp
		if via.Scheme == "https" {
			// A proxy gets a password and learns every address, so unlike a mirror's its certificate must not have expired.
			conn = Carried{tls.Client(tcp, d.webTLS(via.Hostname(), false)), tcp}
		}
		err := ask(ctx, conn)
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			tcp.Close()
		}
		return conn, err
	})
	if err != nil {
		return nil, &ProxyError{via.Scheme + "://" + via.Host, err}
	}
	d.book.found(won.target)
	return won.value, nil
}

// A Carried is a connection that runs inside another.
type Carried struct {
	net.Conn
	Carrier net.Conn
}

// Close skips any farewell, which could wait for seconds on a full socket.
func (c Carried) Close() error { return c.Carrier.Close() }

func askToConnect(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := httpanswer.Read(conn, request)
	if err != nil {
		return err
	}
	if response.StatusCode/100 != 2 { // RFC 9110, section 9.3.6
		return fmt.Errorf("asked to connect to %s, it answered %d %s", address, response.StatusCode, http.StatusText(response.StatusCode))
	}
	return nil
}

func askSOCKS(ctx context.Context, conn net.Conn, user *url.Userinfo, address string) error {
	var auth *proxy.Auth
	if user != nil {
		password, _ := user.Password()
		auth = &proxy.Auth{User: user.Username(), Password: password}
	}
	socks, err := proxy.SOCKS5("tcp", conn.RemoteAddr().String(), auth, opened{conn})
	if err == nil {
		_, err = socks.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	}
	return err
}

// opened is a proxy.Dialer whose connection is already there.
type opened struct{ conn net.Conn }

func (o opened) Dial(_, _ string) (net.Conn, error) { return o.conn, nil }

// DialContext keeps the library from wrapping Dial in a goroutine, which may close the connection after the dial has ended.
func (o opened) DialContext(context.Context, string, string) (net.Conn, error) { return o.conn, nil }
