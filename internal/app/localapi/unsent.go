package localapi

import (
	"context"
	"math"
	"net/http"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/device"
)

// Unsent is a message that waits for its user's word.
type Unsent struct {
	Key         string       `json:"id"`
	Text        string       `json:"body"`
	Written     time.Time    `json:"written"`
	ReplyTo     string       `json:"reply_to,omitempty"`
	Location    *Location    `json:"location,omitempty"`
	ExpiresIn   string       `json:"expires_in,omitempty"`
	Attachments []Attachment `json:"attachments,omitempty"`
	Unkept      int          `json:"unkept,omitempty"`
	Reason      string       `json:"reason,omitempty"`
	KeyChanged  bool         `json:"key_changed,omitempty"` // that is the reason
	Started     bool         `json:"started,omitempty"`
}

func unsent(m device.UnsentMessage) Unsent {
	shown := Unsent{
		Key: m.Terms.Key, Text: m.Text, Written: m.Written.UTC(), ReplyTo: m.Terms.ReplyTo, Location: (*Location)(m.Terms.Location),
		ExpiresIn: seconds(m.Terms.ExpiresIn), Unkept: m.Unkept, Reason: m.Refusal, KeyChanged: m.Refusal == device.ErrKeyChanged.Error(), Started: m.Started,
	}
	for _, file := range m.Terms.Attachments {
		shown.Attachments = append(shown.Attachments, Attachment{Name: file.Name, Type: file.Type, Size: file.Blob.Size, State: device.Pending.String(), Preview: file.Preview})
	}
	return shown
}

func (s *server) routeUnsent(mux *http.ServeMux) {
	const all, one = "/v1/conversations/{id}/unsent", "/v1/conversations/{id}/unsent/{key}"
	mux.Handle("GET "+all, route(about(s.listUnsent)))
	mux.Handle("POST "+all, route(about(s.keepUnsent), "id", "reply_to", "location", "expires_in", "unkept", "ends_draft"))
	mux.Handle("PUT "+one+"/attachments", route(s.attaching(about(s.completeUnsent)), "attach"))
	mux.Handle("GET "+one+"/attachments/{index}", route(about(s.unsentAttachment)))
	mux.Handle("POST "+one+"/send", route(about(s.sendUnsent)))
	mux.Handle("POST "+one+"/start", route(about(s.startUnsent), "check"))
	mux.Handle("DELETE "+one, route(about(func(c *call, id string) error { return s.device.Unsent().Delete(c.Context(), id, c.PathValue("key")) })))
}

func (s *server) listUnsent(c *call, id string) error {
	for m, err := range s.device.Unsent().List(id) {
		if err == nil {
			err = c.line(unsent(m))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *server) keepUnsent(c *call, id string) error {
	t, err := c.terms()
	if err != nil {
		return err
	}
	if t.Key == "" || t.Key == "." || t.Key == ".." { // a path could not name it
		return badRequest("an unsent message needs an id, which must not be only dots")
	}
	unkept, err := c.number("unkept", 0)
	if err != nil {
		return err
	}
	typed, err := c.body(device.MaxBody)
	if err != nil {
		return err
	}
	if !utf8.Valid(typed) {
		return badRequest("an unsent message must be UTF-8 text")
	}
	// A caller that has gone still wants the message kept.
	return s.device.Unsent().Keep(context.WithoutCancel(c.Context()), id, device.UnsentMessage{Text: string(typed), Terms: t.Terms, Unkept: int(min(unkept, math.MaxInt32))})
}

func (s *server) completeUnsent(c *call, id string) error {
	return s.device.Unsent().Complete(c.Context(), id, c.PathValue("key"), c.files)
}

func (s *server) unsentAttachment(c *call, id string) error {
	_, index, err := c.attachment()
	if err != nil {
		return err
	}
	m, err := s.device.Unsent().Find(id, c.PathValue("key"))
	if err != nil {
		return err
	}
	contents, err := s.device.Unsent().Open(m, index)
	if err != nil {
		return err
	}
	return c.serveFile(m.Terms.Attachments[index].Name, contents)
}

func (s *server) sendUnsent(c *call, id string) error {
	sent, err := s.device.Unsent().Send(c.lasting(), id, c.PathValue("key"))
	if err != nil {
		return err
	}
	return c.line(outgoing(sent))
}

func (s *server) startUnsent(c *call, id string) error {
	check, err := c.flag("check")
	if err != nil {
		return err
	}
	return s.device.Unsent().Start(id, c.PathValue("key"), check)
}
