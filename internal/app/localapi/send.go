package localapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// Limits on what one call may send.
const (
	MaxKey        = 128
	MaxRecipients = 50_000
	maxAlertJSON  = 6*device.MaxBody + 80*MaxRecipients
)

// terms are what a caller asks of a send.
type terms struct {
	device.Terms
	wait     device.State
	deadline time.Time
	lookup   bool // ask the relays about the name before anything is stored
}

func (c *call) terms() (terms, error) {
	t := terms{Terms: device.Terms{Key: c.query.Get("id"), ReplyTo: c.query.Get("reply_to"), Attachments: c.files}}
	if len(t.Key) > MaxKey {
		return t, badRequest("an id may have at most %d bytes", MaxKey)
	}
	states := []device.State{device.Queued, device.Saved, device.Delivered}
	wait := cmp.Or(c.query.Get("wait"), device.Saved.String())
	i := slices.IndexFunc(states, func(s device.State) bool { return s.String() == wait })
	if i < 0 {
		return t, badRequest("wait must be queued, saved or delivered, not %q", wait)
	}
	timeout, err := time.ParseDuration(cmp.Or(c.query.Get("timeout"), "1m"))
	if err != nil {
		return t, badRequest("timeout must be a duration such as 30s or 5m")
	}
	if c.query.Has("expires_in") {
		t.ExpiresIn, err = time.ParseDuration(c.query.Get("expires_in"))
		if err != nil || t.ExpiresIn < time.Second || t.ExpiresIn > device.LongestLife {
			return t, badRequest("expires_in must be a duration such as 24h: %v", device.ErrBadLife)
		}
	}
	if c.query.Has("location") {
		t.Location, err = ParseLocation(c.query.Get("location"))
		if err != nil {
			return t, err
		}
	}
	t.EndsDraft = c.query.Get("ends_draft")
	t.wait, t.deadline = states[i], time.Now().Add(timeout)
	t.lookup, err = c.flag("lookup")
	t.lookup = t.lookup || !c.query.Has("lookup")
	return t, err
}

func (s *server) store(ctx context.Context, to string, body []byte, t terms) (device.Outgoing, error) {
	if t.lookup {
		return s.device.SendCheckedWith(ctx, to, body, t.Terms, time.Until(t.deadline))
	}
	// A caller that has gone still wants the message stored.
	return s.device.SendWith(context.WithoutCancel(ctx), to, body, t.Terms)
}

// takeBack serves a call that ends the message at a position.
func takeBack(end func(context.Context, uint64) (device.Outgoing, error)) func(*call) error {
	return func(c *call) error {
		pos, err := c.number("pos", 0)
		if err != nil {
			return err
		}
		ended, err := end(c.Context(), pos)
		if err != nil {
			return err
		}
		return c.line(outgoing(ended))
	}
}

// Not every client can pass over an interim answer, so only one that sends this header gets it.
const sayStoredHeader = "Say-Stored"

// sayStored lets a caller know, if the device stops during the wait, that its message is in the outbox.
func (c *call) sayStored() {
	c.stored = true
	if c.Header.Get(sayStoredHeader) != "" {
		c.w.WriteHeader(http.StatusProcessing)
	}
}

// A list may have had some of its results by then, so it is told by a line.
const storedLine = `{"stored":true}` + "\n"

func (c *call) sayListStored() {
	if c.Header.Get(sayStoredHeader) != "" {
		io.WriteString(c.w, storedLine)
		c.flush()
	}
}

// placeHeader comes with a second interim answer.
const placeHeader = "Place"

// soon is how long a message that two relays have may take to be saved, before its caller is told of them.
const soon = 250 * time.Millisecond

// sayHeld lets a caller know that two relays have its message, if that is not saved soon after.
func (s *server) sayHeld(ctx context.Context, c *call, pos uint64) {
	if o, err := s.device.WaitForTwoRelays(ctx, pos); err != nil || o.State != device.Queued {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, soon)
	defer cancel()
	if o, _ := s.device.Wait(ctx, pos, device.Saved); o.Where.Place == device.WithTwoRelays {
		c.w.Header().Set(placeHeader, WhereaboutsOf(o.Where).Place)
		c.w.WriteHeader(http.StatusProcessing)
		c.w.Header().Del(placeHeader)
	}
}

// OnStored returns a context in which a send calls stored, from any goroutine, before it waits. A send to one name or a team may
// later call held: two relays have the message, and it is not saved yet.
func OnStored(ctx context.Context, stored, held func()) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
		if header.Get(placeHeader) != "" {
			held()
		} else {
			stored()
		}
		return nil
	}})
}

// deliver stores one message and waits for it. The deadline bounds only the waiting, so that
// a timeout always means that the message is in the outbox.
func (s *server) deliver(c *call, to string, body []byte, t terms) (Outgoing, error) {
	o, err := s.store(c.Context(), to, body, t)
	if err != nil {
		return Outgoing{}, err
	}
	c.sayStored()
	ctx, cancel := context.WithDeadline(c.Context(), t.deadline)
	defer cancel()
	if t.wait > device.Queued && c.Header.Get(sayStoredHeader) != "" {
		s.sayHeld(ctx, c, o.Pos)
	}
	o, err = s.device.WaitFor(ctx, o, t.wait)
	result := outgoing(o)
	result.KeyChanged, _ = s.device.Contacts().KeyChanged(to) // a device that has stopped says so in err
	if errors.Is(err, context.DeadlineExceeded) {
		result.Code, err = CodeTimeout, nil
	}
	return result, err
}

func (s *server) send(c *call) error {
	t, err := c.terms()
	if err != nil {
		return err
	}
	if c.query.Has("team") {
		return s.post(c, t)
	}
	to := c.query.Get("to")
	if err := roster.CheckName(to); err != nil {
		return badRequest("to: %v", err)
	}
	body, err := c.body(device.MaxBody)
	if err != nil {
		return err
	}
	result, err := s.deliver(c, to, body, t)
	if err != nil {
		return err
	}
	if result.Code == CodeTimeout {
		c.w.WriteHeader(http.StatusAccepted)
	}
	return c.line(result)
}

// alert answers with a line for each recipient, as soon as that one's fate is known.
func (s *server) alert(c *call) error {
	t, err := c.terms()
	if err != nil {
		return err
	}
	names, body, err := c.readAlert()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(c.Context(), t.deadline)
	defer cancel()
	return c.results(s.device.SendToListThen(ctx, names, body, t.Terms, t.lookup, t.wait, c.sayListStored))
}

// post answers as alert does.
func (s *server) post(c *call, t terms) error {
	if c.query.Has("to") {
		return badRequest("give either to or team")
	}
	body, err := c.body(device.MaxBody)
	if err != nil {
		return err
	}
	first, err := s.device.Teams().Post(c.Context(), c.query.Get("team"), body, t.Terms)
	if err != nil {
		return err
	}
	if first.Erased && first.Post == "" { // nothing of it is left to wait for
		line := outgoing(first)
		switch first.State {
		case device.Cancelled:
			line.Code = CodeCancelled
		case device.Abandoned:
			line.Code = CodeAbandoned
		}
		return c.line(line)
	}
	c.sayStored()
	ctx, cancel := context.WithDeadline(c.Context(), t.deadline)
	defer cancel()
	results := s.device.Posts().Wait(ctx, first.Post, t.wait)
	if t.wait > device.Queued && c.Header.Get(sayHeldHeader) != "" {
		results = s.sayingPostHeld(c, first.Post, results)
	}
	return c.results(results)
}

// results ends with an error if any message's fate is unknown, since it may well be stored.
func (c *call) results(results iter.Seq2[device.Result, error]) (unknown error) {
	for r, err := range results {
		if err != nil {
			return err
		}
		c.stored = true // a list goes on being stored, whatever becomes of its caller
		line := outgoing(r.Outgoing)
		line.KeyChanged, line.Code = r.KeyChanged, CodeFor(r.Err)
		switch {
		case line.Code == CodeStopped:
			return device.ErrClosed
		case errors.Is(r.Err, device.ErrUnwritten):
			unknown = r.Err
			continue
		case r.Err != nil && !r.Erased && r.Pos == 0:
			line = Outgoing{To: r.To, State: Refused, Size: r.Size, Reason: r.Err.Error(), Code: line.Code}
		}
		c.line(line)
		if !r.More {
			c.flush()
		}
	}
	return unknown
}

func (c *call) jsonText(limit int64) ([]byte, error) {
	data, err := c.body(limit)
	if err != nil {
		return nil, err
	}
	data = text.Decode(data)
	if !utf8.Valid(data) {
		return nil, badRequest("the JSON is not UTF-8, so some of its letters would be lost")
	}
	return data, nil
}

// readJSON reads a request that is one object, like the example.
func (c *call) readJSON(limit int64, object any, example string) error {
	data, err := c.jsonText(limit)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(object); err != nil {
		return badRequest("expected JSON such as %s: %v", example, err)
	}
	if decoder.More() {
		return badRequest("a call takes one object, and there is more after it")
	}
	return checkRepeats(data)
}

// unread stands for a value that is skipped.
type unread struct{}

func (*unread) UnmarshalJSON([]byte) error { return nil }

// readAlert does without readJSON's decoder, whose buffer would take three times the memory of a large body.
func (c *call) readAlert() (names []string, body []byte, err error) {
	const expected = `expected JSON such as {"to":["amina","bilal"],"body":"text"}`
	data, err := c.jsonText(maxAlertJSON)
	if err != nil {
		return nil, nil, err
	}
	var alert Alert
	var fields map[string]unread
	if err := json.Unmarshal(data, &alert); err != nil {
		return nil, nil, badRequest("%s: %v", expected, err)
	}
	if err := json.Unmarshal(data, &fields); err != nil {
		return nil, nil, badRequest("%s: %v", expected, err)
	}
	for field := range fields {
		if !slices.Contains([]string{"to", "body", "body_base64"}, strings.ToLower(field)) {
			return nil, nil, badRequest("%s: unknown field %q", expected, field)
		}
	}
	if err := checkRepeats(data); err != nil {
		return nil, nil, err
	}
	names, body = slices.Compact(slices.Sorted(slices.Values(alert.To))), alert.Bytes()
	switch {
	case (alert.Text == nil) == (alert.Base64 == nil):
		return nil, nil, badRequest("give either body or body_base64")
	case len(body) > device.MaxBody:
		return nil, nil, device.ErrTooLarge
	case len(names) == 0 || len(names) > MaxRecipients:
		return nil, nil, badRequest("an alert needs from 1 to %d recipients, not %d", MaxRecipients, len(names))
	}
	for _, name := range names {
		if err := roster.CheckName(name); err != nil {
			return nil, nil, badRequest("to: %v", err)
		}
	}
	return names, body, nil
}
