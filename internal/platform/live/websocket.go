package live

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/coder/websocket"

	"tideline.example/driftwood/internal/platform/egress"
)

// A WebSocket carries a link's own TLS through whatever ends HTTPS on the way. The outer TLS is not
// checked and protects nothing: the link inside is pinned as any other.

// ErrWebServer reports an address at which a web server answers, with no relay behind it.
var ErrWebServer = errors.New("a web server answers in the relay's place")

const maxHeaderBytes = 16 << 10

func inside(ws *websocket.Conn, carrier *socket) *socket {
	conn := egress.Carried{Conn: websocket.NetConn(context.Background(), ws, websocket.MessageBinary), Carrier: carrier}
	s := newSocket(conn, new(counters), new(account)) // the carrier counts the bytes
	s.source = carrier.source
	go func() {
		<-carrier.gone
		ws.CloseNow() // or its memory is never freed
	}()
	return s
}

var errNoWebSocket = errors.New("the caller asked for no WebSocket")

// acceptWebSocket reads one HTTP request from conn, which lies on carrier. It returns the socket of
// the WebSocket that the request opens.
func acceptWebSocket(conn net.Conn, carrier *socket) (*socket, http.Header, error) {
	head := &io.LimitedReader{R: conn, N: maxHeaderBytes}
	in := bufio.NewReaderSize(head, idleReadSize)
	// Other bytes might never end their first line.
	if first, err := in.Peek(1); err != nil || first[0] != 'G' {
		return nil, nil, errors.Join(errNoWebSocket, err)
	}
	request, err := http.ReadRequest(in)
	if err != nil {
		return nil, nil, err
	}
	w := &upgrade{conn: &frameGuard{Conn: conn}, header: make(http.Header), buffers: bufio.NewReadWriter(in, bufio.NewWriter(conn))}
	// A caller must wait for the answer, and frames that came sooner would pass the guard.
	if !strings.EqualFold(request.Header.Get("Upgrade"), "websocket") || in.Buffered() > 0 {
		w.WriteHeader(http.StatusNotFound)
		return nil, nil, errNoWebSocket
	}
	// An Origin means nothing here, since a browser has no key that we would trust.
	ws, err := websocket.Accept(w, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, nil, err
	}
	return inside(ws, carrier), request.Header, nil
}

// An upgrade is the http.ResponseWriter of a connection's only request. Its answers have no body.
type upgrade struct {
	conn    net.Conn
	header  http.Header
	buffers *bufio.ReadWriter
}

func (u *upgrade) Header() http.Header { return u.header }

func (u *upgrade) Write(p []byte) (int, error) { return len(p), nil }

func (u *upgrade) WriteHeader(status int) {
	response := http.Response{StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Header: u.header, Close: status != http.StatusSwitchingProtocols}
	if response.Write(u.buffers) == nil {
		u.buffers.Flush()
	}
}

func (u *upgrade) Hijack() (net.Conn, *bufio.ReadWriter, error) { return u.conn, u.buffers, nil }

// A cleartext is a socket with no TLS on it, as a connection whose calls wait.
type cleartext struct{ *socket }

func (c cleartext) Read(p []byte) (int, error) {
	c.budget = recordBytes
	return c.socket.Read(p)
}

func (c cleartext) Write(p []byte) (int, error) {
	n, err := c.socket.Write(p)
	if err == nil && !c.awaitDrained() {
		return 0, net.ErrClosed
	}
	return n, err
}
