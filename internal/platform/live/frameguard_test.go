package live

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"
)

// upgraded returns a connection on which a WebSocket is open, in clear.
func upgraded(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	must(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	if response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(response.Status)
	}
	return conn
}

func TestAWebSocketThatBringsNothingIsClosed(t *testing.T) {
	const mask = "\x00\x00\x00\x00"
	for name, frames := range map[string]string{
		"pings":           strings.Repeat("\x89\x80"+mask, 500),
		"full pings":      strings.Repeat("\x89\xfd"+mask+string(bytes.Repeat([]byte{1}, 125)), 500),
		"pongs":           strings.Repeat("\x8a\x80"+mask, 500),
		"empty messages":  strings.Repeat("\x82\x80"+mask, 500),
		"empty fragments": "\x02\x80" + mask + strings.Repeat("\x00\x80"+mask, 500),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := start(t, Config{}, echo)
			io.WriteString(upgraded(t, server.route.Addresses[0]), frames)
			eventually(t, "the server hangs up", func() bool { return server.Stats().Connections == 0 })
		})
	}
}

func TestAWebSocketThatHasEndedIsFreed(t *testing.T) {
	listener, carriers := listen(t), make(chan weak.Pointer[socket])
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		carrier := newSocket(conn, new(counters), new(account))
		if inner, _, err := acceptWebSocket(cleartext{carrier}, carrier); err == nil {
			inner.fill()
		}
		carrier.Close()
		carriers <- weak.Make(carrier)
	}()
	upgraded(t, listener.Addr().String()).Close()
	carrier := next(t, carriers)
	eventually(t, "its memory is freed", func() bool { runtime.GC(); return carrier.Value() == nil })
}
