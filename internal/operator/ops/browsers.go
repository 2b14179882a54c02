package ops

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mholt/acmez/v3/acme"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/roster"
)

// A Certified is what a browser meets at one of a relay's addresses. The desk looks for itself, since
// a relay cannot know what a proxy in front of it shows.
type Certified int8

// From worst to best.
const (
	Barred        Certified = iota - 1 // browsers refuse its port
	Unreached                          // says nothing of the certificate
	Uncertified                        // it shows none that is for this address and in date
	Distrusted                         // its authority is not one of this machine's
	RenewalIsLate                      // it has under a quarter of its life left, and relays renew at half
	Trusted
)

// Certificates has what each address of the seated relays shows. It is nil if browsers need none.
type Certificates map[string]Certified

// Of is the best that any of a relay's addresses shows, since a browser tries them all.
func (c Certificates) Of(relay roster.Relay) Certified {
	best := Barred
	for _, address := range relay.Addresses {
		best = max(best, c[address])
	}
	return best
}

// Usable reports whether a browser that trusts the network's authority can connect to an address.
func (c Certificates) Usable(address string) bool { return c == nil || c[address] >= Distrusted }

// Certificates calls each seated relay as a browser does.
func (c Client) Certificates(ctx context.Context, r *roster.Roster) Certificates {
	return c.AwaitCertificates(ctx, r, 0)
}

// AwaitCertificates gives the relays that answer some time to get theirs, as those need that a roster has just seated.
// It leaves out the relays that are named.
func (c Client) AwaitCertificates(ctx context.Context, r *roster.Roster, limit time.Duration, but ...string) Certificates {
	if r.Web.Authority == "" && !strings.HasPrefix(r.Web.Site, "https:") {
		return nil
	}
	found, lacking := make(Certificates), slices.DeleteFunc(seated(r), func(t target) bool { return slices.Contains(but, t.Name) })
	c.lookAt(ctx, lacking, found)
	for deadline := time.Now().Add(limit); r.Web.Authority != "" && time.Now().Before(deadline); {
		lacking = slices.DeleteFunc(lacking, func(t target) bool { return found.Of(t.Relay) != Uncertified })
		if len(lacking) == 0 || !live.Sleep(ctx, time.Second) {
			break
		}
		c.lookAt(ctx, lacking, found)
	}
	return found
}

func (c Client) lookAt(ctx context.Context, targets []target, found Certificates) {
	var mu sync.Mutex
	var looks sync.WaitGroup
	for _, t := range targets {
		for _, address := range t.Addresses {
			looks.Go(func() {
				shown := Unreached
				if roster.BrowsersRefuse(address) {
					shown = Barred
				} else if c.down[t.Key] == nil {
					shown = c.certified(ctx, address)
				}
				mu.Lock()
				defer mu.Unlock()
				found[address] = shown
			})
		}
	}
	looks.Wait()
}

func (c Client) certified(ctx context.Context, address string) Certified {
	ctx, cancel := c.withPatience(ctx)
	defer cancel()
	conn, err := c.dialer().DialContext(ctx, "tcp", address)
	if err != nil {
		return Unreached
	}
	defer conn.Close()
	host, _, _ := net.SplitHostPort(address)
	// The chain is checked below, so that a bad one can be told from a broken connection.
	browser := tls.Client(conn, &tls.Config{ServerName: host, NextProtos: []string{"h2", "http/1.1"}, InsecureSkipVerify: true})
	if browser.HandshakeContext(ctx) != nil {
		return Unreached
	}
	chain, now := browser.ConnectionState().PeerCertificates, time.Now()
	leaf, options := chain[0], x509.VerifyOptions{Roots: c.Roots, Intermediates: x509.NewCertPool()}
	for _, certificate := range chain[1:] {
		options.Intermediates.AddCert(certificate)
	}
	switch _, err := leaf.Verify(options); {
	case leaf.VerifyHostname(host) != nil || now.After(leaf.NotAfter):
		return Uncertified
	case errors.As(err, new(x509.CertificateInvalidError)):
		return Uncertified
	case err != nil:
		return Distrusted
	case leaf.NotAfter.Sub(now) < leaf.NotAfter.Sub(leaf.NotBefore)/4:
		return RenewalIsLate
	}
	return Trusted
}

func (c Client) dialer() *egress.Dialer {
	if c.Dial != nil {
		return egress.New(egress.Config{Dial: c.Dial})
	}
	return egress.Default()
}

// Warnings names the relays to which a browser cannot connect, or soon cannot. One that is down has its own warning.
func (c Certificates) Warnings(r *roster.Roster) (warnings []string) {
	names := make(map[Certified][]string)
	for _, t := range seated(r) {
		names[c.Of(t.Relay)] = append(names[c.Of(t.Relay)], t.Name)
	}
	remedy := "The relay's log says why. The authority must be able to reach it on port 443"
	if r.Web.Authority == "" {
		remedy = "Name a certificate_authority in the plan"
	}
	for _, shown := range slices.Sorted(maps.Keys(names)) {
		switch all := strings.Join(names[shown], ", "); shown {
		case Barred:
			warnings = append(warnings, fmt.Sprintf("browsers refuse the port of %s, so web devices cannot connect there. Add an address on another port, such as 443", all))
		case Uncertified:
			warnings = append(warnings, fmt.Sprintf("there is no certificate at %s, so web devices cannot connect there, and other devices can. %s", all, remedy))
		case Distrusted:
			warnings = append(warnings, fmt.Sprintf("this machine does not trust the authority of the certificate at %s, and browsers may not either", all))
		case RenewalIsLate:
			warnings = append(warnings, fmt.Sprintf("the certificate at %s has not been renewed, and web devices cannot connect there once it expires. %s", all, remedy))
		}
	}
	return warnings
}

// CheckAuthority fails unless an ACME directory is served at the address.
func (c Client) CheckAuthority(ctx context.Context, address string) error {
	ctx, cancel := c.withPatience(ctx)
	defer cancel()
	web := c.web()
	defer web.CloseIdleConnections()
	_, err := (&acme.Client{Directory: address, HTTPClient: web}).GetDirectory(ctx)
	return err
}

// web is an HTTP client that checks certificates and follows no redirect. Close its idle connections afterwards.
func (c Client) web() *http.Client {
	return &http.Client{
		Transport:     &http.Transport{DialContext: c.dialer().DialContext, TLSClientConfig: &tls.Config{RootCAs: c.Roots}, ForceAttemptHTTP2: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// unreadByBrowsers warns if the web app can read none of some servers of the roster. One is enough, and the others may be for other devices.
func (c Client) unreadByBrowsers(ctx context.Context, r *roster.Roster, kind string, urls []string) []string {
	if !strings.HasPrefix(r.Web.Site, "https:") || len(urls) == 0 {
		return nil
	}
	ctx, cancel := c.withPatience(ctx)
	defer cancel()
	web, mayServe := c.web(), make(chan bool, len(urls))
	defer web.CloseIdleConnections()
	for _, url := range urls {
		go func() {
			request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
			if err != nil || request.URL.Scheme != "https" || roster.BrowsersRefuse(url) {
				mayServe <- false
				return
			}
			request.Header.Set("Origin", r.Web.Site)
			response, err := web.Do(request)
			if err == nil {
				response.Body.Close()
			}
			// A mirror that is down has its own warning.
			mayServe <- err != nil || slices.Contains([]string{"*", r.Web.Site}, response.Header.Get("Access-Control-Allow-Origin"))
		}()
	}
	for range urls {
		if <-mayServe {
			return nil
		}
	}
	return []string{"web devices can read no " + kind + ": one must be on HTTPS, and send the header Access-Control-Allow-Origin: *, as driftwood-ops mirror --cert does"}
}
