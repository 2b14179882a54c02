package live

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
)

const (
	// Sent bytes that stay unacknowledged for this long end a connection. A thin link may queue packets
	// for 30 s each way, and then lose one. A fast one gets less, since the kernel repeats ever more
	// rarely, and a new connection is then the quicker way to find that the network is back.
	leastSilence = time.Minute
	mostSilence  = 150 * time.Second
	// An honest handshake takes under 1 KiB each way. TLS would keep far more for the link's life.
	handshakeBytes = 8 << 10
	// After it, every record brings text. TLS would gather 256 KiB of a further handshake message.
	recordBytes = 17 << 10

	idleReadSize = 1 << 10
	drainChunk   = 16 << 10
)

var (
	// errEmpty counts as temporary, so TLS keeps a half-read record and can be called again.
	errEmpty  = os.ErrDeadlineExceeded
	errNoText = errors.New("the peer sent too much TLS with no text in it")
)

// A Wrapper is a connection that only watches another, such as one that counts bytes. A link
// reads and writes the connection inside, which is faster, and reports what passed. A crowded
// host closes that connection once it has a descriptor of its own for the socket.
type Wrapper interface {
	Unwrap() *net.TCPConn
	Passed(read, written int)
}

// A socket lies under a link's TLS. Its Write never blocks, and after the handshake nor does its
// Read: the reader waits in fill, with a shallow stack and no buffer.
type socket struct {
	net.Conn
	raw     syscall.RawConn // nil if the connection can only be used by waiting
	options syscall.RawConn // nil if those of its TCP cannot be set
	tcp     *net.TCPConn    // nil if the connection hides it
	carrier *socket         // that it runs inside, if any
	source  source          // of an accepted one
	caller  source          // likewise: its peer, or whom a front names. Unlike the source, no ticket can claim it
	wrapper Wrapper
	stats   *counters
	account *account
	closed  atomic.Bool
	dropped atomic.Bool // some of what was written never left
	reset   atomic.Bool // see dropUnsent
	corked  atomic.Bool // see cork
	closing sync.Once
	gone    chan struct{} // closed with the connection
	onClose func()

	// As elapsed.
	heardAt atomic.Int64 // when bytes last came
	arrived atomic.Int64 // how many have
	askedAt atomic.Int64 // of the first write since bytes last came, or 0

	// The reader's.
	handshaking bool
	budget      int           // bytes that TLS may still read before it yields text
	waited      time.Duration // by the handshake, for the peer
	opening     []byte        // the first refusalSize bytes that TLS has read
	in          *buffer
	unread      []byte
	small       []byte // what a connection that is not raw waits on
	busy        bool   // its last read was full
	readErr     error
	tryRead     func(uintptr) bool

	mu       sync.Mutex
	held     []byte        // while it is corked
	pending  []byte        // what the connection has not taken
	drained  chan struct{} // set while a goroutine writes pending
	offered  []byte
	tryWrite func(uintptr) bool
}

func newSocket(conn net.Conn, stats *counters, account *account) *socket {
	s := &socket{Conn: conn, stats: stats, account: account, gone: make(chan struct{}), handshaking: true, budget: handshakeBytes}
	s.heardAt.Store(int64(elapsed()))
	direct := directIO
	switch conn := conn.(type) {
	case *net.TCPConn:
		s.tcp = conn
	case Wrapper:
		s.tcp, s.wrapper = conn.Unwrap(), conn
	case stream:
		s.carrier = conn.socket
	case egress.Carried:
		s.tcp, _ = conn.Carrier.(*net.TCPConn)
		s.carrier, _ = conn.Carrier.(*socket)
		direct = false
	}
	if s.tcp == nil {
		if hidden, ok := conn.(syscall.Conn); ok {
			s.options, _ = hidden.SyscallConn()
		}
		return s
	}
	// The protocol has its own keep-alive, and TCP's would wake a phone's radio.
	s.tcp.SetKeepAlive(false)
	if s.options, _ = s.tcp.SyscallConn(); s.options != nil && direct {
		s.raw, s.tryRead, s.tryWrite = s.options, s.readRaw, s.writeRaw
	}
	s.limitSilence(mostSilence)
	return s
}

// control calls f with the system's socket, if that can be had.
func (s *socket) control(f func(fd uintptr)) {
	s.mu.Lock()
	options := s.options // the poller may be putting its own in place
	s.mu.Unlock()
	if options != nil && s.tcp != nil {
		options.Control(f)
	}
}

func (s *socket) limitSilence(limit time.Duration) {
	s.control(func(fd uintptr) { limitSilence(fd, limit) })
	if s.carrier != nil {
		s.carrier.limitSilence(limit)
	}
}

// heard notes a read that brought bytes, or the peer's own end of the connection.
func (s *socket) heard(n int, err error) {
	if n == 0 && err != io.EOF {
		return
	}
	s.stats.received.Add(uint64(n))
	s.arrived.Add(int64(n))
	s.askedAt.Store(0)
	s.heardAt.Store(int64(elapsed()))
}

// fill waits until there is something to Read.
func (s *socket) fill() error {
	for len(s.unread) == 0 && s.readErr == nil {
		if s.raw == nil {
			s.readWaiting()
		} else if err := s.raw.Read(s.tryRead); err != nil {
			s.readErr = err
		}
	}
	if len(s.unread) > 0 {
		return nil
	}
	return s.readErr
}

// fillTo is fill for at least so many bytes, and reports whether they have come.
func (s *socket) fillTo(size int) bool {
	for len(s.unread) < size {
		s.shrink()
		earlier := s.unread
		s.unread = nil
		err := s.fill()
		s.unread = append(earlier, s.unread...)
		s.shrink()
		if err != nil {
			return false
		}
	}
	return true
}

func (s *socket) readRaw(fd uintptr) bool {
	in := readBuffers.get()
	n, err := readNow(fd, in.spare())
	s.heard(n, err)
	if n == 0 {
		readBuffers.put(in)
		s.readErr = err
		return err != nil
	}
	s.in, s.unread = in, in.spare()[:n]
	if s.wrapper != nil {
		s.wrapper.Passed(n, 0)
	}
	return true
}

func (s *socket) readWaiting() {
	if s.small == nil {
		s.small = make([]byte, idleReadSize)
	}
	p := s.small
	if s.busy {
		s.in = readBuffers.get()
		p = s.in.spare()
	}
	var n int
	n, s.readErr = s.Conn.Read(p)
	s.unread, s.busy = p[:n], n >= idleReadSize
	s.heard(n, s.readErr)
}

// shrink trades the borrowed buffer for one of the right size, ahead of a long wait.
func (s *socket) shrink() {
	s.unread = append([]byte(nil), s.unread...)
	readBuffers.put(s.in)
	s.in = nil
}

// abandoned reports whether the connection is known to have ended after what has been read.
func (s *socket) abandoned() (ended bool) {
	return s.raw != nil && (s.raw.Control(func(fd uintptr) { ended = atEnd(fd) }) != nil || ended)
}

func (s *socket) Read(p []byte) (int, error) {
	if s.budget <= 0 {
		return 0, errNoText
	}
	if s.handshaking {
		began := elapsed()
		err := s.fill()
		s.waited += elapsed() - began
		if err != nil {
			return 0, err
		}
	}
	if len(s.unread) == 0 {
		return 0, errEmpty
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	if s.handshaking {
		s.opening = append(s.opening, p[:min(n, refusalSize-len(s.opening))]...)
	}
	if len(s.unread) == 0 {
		s.shrink()
	}
	s.budget -= n
	return n, nil
}

// readText reads from the TLS that lies on the socket.
func (s *socket) readText(conn *tls.Conn, p []byte) (int, error) {
	n, err := conn.Read(p)
	if n > 0 {
		s.budget = recordBytes
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Load() {
		return 0, net.ErrClosed
	}
	if s.corked.Load() {
		s.held = append(s.held, p...)
	} else {
		s.send(p)
	}
	return len(p), nil
}

// cork holds back what is written until uncork, so that a handshake's end and the first frames
// share a packet. On a thin link that saves its headers and, if it is lost, a retransmission.
func (s *socket) cork() { s.corked.Store(true) }

func (s *socket) uncork() {
	if !s.corked.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked.Swap(false) && !s.closed.Load() {
		s.send(s.held)
	}
	s.held = nil
}

// send is called with s.mu held.
func (s *socket) send(p []byte) {
	s.stats.sent.Add(uint64(len(p)))
	if s.options != nil && (s.arrived.Load() == 0 || s.mayHaveForgotten(shortestAckDelay)) {
		s.options.Control(delayAcks)
	}
	if s.askedAt.Load() == 0 {
		s.askedAt.Store(int64(elapsed()))
	}
	rest := p
	if s.raw != nil && s.drained == nil {
		s.offered = p
		s.raw.Write(s.tryWrite)
		rest, s.offered = s.offered, nil
	}
	if len(rest) > 0 {
		s.pending = append(s.pending, rest...)
		s.account.queue(len(rest))
		if s.drained == nil {
			s.drained = make(chan struct{})
			go s.drain()
		}
	}
}

func (s *socket) writeRaw(fd uintptr) bool {
	n := writeNow(fd, s.offered)
	s.offered = s.offered[n:]
	if s.wrapper != nil && n > 0 {
		s.wrapper.Passed(0, n)
	}
	return true
}

// drain waits for the connection to take what is pending, in pieces, so that Backlog shows progress.
func (s *socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.pending) > 0 && !s.closed.Load() {
		chunk := s.pending[:min(len(s.pending), drainChunk)]
		s.pending = s.pending[len(chunk):]
		s.mu.Unlock()
		_, err := s.Conn.Write(chunk)
		s.account.queue(-len(chunk))
		if err != nil {
			s.dropped.Store(true)
			s.Close() // the reader reports it
		}
		s.mu.Lock()
	}
	if len(s.pending) > 0 {
		s.dropped.Store(true)
	}
	close(s.drained)
	s.pending, s.drained = nil, nil
}

// awaitDrained waits until the connection has taken all that was written, or reports that it
// closed first.
func (s *socket) awaitDrained() bool {
	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained != nil {
		<-drained
	}
	return !s.dropped.Load()
}

// dropUnsent makes Close drop what the kernel holds too. It would otherwise go on sending that, for
// as long as the peer takes to read it.
func (s *socket) dropUnsent() {
	s.reset.Store(true)
	if s.carrier != nil {
		s.carrier.dropUnsent()
	}
}

// Close drops what is pending, and may be called again.
func (s *socket) Close() error {
	s.closed.Store(true)
	err := net.ErrClosed
	s.closing.Do(func() {
		if s.reset.Load() {
			s.control(resetIfUnsent)
		}
		s.mu.Lock()
		conn := s.Conn // the poller may be putting its own in place
		s.mu.Unlock()
		err = conn.Close()
		close(s.gone)
		if s.onClose != nil {
			s.onClose()
		}
	})
	return err
}
