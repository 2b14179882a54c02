package localapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
)

// A Client calls the API on a Unix socket.
type Client struct{ transport http.Transport }

// NewClient returns a client for the first of some sockets that answers. It connects anew for each call.
func NewClient(paths ...string) *Client {
	return &Client{http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (conn net.Conn, err error) {
			for _, path := range paths {
				if conn, err = new(net.Dialer).DialContext(ctx, "unix", path); err == nil {
					break
				}
			}
			return conn, err
		},
	}}
}

// Stopped reports whether a call failed because the program behind the socket is gone.
func Stopped(err error) bool { return CodeOf(err) == CodeStopped || CodeOf(err) == CodeNoDraft }

// CodeOf returns the code of an Error, or "".
func CodeOf(err error) string {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

func broken(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return &Error{Message: err.Error(), Code: CodeStopped}
}

// Stream makes a call, and visits each line of its answer.
func (c *Client) Stream(ctx context.Context, method, path string, body []byte, visit func(line []byte) error) error {
	response, err := c.call(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return readLines(ctx, response, visit)
}

func (c *Client) call(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	return c.callWith(ctx, method, path, nil, bytes.NewReader(body))
}

func (c *Client) callWith(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, body)
	if err != nil {
		return nil, err
	}
	if err := checkPath(request.URL); err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	if httptrace.ContextClientTrace(ctx) != nil {
		request.Header.Set(sayStoredHeader, "true")
		request.Header.Set(sayHeldHeader, "true")
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, broken(ctx, err)
	}
	return response, nil
}

// Backup writes the device's backup to w.
func (c *Client) Backup(ctx context.Context, secrets []byte, w io.Writer) error {
	return c.Download(ctx, http.MethodPost, "/v1/backup", secrets, w)
}

// Download makes a call whose answer is a file, and writes that to w.
func (c *Client) Download(ctx context.Context, method, path string, body []byte, w io.Writer) error {
	return c.Read(ctx, method, path, body, func(file io.Reader) error {
		_, err := io.Copy(w, file)
		return err
	})
}

// Read is Download for a caller that reads the file itself.
func (c *Client) Read(ctx context.Context, method, path string, body []byte, use func(io.Reader) error) error {
	response, err := c.call(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return readLines(ctx, response, nil)
	}
	err = use(response.Body)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return broken(ctx, err)
	}
	return err
}

func readLines(ctx context.Context, response *http.Response, visit func(line []byte) error) error {
	for lines := bufio.NewReaderSize(response.Body, 32<<10); ; {
		line, err := lines.ReadBytes('\n')
		switch {
		case err == io.EOF && len(line) == 0 && response.StatusCode < http.StatusMultipleChoices:
			return nil
		case err != nil && (err != io.EOF || response.StatusCode < http.StatusMultipleChoices):
			return broken(ctx, err)
		case bytes.HasPrefix(line, []byte(`{"error":`)):
			refusal := new(Error)
			return errors.Join(json.Unmarshal(line, refusal), refusal)
		case response.StatusCode >= http.StatusMultipleChoices:
			return fmt.Errorf("the running device answered %s: restart it with this version", response.Status)
		case string(line) == storedLine && httptrace.ContextClientTrace(ctx) != nil:
			httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil)
		case string(line) == heldLine && httptrace.ContextClientTrace(ctx) != nil:
			httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, textproto.MIMEHeader{placeHeader: {"two_relays"}})
		case visit != nil:
			if err := visit(line); err != nil {
				return err
			}
		}
	}
}

// Each makes a call, and visits each object of its answer.
func Each[T any](ctx context.Context, c *Client, method, path string, body []byte, visit func(T) error) error {
	return c.Stream(ctx, method, path, body, func(line []byte) error {
		var object T
		if err := json.Unmarshal(line, &object); err != nil {
			return err
		}
		return visit(object)
	})
}

// One makes a call whose answer is one object.
func One[T any](ctx context.Context, c *Client, method, path string, body []byte) (object T, err error) {
	err = Each(ctx, c, method, path, body, func(o T) error { object = o; return nil })
	return object, err
}

// Roster returns the device's roster file.
func (c *Client) Roster(ctx context.Context) (file []byte, err error) {
	err = c.Stream(ctx, http.MethodGet, "/v1/roster", nil, func(line []byte) error { file = append(file, line...); return nil })
	return file, err
}
