package gate

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"tideline.example/driftwood/internal/platform/httpanswer"
	"tideline.example/driftwood/internal/protocol/host"
)

var errUnreachable = errors.New("the gate cannot reach that address")

// A gate's refusals. Each shows that the way to the gate works. Their statuses are none that a web
// server gives for a gate that it cannot reach.
const (
	statusUnlisted    = http.StatusForbidden
	statusUnreachable = http.StatusFailedDependency
	statusBusy        = http.StatusTooManyRequests

	targetHeader = "X-Target"
)

// Open asks the gate behind a bridge or a lender for a link to target, which is HOST:PORT as the roster spells it.
// conn leads to the URL's server, and has been through TLS. The caller speaks first on the link. If Open fails, it closes conn.
func Open(ctx context.Context, conn net.Conn, entrance *url.URL, target string) (net.Conn, error) {
	return await(ctx, conn, func() error { return askForLink(conn, entrance, target) })
}

// await returns conn if the gate's answer, which ask waits for, is a link. Otherwise it closes conn.
func await(ctx context.Context, conn net.Conn, ask func() error) (net.Conn, error) {
	stop := context.AfterFunc(ctx, func() { hangUp(conn) })
	err := ask()
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		hangUp(conn)
		return nil, err
	}
	return conn, nil
}

func askForLink(conn net.Conn, entrance *url.URL, target string) error {
	var nonce [16]byte
	rand.Read(nonce[:])
	request := &http.Request{Method: http.MethodGet, URL: entrance, Header: http.Header{
		"Connection":            {"Upgrade"},
		"Upgrade":               {"websocket"},
		"Sec-Websocket-Version": {"13"},
		"Sec-Websocket-Key":     {base64.StdEncoding.EncodeToString(nonce[:])},
		"User-Agent":            {""},
		targetHeader:            {target},
	}}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := httpanswer.Read(conn, request)
	if err != nil {
		return err
	}
	return refusal(response.StatusCode)
}

// refusal is nil for the status that opens a link.
func refusal(status int) error {
	switch status {
	case http.StatusSwitchingProtocols:
		return nil
	case statusUnlisted:
		return host.ErrUnlisted
	case statusUnreachable:
		return errUnreachable
	case statusBusy:
		return host.ErrGateBusy
	}
	return fmt.Errorf("no gate answers there (HTTP status %d)", status)
}
