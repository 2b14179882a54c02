//go:build !js

package live

import (
	"context"
	"net/http"
	"strings"

	"github.com/coder/websocket"

	"tideline.example/driftwood/internal/platform/httpanswer"
)

// dialWebSocket returns the socket of a WebSocket that it opens on an HTTPS session.
func dialWebSocket(ctx context.Context, web session, address string) (*socket, error) {
	client := &http.Client{
		Transport:     oneExchange{&frameGuard{Conn: stream{web.socket, web.tls}}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	ws, _, err := websocket.Dial(ctx, "https://"+strings.TrimSuffix(address, ":443")+"/", &websocket.DialOptions{HTTPClient: client})
	if err != nil {
		return nil, err
	}
	return inside(ws, web.socket), nil
}

// oneExchange is an http.RoundTripper on a connection that is already open.
type oneExchange struct{ conn *frameGuard }

func (e oneExchange) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := request.Write(e.conn); err != nil {
		return nil, err
	}
	response, err := httpanswer.Read(e.conn.Conn, request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusSwitchingProtocols {
		response.Body = e.conn
	} else {
		response.Body = http.NoBody
	}
	return response, nil
}
