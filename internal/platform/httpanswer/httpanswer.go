// Package httpanswer reads what net/http does not: the answer to a request that opens a tunnel, and the pause that one asks for.
package httpanswer

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"time"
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

// RetryAfter returns the pause that an answer asks for, in seconds or as a date (RFC 9110, section 10.2.3), or zero.
func RetryAfter(header http.Header) time.Duration {
	asked := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(asked, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, _ := http.ParseTime(asked)
	return max(time.Until(until), 0)
}
