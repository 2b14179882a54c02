// Package httpanswer reads the answer to a request that opens a tunnel: a CONNECT, or an upgrade to a WebSocket.
package httpanswer

import (
	"bufio"
	"io"
	"net/http"
)

const maxHeaderBytes = 16 << 10

// Read returns the final answer, past any interim answers (RFC 9110, section 15.2).
// The caller must speak first inside the tunnel, or the buffer could swallow what the other end says.
func Read(conn io.Reader, request *http.Request) (*http.Response, error) {
	in := bufio.NewReader(io.LimitReader(conn, maxHeaderBytes))
	for {
		response, err := http.ReadResponse(in, request)
		if err != nil || response.StatusCode/100 != 1 || response.StatusCode == http.StatusSwitchingProtocols {
			return response, err
		}
	}
}
