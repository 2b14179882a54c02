package live

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
)

// A handshake may take as long as it makes progress. A link of 2 kbit/s needs 14 s for it, and may
// queue packets for 30 s each way.
const (
	handshakeStall   = 70 * time.Second
	longestHandshake = 4 * time.Minute
)

var errStalled = errors.New("the handshake made no progress")

// baseTLS is what both ends start from. All that it shows in clear is what an HTTPS client or server
// shows. It offers TLS 1.2 as those do, but a link is never made over that: see identify.
func baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS12,
		CurvePreferences:            egress.Curves,
		NextProtos:                  []string{"http/1.1"},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // the roster pins keys, in place of a chain
	}
}

// throwaway returns the certificate of a key that is never used again.
func throwaway(speaks versions) *tls.Certificate {
	_, key, _ := ed25519.GenerateKey(nil)
	return certificateOf(key, speaks)
}

// handshake closes the socket if it fails.
func handshake(s *socket, conn *tls.Conn, speaks versions) (session, error) {
	began := elapsed()
	err := conn.Handshake()
	shaken := session{socket: s, tls: conn}
	if err == nil {
		shaken.peer, shaken.version, err = identify(conn.ConnectionState(), speaks)
	}
	if err != nil {
		s.Close()
		return session{}, err
	}
	s.limitSilence(min(leastSilence+10*(elapsed()-began), mostSilence))
	s.handshaking, s.budget = false, recordBytes
	return shaken, nil
}

// guard closes the socket if ctx ends or the peer stalls. Stop says whether it did, and why.
func (s *socket) guard(ctx context.Context) (stop func() error) {
	ctx, cancel := context.WithCancelCause(ctx)
	unhook := context.AfterFunc(ctx, func() {
		s.reset.Store(true) // or the kernel would go on repeating the hello
		s.Close()
	})
	var (
		mu       sync.Mutex
		watchdog *time.Timer
		began    = elapsed()
	)
	mu.Lock()
	defer mu.Unlock()
	watchdog = time.AfterFunc(handshakeStall, func() {
		mu.Lock()
		defer mu.Unlock()
		left := min(time.Duration(s.heardAt.Load())+handshakeStall, began+longestHandshake) - elapsed()
		if left <= 0 {
			cancel(errStalled)
		} else if ctx.Err() == nil {
			watchdog.Reset(left)
		}
	})
	return func() error {
		defer cancel(nil)
		watchdog.Stop()
		if unhook() {
			return nil
		}
		return context.Cause(ctx)
	}
}
