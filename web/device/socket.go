//go:build js

package main

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall/js"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
)

const (
	// A browser reads without limit, so a relay that sends faster than the device reads is cut off.
	mostUnread = 16 << 20
	// It also takes any amount to send, and no event says when that has left.
	mostUnsent, drainPoll = 64 << 10, 20 * time.Millisecond
)

var errNoSocket = errors.New("the browser gave no connection, and does not say why")

// dialWebSocket is the device's Dial. The link's own TLS runs inside, pinned by the roster as ever.
func dialWebSocket(ctx context.Context, network, address string) (net.Conn, error) {
	if network == egress.WebSocket {
		loadRoots()
	} else if network != "tcp" {
		return nil, errors.ErrUnsupported
	}
	s := &socket{opened: make(chan struct{}), arrived: make(chan struct{}, 1), ended: make(chan struct{})}
	s.listener = js.FuncOf(s.hear)
	var err error
	if s.socket, err = try(browser, "openSocket", address, s.listener); err != nil {
		s.listener.Release()
		return nil, err
	}
	select {
	case <-s.opened:
		return s, nil
	case <-s.ended:
		return nil, errNoSocket
	case <-ctx.Done():
		s.Close()
		return nil, ctx.Err()
	}
}

// A socket is a WebSocket as a stream. A link ends a wait by closing it, so it has no deadlines.
type socket struct {
	socket                 js.Value
	listener               js.Func
	opened, arrived, ended chan struct{}
	ending                 sync.Once

	mu     sync.Mutex
	unread []byte
}

func (s *socket) hear(_ js.Value, args []js.Value) any {
	switch args[0].String() {
	case "open":
		close(s.opened)
	case "data":
		s.take(toGo(args[1]))
	case "close":
		s.Close()
	}
	return nil
}

func (s *socket) take(data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unread = append(s.unread, data...); len(s.unread) > mostUnread {
		s.Close()
	}
	select {
	case s.arrived <- struct{}{}:
	default:
	}
}

func (s *socket) Read(p []byte) (int, error) {
	for ended := false; ; {
		s.mu.Lock()
		n := copy(p, s.unread)
		s.unread = s.unread[n:]
		s.mu.Unlock()
		if n > 0 || len(p) == 0 {
			return n, nil
		} else if ended {
			return 0, io.EOF
		}
		select {
		case <-s.arrived:
		case <-s.ended:
			ended = true
		}
	}
}

func (s *socket) Write(p []byte) (int, error) {
	for {
		select {
		case <-s.ended:
			return 0, net.ErrClosed
		default:
		}
		if s.socket.Get("bufferedAmount").Int() <= mostUnsent {
			s.socket.Call("send", toJS(p))
			return len(p), nil
		}
		time.Sleep(drainPoll)
	}
}

func (s *socket) Close() error {
	s.ending.Do(func() {
		browser.Call("closeSocket", s.socket)
		s.listener.Release()
		close(s.ended)
	})
	return nil
}

func (*socket) LocalAddr() net.Addr              { return new(net.TCPAddr) }
func (*socket) RemoteAddr() net.Addr             { return new(net.TCPAddr) }
func (*socket) SetDeadline(time.Time) error      { return nil }
func (*socket) SetReadDeadline(time.Time) error  { return nil }
func (*socket) SetWriteDeadline(time.Time) error { return nil }
