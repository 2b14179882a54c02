// Package mirror asks a web server for its roster. Devices, relays and the tools that check a mirror all
// use it, so a check sees what a device would.
//
// Only a roster's own bytes say that nothing has changed. A date or a tag of the server's could come from
// anyone on the way, or outlive its file, and would then hide every later roster.
package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/roster"
)

const (
	longestRequest = 5 * time.Minute // a large roster at 2 kbit/s
	maxRedirects   = 8
	// A file ends in its roster's signature, which no other roster has.
	signatureBytes, tailBytes = 92, 128
)

// A Client asks one mirror, one request at a time.
type Client struct {
	url string
	web *egress.Web

	// Of the last sound roster that the mirror served.
	tag       string
	signature []byte // nil if the mirror knows our tags, or serves no part of a file

	wholeOnly bool // it has answered a request for a part with the whole
}

// New returns the client of a mirror or a recovery address.
func New(out *egress.Dialer, url string) *Client { return &Client{url: url, web: out.Web()} }

// HangUp closes the connection that is kept between requests. It may be called at any time.
func (c *Client) HangUp() { c.web.HangUp() }

// An Answer is what a mirror said, or something in its place.
type Answer struct {
	Status int    // zero if nothing answered
	Body   []byte // nil if nothing has changed
	Date   time.Time
	Plain  bool // some step had no TLS, so anyone may have answered

	header http.Header
}

// Get returns the mirror's file. There is no body if that is the roster whose ETag is held, or the one that the
// mirror last served to this client.
func (c *Client) Get(ctx context.Context, held string) (Answer, error) {
	for {
		a, err := c.get(ctx, held)
		_, misshapen := roster.ReadNotes(a.Body)
		if !c.web.Judge(err == nil && (a.Body == nil || misshapen == nil)) {
			return a, err
		}
	}
}

func (c *Client) get(ctx context.Context, held string) (Answer, error) {
	header := http.Header{}
	tags := held
	if c.tag != held {
		tags = strings.Trim(held+","+c.tag, ",")
	}
	if tags != "" {
		header.Set("If-None-Match", tags)
	}
	if c.signature != nil {
		header.Set("Range", fmt.Sprint("bytes=-", tailBytes))
	}
	a, err := c.exchange(ctx, http.MethodGet, header, nil)
	partial := a.Status == http.StatusPartialContent && c.signature != nil
	switch {
	case err != nil:
		c.signature = nil // a firewall may drop a request for a part
	case a.Status == http.StatusNotModified && tags != "", partial && bytes.Contains(a.Body, c.signature):
		a.Body = nil
	case c.signature != nil && a.Status != http.StatusOK: // the file has changed, or the server refuses parts
		c.signature = nil
		return c.get(ctx, held)
	case a.Status != http.StatusOK:
		err = refusal(a.Status)
	case len(a.Body) == 0:
		err = errors.New("the mirror's file is empty")
	default:
		c.wholeOnly = c.wholeOnly || c.signature != nil && bytes.Contains(a.Body, c.signature)
		c.remember(a)
	}
	if err != nil {
		a.Body = nil
	}
	return a, err
}

func (c *Client) remember(a Answer) {
	c.tag, c.signature = "", nil
	served, err := roster.Parse(a.Body)
	if err != nil {
		return
	}
	c.tag = served.ETag()
	text := bytes.TrimSpace(served.Bytes())
	signature := text[len(text)-signatureBytes:]
	// A server that compresses may not say that it serves parts. Asking for one costs the compression.
	parts := a.header.Get("Accept-Ranges") == "bytes" || a.header.Get("Content-Length") == ""
	if parts && !c.wholeOnly && a.header.Get("ETag") != c.tag && bytes.Contains(a.Body[len(a.Body)-tailBytes:], signature) {
		c.signature = signature
	}
}

// Put offers the mirror a roster. Its status says little, since some servers take any PUT and store nothing.
func (c *Client) Put(ctx context.Context, data []byte) (status int, err error) {
	a, err := c.exchange(ctx, http.MethodPut, http.Header{}, bytes.NewReader(data))
	return a.Status, err
}

func refusal(status int) error {
	return fmt.Errorf("the mirror answered %d %s", status, http.StatusText(status))
}

func (c *Client) exchange(ctx context.Context, method string, header http.Header, body io.Reader) (a Answer, _ error) {
	request, err := http.NewRequestWithContext(ctx, method, c.url, body)
	if err != nil {
		return a, err
	}
	// No cache on the way may answer for the mirror, and one that ends TLS can.
	header.Set("Cache-Control", "no-cache")
	request.Header = header
	a.Plain = request.URL.Scheme != "https"
	response, err := (&http.Client{Transport: c.web, Timeout: longestRequest, CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
		a.Status, a.Plain = next.Response.StatusCode, a.Plain || next.URL.Scheme != "https"
		if len(earlier) > maxRedirects {
			return errors.New("it redirects in a circle")
		}
		return nil
	}}).Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	a.Status, a.header = response.StatusCode, response.Header
	a.Date, _ = http.ParseTime(response.Header.Get("Date"))
	a.Body, err = io.ReadAll(io.LimitReader(response.Body, roster.MaxSize+1))
	if len(a.Body) > roster.MaxSize {
		err = errors.New("the mirror's file is too large to be a roster")
	}
	return a, err
}
