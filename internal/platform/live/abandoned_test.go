package live

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

// On a full link the kernel would go on repeating them for minutes.
func TestAnAbandonedHandshakeDropsItsUnsentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	for n, total, block := 0, 0, make([]byte, 1<<20); n > 0 || total < len(block)/16; total += n { // until the kernel holds bytes that it can't send
		near.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		n, _ = near.Write(block)
	}
	ctx, cancel := context.WithCancel(t.Context())
	s := newSocket(near, new(counters), new(account))
	defer s.guard(ctx)()
	cancel()
	<-s.gone
	if _, err := io.Copy(io.Discard, far); err == nil {
		t.Error("they were all sent")
	}
}
