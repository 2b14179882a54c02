package ops

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/platform/publicweb"
)

const (
	// A device polls on one connection for as long as it runs, so each of them has one open.
	maxWatchers = 100_000

	certificateLife = time.Minute // after which its files are read again
)

// Serve answers on an address until ctx ends, over HTTPS if there is a certificate.
func (m *Mirror) Serve(ctx context.Context, listener net.Listener, certificate *Certificate) error {
	var secure *tls.Config
	if certificate != nil {
		secure = &tls.Config{GetCertificate: certificate.current}
	}
	files := live.OpenFileLimit()
	return publicweb.Serve(ctx, listener, secure, int(min(files-min(files/4, 2048), maxWatchers)), m)
}

// A Certificate is a mirror's, in two PEM files that something else renews.
type Certificate struct {
	chainFile, keyFile string

	mu     sync.Mutex
	loaded *tls.Certificate
	readAt time.Time
}

// LoadCertificate reads the files for the first time.
func LoadCertificate(chainFile, keyFile string) (*Certificate, error) {
	loaded, err := tls.LoadX509KeyPair(chainFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("cannot use the certificate %s with the key %s: %w", chainFile, keyFile, err)
	}
	return &Certificate{chainFile: chainFile, keyFile: keyFile, loaded: &loaded, readAt: time.Now()}, nil
}

// current keeps the last good pair while a renewal is half written.
func (c *Certificate) current(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) > certificateLife {
		c.readAt = time.Now()
		if renewed, err := tls.LoadX509KeyPair(c.chainFile, c.keyFile); err == nil {
			c.loaded = &renewed
		}
	}
	return c.loaded, nil
}
