// Package localweb serves a page on loopback to one user alone.
//
// Other users of the machine can reach the port, and so can any web page in the user's browser.
// Both are kept out by a secret, new at each start, that is the first element of every path.
// It is not a cookie, because browsers send a host's cookies to all of its ports.
package localweb

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

// A Site is a loopback port and the secret that opens it.
type Site struct {
	listener net.Listener
	secret   string
	tickets  sync.Map // those that are not used yet
}

// Listen opens a port on a loopback address, such as 127.0.0.1:0.
func Listen(address string) (*Site, error) {
	name, _, err := net.SplitHostPort(address)
	if err != nil || !isLoopback(name) {
		return nil, fmt.Errorf("%q is not a port of this machine alone: give one such as 127.0.0.1:8080", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &Site{listener: listener, secret: rand.Text()}, nil
}

// URL is the link to give to the user. It ends in a slash, and whoever has it gets in.
func (s *Site) URL() string { return "http://" + s.listener.Addr().String() + "/" + s.secret + "/" }

// Serve answers until ctx ends. The handler sees paths without the secret, so its pages must
// use relative links.
func (s *Site) Serve(ctx context.Context, handler http.Handler) error {
	return Serve(ctx, s.listener, s.guard(http.StripPrefix("/"+s.secret, handler)))
}

// Serve answers on a listener that has its own guard, until ctx ends. Requests end with ctx,
// and get a moment to finish their answers.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    32 << 10,
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	drained := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(drained)
		grace, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		if server.Shutdown(grace) != nil {
			server.Close()
		}
	})
	defer stop()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	<-drained
	return nil
}

const contentPolicy = "default-src 'self'; img-src 'self' data: blob:; object-src 'none'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

func (s *Site) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentPolicy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")

		secret, rest, slash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		switch {
		case fromElsewhere(r):
			http.Error(w, "Other web pages may not use this one. Paste its link into the address bar.", http.StatusForbidden)
		case secret == ticketPath:
			s.redeem(w, r, rest)
		case subtle.ConstantTimeCompare([]byte(secret), []byte(s.secret)) != 1:
			http.Error(w, "This link is incomplete or old. Open the one that the program printed when it last started.", http.StatusForbidden)
		case !slash:
			http.Redirect(w, r, "/"+s.secret+"/", http.StatusTemporaryRedirect)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// fromElsewhere spots a request that another web page made, so that a leaked link is of no use
// to one. A Host that is not loopback means a public name that was pointed at this machine.
func fromElsewhere(r *http.Request) bool {
	name, _, err := net.SplitHostPort(r.Host)
	if err != nil {
		name = r.Host // port 80 goes unsaid
	}
	origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
	return !isLoopback(name) ||
		origin != "" && origin != "http://"+r.Host ||
		site != "" && site != "same-origin" && site != "none"
}

func isLoopback(name string) bool { return name == "localhost" || net.ParseIP(name).IsLoopback() }
