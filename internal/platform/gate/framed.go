package gate

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"
)

// A browser can set no header, sees no status, and speaks only in WebSocket frames. So it names its target in the
// URL's query, which the bridges' web servers pass on as they are. The gate opens the WebSocket at once, and sends
// the status as its first two bytes. The link follows in binary messages.

const targetParameter = "to"

// connectFramed answers before it dials, since a browser opens only one WebSocket to a host at a time.
func (g *Gate) connectFramed(w http.ResponseWriter, r *http.Request, e Entrance) {
	// The secret path admits a caller, whatever page it runs in.
	ws, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return
	}
	near := framed{websocket.NetConn(context.Background(), ws, websocket.MessageBinary), ws}
	l, far, status := g.reach(r.Context(), e, r.URL.Query().Get(targetParameter))
	saying, cancel := context.WithTimeout(context.Background(), dialTime)
	defer cancel()
	err = ws.Write(saying, websocket.MessageBinary, binary.BigEndian.AppendUint16(nil, uint16(status)))
	switch {
	case l == nil:
		near.Close()
	case err != nil:
		near.Close()
		far.Close()
		l.end()
	default:
		l.carry(near, far)
	}
}

// A framed is a WebSocket that closes without waiting for its peer's farewell.
type framed struct {
	net.Conn
	ws *websocket.Conn
}

func (f framed) Close() error { return f.ws.CloseNow() }

// FramedURL is where a browser asks the gate behind an entrance for a link to target.
func FramedURL(entrance *url.URL, target string) string {
	return (&url.URL{Scheme: "wss", Host: entrance.Host, Path: entrance.Path, RawQuery: url.Values{targetParameter: {target}}.Encode()}).String()
}

// OpenFramed is Open for a WebSocket that a browser has opened at a FramedURL.
func OpenFramed(ctx context.Context, socket net.Conn) (net.Conn, error) {
	return await(ctx, socket, func() error {
		var status [2]byte
		if _, err := io.ReadFull(socket, status[:]); err != nil {
			return err
		}
		return refusal(int(binary.BigEndian.Uint16(status[:])))
	})
}
