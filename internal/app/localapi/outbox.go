package localapi

import (
	"net/http"
	"slices"
	"strings"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// Post is how far a send to a team or a list has come.
type Post struct {
	ID         string `json:"id"`
	Recipients int    `json:"recipients"`
	Queued     int    `json:"queued"`
	Saved      int    `json:"saved"`
	Delivered  int    `json:"delivered"`
	Cancelled  int    `json:"cancelled"`
	Abandoned  int    `json:"abandoned,omitempty"`
}

func (s *server) routeOutbox(mux *http.ServeMux) {
	posts := s.device.Posts()
	mux.Handle("GET /v1/outbox", route(s.outbox, "after", "limit", "state", "to", "post"))
	mux.Handle("GET /v1/outbox/{pos}/body", route(s.outboxBody))
	mux.Handle("GET /v1/posts/{id}", route(func(c *call) error { return c.post(posts.Find(c.PathValue("id"))) }))
	mux.Handle("POST /v1/posts/{id}/cancel", route(func(c *call) error { return c.post(posts.Cancel(c.Context(), c.PathValue("id"))) }))
	mux.Handle("DELETE /v1/posts/{id}", route(func(c *call) error { return posts.Delete(c.Context(), c.PathValue("id")) }))
}

func (c *call) post(p device.Post, err error) error {
	if err != nil {
		return err
	}
	return c.line(Post(p))
}

// ParseFilter reads a filter as people type it. States have commas between them.
func ParseFilter(states, to, post string) (device.Filter, error) {
	f := device.Filter{To: text.Name(to), Post: strings.TrimSpace(post)}
	all := []device.State{device.Queued, device.Saved, device.Delivered, device.Cancelled, device.Abandoned}
	for _, name := range strings.FieldsFunc(text.Name(states), func(r rune) bool { return r == ',' || r == ' ' }) {
		at := slices.IndexFunc(all, func(s device.State) bool { return s.String() == name })
		if at < 0 {
			return f, badRequest("a state is queued, saved, delivered, cancelled or abandoned, not %q", name)
		}
		f.States = append(f.States, all[at])
	}
	if err := roster.CheckName(f.To); err != nil && to != "" {
		return f, badRequest("to: %v", err)
	}
	return f, nil
}

func (s *server) outbox(c *call) error {
	filter, err := ParseFilter(c.query.Get("state"), c.query.Get("to"), c.query.Get("post"))
	if err != nil {
		return err
	}
	after, limit, err := c.span()
	if err != nil || limit == 0 {
		return err
	}
	for sent, err := range s.device.Sent(filter, after) {
		if err == nil {
			err = c.line(outgoing(sent))
		}
		limit--
		if err != nil || limit == 0 {
			return err
		}
	}
	return nil
}

func (s *server) outboxBody(c *call) error {
	pos, err := c.number("pos", 0)
	if err != nil {
		return err
	}
	body, err := s.device.SentBody(pos)
	if err == nil {
		ServeBody(c.w, body)
	}
	return err
}
