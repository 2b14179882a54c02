package live

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
)

func TestABrowserChecksTheWebCertificateAndLinksNeverSeeIt(t *testing.T) {
	lender := httptest.NewTLSServer(http.NotFoundHandler()) // its client checks its certificate
	defer lender.Close()
	var shown atomic.Int32
	server := start(t, Config{WebCertificate: func(*tls.ClientHelloInfo) *tls.Certificate {
		shown.Add(1)
		return &lender.TLS.Certificates[0]
	}}, echo)

	checkEcho(t, connect(t, server.route))
	if shown.Load() != 0 {
		t.Fatal("a link was shown the web certificate, which costs it a WebSocket")
	}

	browser := start(t, Config{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		ws, _, err := websocket.Dial(ctx, "wss://"+address+"/", &websocket.DialOptions{HTTPClient: lender.Client()})
		if err != nil {
			t.Errorf("the browser gave no connection: %v", err)
			return nil, err
		}
		return websocket.NetConn(t.Context(), ws, websocket.MessageBinary), nil
	}}, echo)
	if peer := browser.dial(t, server.route).Peer(); peer != server.route.Key {
		t.Errorf("the link inside is to %v", peer)
	}
}
