// Package shadow makes calls that load a relay of the lab as a device's visit would, and learn nothing.
package shadow

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"time"

	"tideline.example/driftwood/internal/lab/run/netns"
	"tideline.example/driftwood/internal/lab/run/shape"
)

const (
	dialLimit  = 4950 * time.Millisecond // as long as a device gives a visit to connect
	helloLimit = 8 * time.Second
)

// sockets bounds the open files of one process, so a model errs on the mild side.
var sockets = make(chan struct{}, 4000)

// Call hangs up at the relay's first answer, so it costs less than a real one. It reports false if the process has no socket to spare.
func Call(in *netns.Namespace, source netip.Addr, address string) bool {
	select {
	case sockets <- struct{}{}:
		defer func() { <-sockets }()
	default:
		return false
	}
	dialer := shape.DialerFrom(source)
	dialer.Timeout = dialLimit
	conn, err := in.DialWith(context.Background(), *dialer, "tcp", address)
	if err != nil {
		return true
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.SetDeadline(time.Now().Add(helloLimit))
	conn.Write(Hello())
	conn.Read(make([]byte, 1))
	return true
}

// Hello is the first record of a handshake.
var Hello = sync.OnceValue(func() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	hello := make([]byte, 4096)
	n, _ := far.Read(hello)
	return hello[:n]
})
