package localapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"tideline.example/driftwood/device"
)

// A call is one request, and its answer as lines of JSON.
type call struct {
	*http.Request
	w        http.ResponseWriter
	query    url.Values
	lines    *json.Encoder
	answered bool
	files    []device.File // to be attached
	stored   bool          // the message that it sends is
}

func newCall(w http.ResponseWriter, r *http.Request) *call {
	w.Header().Set("Content-Type", "application/x-ndjson")
	c := &call{Request: r, w: w, lines: json.NewEncoder(w)}
	c.lines.SetEscapeHTML(false)
	return c
}

// route serves a call that takes the named query parameters. Others are refused, since a
// mistyped "wait" would pass for success.
func route(serve func(*call) error, parameters ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := newCall(w, r)
		err := c.parseQuery(parameters)
		if err == nil {
			err = serve(c)
		}
		if err != nil {
			c.fail(err)
		}
	}
}

// checkPath refuses what a mux would answer with a redirect, which a caller could take for success.
func checkPath(u *url.URL) error {
	if escaped := u.EscapedPath(); escaped != "/" && path.Clean(escaped) != strings.TrimSuffix(escaped, "/") {
		return badRequest("a name or an id in %s is empty, or only dots", u.Path)
	}
	return nil
}

func (c *call) parseQuery(parameters []string) (err error) {
	if c.query, err = url.ParseQuery(c.URL.RawQuery); err != nil {
		return badRequest("%v: percent-encode the values", err)
	}
	for name, values := range c.query {
		switch {
		case !slices.Contains(parameters, name):
			return badRequest("%q is not a parameter of this call, which takes: %s", name, strings.Join(parameters, ", "))
		case len(values) > 1:
			return badRequest("%s is given more than once", name)
		case values[0] == "" && name != "follow":
			return badRequest("the value of %s is empty", name)
		}
	}
	return nil
}

// fail ends the answer with an error, which sets the HTTP status only if it is the first line.
func (c *call) fail(err error) {
	e := asError(err)
	if !c.answered {
		c.w.WriteHeader(e.status)
	}
	c.line(e)
}

func (c *call) line(object any) error {
	c.answered = true
	return c.lines.Encode(object)
}

// flush sends the lines so far.
func (c *call) flush() error {
	c.answered = true
	return http.NewResponseController(c.w).Flush()
}

// number reads a parameter of the path or the query.
func (c *call) number(name string, absent uint64) (uint64, error) {
	text := c.PathValue(name) + c.query.Get(name)
	if text == "" {
		return absent, nil
	}
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, badRequest("%s must be a whole number, not %q", name, text)
	}
	return n, nil
}

// flag reads a parameter that is on if it stands alone.
func (c *call) flag(name string) (bool, error) {
	text := c.query.Get(name)
	if text == "" {
		return c.query.Has(name), nil
	}
	on, err := strconv.ParseBool(text)
	if err != nil {
		return false, badRequest("%s must be true or false, not %q", name, text)
	}
	return on, nil
}

func (c *call) body(limit int64) ([]byte, error) {
	if c.ContentLength > limit {
		// A client that is still writing would see a broken pipe, and not the reason.
		io.CopyN(io.Discard, c.Body, 8*limit)
		return nil, device.ErrTooLarge
	}
	// io.ReadAll would need twice the memory of a large body.
	data := bytes.NewBuffer(make([]byte, 0, max(c.ContentLength, 0)+bytes.MinRead))
	_, err := data.ReadFrom(http.MaxBytesReader(c.w, c.Body, limit))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = device.ErrTooLarge
	}
	return data.Bytes(), err
}
