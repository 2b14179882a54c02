// Package netns makes network namespaces and opens sockets in them. The namespaces have no names,
// so they vanish with the last process that uses them. It works on Linux only.
package netns

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
)

// A Namespace is a network stack of its own. A nil Namespace is the one that the process is in.
type Namespace struct{ file *os.File }

// Open opens the namespace at a Path.
func Open(path string) (*Namespace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &Namespace{file}, nil
}

// Path lets other processes open the namespace, for as long as this one holds it.
func (n *Namespace) Path() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// Close lets go of the namespace.
func (n *Namespace) Close() error { return n.file.Close() }

// Do calls f in the namespace. The sockets that f opens and the processes that it starts stay
// there, but its goroutines do not run there.
func (n *Namespace) Do(f func() error) error {
	if n == nil {
		return f()
	}
	leave, err := n.enter()
	if err != nil {
		return err
	}
	defer leave()
	return f()
}

// Dial connects from the namespace, where the address must be an IP address and a port.
func (n *Namespace) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return n.DialWith(ctx, net.Dialer{KeepAlive: -1}, network, address)
}

// DialWith is Dial with a dialer's settings.
func (n *Namespace) DialWith(ctx context.Context, dialer net.Dialer, network, address string) (net.Conn, error) {
	if n != nil {
		leave, err := n.enter()
		if err != nil {
			return nil, err
		}
		leave = sync.OnceFunc(leave)
		defer leave()
		// Leaving as soon as the socket exists keeps a dial that hangs from holding a thread.
		control := dialer.Control
		dialer.Control = func(network, address string, conn syscall.RawConn) error {
			leave()
			if control != nil {
				return control(network, address, conn)
			}
			return nil
		}
	}
	return dialer.DialContext(ctx, network, address)
}
