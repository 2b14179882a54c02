package daemon

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// A porch keeps the relay's address open while one host follows another.
type porch struct {
	net.Listener
	arrivals chan arrival
	closed   chan struct{}
}

type arrival struct {
	conn net.Conn
	err  error
}

func newPorch(listener net.Listener) *porch {
	p := &porch{listener, make(chan arrival), make(chan struct{})}
	go func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			select {
			case p.arrivals <- arrival{conn, err}:
			case <-p.closed:
				if err == nil {
					conn.Close()
				}
				return
			}
		}
	}()
	return p
}

func (p *porch) Close() error {
	close(p.closed)
	return p.Listener.Close()
}

// turnAway hangs up on every caller for a while, so that each goes to another relay at once.
func (p *porch) turnAway(ctx context.Context, pause time.Duration) {
	for end := time.After(pause); ; {
		select {
		case a := <-p.arrivals:
			if a.err == nil {
				a.conn.Close()
			}
		case <-end:
			return
		case <-ctx.Done():
			return
		}
	}
}

// lend returns a listener whose Close leaves the address open.
func (p *porch) lend() net.Listener {
	done := make(chan struct{})
	return &loan{p, done, sync.OnceFunc(func() { close(done) })}
}

type loan struct {
	*porch
	done chan struct{}
	end  func()
}

func (l *loan) Accept() (net.Conn, error) {
	select {
	case a := <-l.arrivals:
		return a.conn, a.err
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (l *loan) Close() error {
	l.end()
	return nil
}
