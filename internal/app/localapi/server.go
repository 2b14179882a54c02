// Package localapi is the HTTP interface of a running device, for the commands, the chat page
// and scripts on the same machine. docs/local-api.md is its manual.
//
// The handler trusts every caller, so it is served only behind a guard: a socket in the
// device's own folder, or package localweb.
package localapi

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/roster"
)

// A Proxy is the one that a device connects through.
type Proxy struct {
	URL string `json:"url,omitempty"`
}

type server struct {
	device *device.Device
	drafts drafts
}

// Handler serves the paths under /v1/.
func Handler(d *device.Device) http.Handler {
	s := &server{device: d}
	mux := http.NewServeMux()
	s.routeOutbox(mux)
	s.routeConversations(mux)
	s.routeUnsent(mux)
	s.routeBridges(mux)
	s.routeTeams(mux)
	s.routeRollCalls(mux)
	s.routeHelp(mux)
	s.routeDirectory(mux)
	s.routeAttachments(mux)
	s.routeCamp(mux)
	mux.Handle("GET /v1/status", route(s.status, "catch_up", "timeout"))
	mux.Handle("POST /v1/send", route(s.attaching(s.send), "attach", "to", "team", "id", "wait", "timeout", "lookup", "expires_in", "reply_to", "location", "ends_draft"))
	mux.Handle("POST /v1/alert", route(s.attaching(s.alert), "attach", "id", "wait", "timeout", "expires_in", "location"))
	mux.Handle("POST /v1/outbox/{pos}/cancel", route(takeBack(s.device.Cancel)))
	mux.Handle("POST /v1/outbox/{pos}/give-up", route(takeBack(s.device.GiveUp)))
	mux.Handle("GET /v1/inbox", route(s.inbox, "after", "after_id", "cursor", "limit", "max_body", "follow"))
	mux.Handle("GET /v1/inbox/{pos}/body", route(s.inboxBody))
	mux.Handle("DELETE /v1/inbox/{positions}", route(s.delete))
	mux.Handle("DELETE /v1/inbox", route(s.deleteThrough, "through", "through_id", "cursor"))
	mux.Handle("DELETE /v1/outbox/{positions}", route(s.deleteSent))
	mux.Handle("DELETE /v1/outbox", route(s.deleteSentThrough, "through"))
	mux.Handle("POST /v1/passphrase", route(s.protect))
	mux.Handle("POST /v1/backup", route(s.backup))
	mux.Handle("POST /v1/recover", route(s.recover))
	mux.Handle("POST /v1/wipe", route(s.wipe, "yes"))
	mux.Handle("GET /v1/location", route(readLocation, "location"))
	mux.Handle("GET /v1/gaps", route(s.gaps))
	mux.Handle("GET /v1/contacts", route(s.contacts, "match"))
	mux.Handle("POST /v1/contacts/{name}/confirm", route(s.confirmKey, "key"))
	mux.Handle("POST /v1/contacts/{name}/lookup", route(s.lookUp))
	mux.Handle("GET /v1/events", route(s.events, "max_body"))
	mux.Handle("GET /v1/roster", route(s.exportRoster))
	mux.Handle("POST /v1/roster", route(s.importRoster))
	mux.Handle("GET /v1/proxy", route(func(c *call) error { return c.line(Proxy{d.Proxy()}) }))
	mux.Handle("POST /v1/ask-relays", route(s.askRelays, "timeout"))
	mux.Handle("POST /v1/network-changed", route(func(*call) error { d.NetworkChanged(); return nil }))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		newCall(w, r).fail(&Error{fmt.Sprintf("this device has no call %s %s: check the method and the path, or restart it after an upgrade", r.Method, r.URL.Path), "unknown_call", http.StatusNotFound})
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkPath(r.URL); err != nil {
			newCall(w, r).fail(err)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func (s *server) status(c *call) error {
	t, err := c.terms()
	if err != nil {
		return err
	}
	behind, err := s.catchUp(c, t.deadline)
	if err != nil {
		return err
	}
	status, err := s.device.Status()
	if err != nil {
		return err
	}
	line := StatusOf(status)
	line.Lending, line.Behind = s.device.Lending(), behind
	return c.line(line)
}

// catchUp takes in the texts that wait at the relays, if the call asks for that, and reports whether some may be left.
func (s *server) catchUp(c *call, deadline time.Time) (behind bool, err error) {
	if asked, err := c.flag("catch_up"); err != nil || !asked {
		return false, err
	}
	ctx, cancel := context.WithDeadline(c.Context(), deadline)
	defer cancel()
	caughtUp, err := s.device.CatchUp(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return true, nil
	}
	return !caughtUp, err
}

func (c *call) span() (after, limit uint64, err error) {
	after, afterErr := c.number("after", 0)
	limit, limitErr := c.number("limit", math.MaxUint64)
	return after, limit, errors.Join(afterErr, limitErr)
}

func (s *server) inbox(c *call) error {
	after, limit, spanErr := c.span()
	follow, followErr := c.flag("follow")
	maxBody, err := c.number("max_body", device.MaxBody)
	if err := errors.Join(spanErr, followErr, err); err != nil || limit == 0 {
		return err
	}
	after, err = s.inboxPosition(c, after, "after", "after_id")
	if err != nil {
		return err
	}
	messages := s.device.Messages(after)
	if follow {
		messages = s.device.Follow(c.Context(), after)
		c.flush()
	}
	for message, err := range messages {
		if err == nil {
			err = c.line(incoming(message, maxBody))
		}
		limit--
		if err != nil || limit == 0 {
			return err
		}
		if follow {
			c.flush()
		}
	}
	return nil
}

// inboxPosition checks the place in the inbox that a call names: by a cursor, or by a position and perhaps an id.
func (s *server) inboxPosition(c *call, pos uint64, posName, idName string) (uint64, error) {
	if !c.query.Has("cursor") {
		return pos, s.device.CheckPosition(pos, c.query.Get(idName))
	}
	if c.query.Has(posName) || c.query.Has(idName) {
		return 0, badRequest("give cursor or %s, not both", posName)
	}
	return s.device.Resume(c.query.Get("cursor"))
}

func (s *server) inboxBody(c *call) error {
	pos, err := c.number("pos", 0)
	if err != nil {
		return err
	}
	message, err := s.device.Incoming(pos)
	if err != nil {
		return err
	}
	if message.Unreadable != device.Readable {
		return &Error{"this version cannot read that message", "unreadable", http.StatusConflict}
	}
	ServeBody(c.w, message.Body)
	return nil
}

// ServeBody answers with a message's body. A browser may show it only if it is a plain
// picture; anything else, which could hold a script, is a download.
func ServeBody(w http.ResponseWriter, body []byte) {
	kind := http.DetectContentType(body)
	if !slices.Contains([]string{"image/jpeg", "image/png", "image/gif", "image/webp"}, kind) {
		kind = "application/octet-stream"
		w.Header().Set("Content-Disposition", "attachment")
	}
	w.Header().Set("Content-Type", kind)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Write(body)
}

func (s *server) delete(c *call) error {
	positions, err := c.positions()
	if err != nil {
		return err
	}
	return s.device.Delete(c.Context(), positions...)
}

func (s *server) deleteThrough(c *call) error {
	last, err := c.number("through", 0)
	if err != nil || (last == 0 && c.query.Get("cursor") == "") {
		return badRequest("through must be the last position to delete, or cursor that message's")
	}
	last, err = s.inboxPosition(c, last, "through", "through_id")
	if err != nil {
		return err
	}
	return s.device.DeleteThrough(c.Context(), last)
}

func (s *server) gaps(c *call) error {
	gaps, err := s.device.Gaps()
	for _, g := range gaps {
		c.line(gap(g))
	}
	return err
}

func (s *server) exportRoster(c *call) error {
	data, err := s.device.ExportRoster()
	if err == nil {
		c.w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, err = c.w.Write(data)
	}
	return err
}

func (s *server) importRoster(c *call) error {
	data, err := c.body(roster.MaxSize)
	if err != nil {
		return badRequest("that is too large to be a roster, or was cut short")
	}
	if err := s.device.ImportRoster(c.Context(), data); err != nil {
		if refusal := asError(err); refusal.Code != CodeStopped {
			return &Error{refusal.Message, "roster_refused", http.StatusUnprocessableEntity}
		}
		return err
	}
	return s.status(c)
}
