package localapi

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/text"
)

// lastBodyBytes is the largest body that a conversation's line has of its last message.
const lastBodyBytes = 4096

// Conversation is the mail with one name, or in one team.
type Conversation struct {
	ID          string   `json:"id"`
	Order       uint64   `json:"order"` // 0 if it is not in the list
	Name        string   `json:"name"`
	DisplayName string   `json:"display_name"`
	DeskName    string   `json:"desk_name,omitempty"`
	Team        *Team    `json:"team,omitempty"`
	Unread      int      `json:"unread"`
	Read        uint64   `json:"read"`
	KeyChanged  bool     `json:"key_changed"`
	Request     bool     `json:"request,omitempty"`
	Blocked     bool     `json:"blocked,omitempty"`
	Draft       *Draft   `json:"draft,omitempty"`
	Unsent      int      `json:"unsent,omitempty"`
	Timer       string   `json:"timer,omitempty"`
	SharedTimer string   `json:"shared_timer,omitempty"`
	TimerBy     string   `json:"timer_by,omitempty"`
	Last        *Message `json:"last,omitempty"`

	Protected device.Secrecy `json:"protected"`
}

// Draft is what the user has begun to write.
type Draft struct {
	Text    string `json:"body"`
	ReplyTo string `json:"reply_to,omitempty"`
	Unkept  int    `json:"unkept,omitempty"`
	Key     string `json:"id,omitempty"`
	Tag     string `json:"tag"`
}

// Message is an entry of a conversation. It has an Incoming or an Outgoing.
type Message struct {
	Order        uint64    `json:"order"`
	Conversation string    `json:"conversation"`
	DisplayName  string    `json:"display_name,omitempty"` // of its sender
	DeskName     string    `json:"desk_name,omitempty"`
	Excerpt      string    `json:"excerpt,omitempty"` // of a text that is too long to be given whole
	Incoming     *Incoming `json:"incoming,omitempty"`
	Outgoing     *Outgoing `json:"outgoing,omitempty"`
	Post         *Post     `json:"post,omitempty"`
	Quote        *Quote    `json:"quote,omitempty"`

	RollCall RollCallMark `json:"rollcall,omitzero"`
}

// Quote is the start of the message that another answers.
type Quote struct {
	Order uint64 `json:"order"`
	From  string `json:"from"`
	Text  string `json:"body"`

	FileName    string `json:"file_name,omitempty"`
	FileType    string `json:"file_type,omitempty"`
	HasLocation bool   `json:"has_location,omitempty"`

	RollCall RollCallMark `json:"rollcall,omitzero"`
}

func conversation(c device.Conversation) Conversation {
	shown := Conversation{ID: c.ID, Order: c.Order, Name: teamName(c.ID), Unread: c.Unread, Read: c.Read, KeyChanged: c.KeyChanged, Unsent: c.Unsent, Protected: c.Protected}
	shown.DisplayName, shown.DeskName, shown.Timer = shownAs(shown.Name, c.DisplayName), c.DeskName, seconds(c.Timer)
	shown.Request, shown.Blocked = c.Request, c.Blocked
	shown.SharedTimer, shown.TimerBy = seconds(c.SharedTimer), c.TimerBy
	if c.Team.ID != "" {
		shown.Team = new(briefTeam(c.Team))
	}
	if d := c.Draft; !d.Empty() {
		shown.Draft = &Draft{Text: d.Text, ReplyTo: d.ReplyTo, Unkept: d.Unkept, Key: d.Key, Tag: d.Tag()}
	}
	if c.Last.Order != 0 {
		shown.Last = new(message(c.Last, lastBodyBytes, nil))
	}
	return shown
}

func message(m device.Message, maxBody uint64, sought text.Query) Message {
	shown := Message{Order: m.Order, Conversation: m.Conversation, DisplayName: m.Incoming.DisplayName, DeskName: m.Incoming.DeskName}
	if m.Incoming.Pos != 0 {
		shown.Incoming = new(incoming(m.Incoming, maxBody))
	} else {
		shown.Outgoing = new(outgoing(m.Outgoing))
		if len(m.Body) == m.Outgoing.Size && uint64(len(m.Body)) <= maxBody {
			shown.Outgoing.Body = BodyOf(m.Body)
		}
	}
	if maxBody > 0 && uint64(len(m.Body)) > maxBody && utf8.Valid(m.Body) {
		shown.Excerpt = sought.Excerpt(string(m.Body))
	}
	if m.Post.ID != "" {
		shown.Post = new(Post(m.Post))
	}
	if q := m.Quote; q.Order != 0 {
		shown.Quote = &Quote{q.Order, q.From, q.Text, q.FileName, q.FileType, q.HasLocation, RollCallMark(q.RollCall)}
	}
	shown.RollCall = RollCallMark(m.RollCall)
	return shown
}

// about serves a call whose path names a conversation.
func about(serve func(c *call, id string) error) func(*call) error {
	return func(c *call) error {
		id, err := device.ConversationID(c.PathValue("id"))
		if err != nil {
			return badRequest("%v", err)
		}
		return serve(c, id)
	}
}

func (s *server) routeConversations(mux *http.ServeMux) {
	all := s.device.Conversations()
	mux.Handle("GET /v1/conversations", route(s.conversations, "before", "limit"))
	mux.Handle("GET /v1/conversations/{id}", route(about(func(c *call, id string) error { return c.conversation(all.Find(id)) })))
	mux.Handle("POST /v1/conversations/{id}/check", route(about(func(c *call, id string) error { return c.conversation(all.Check(c.Context(), id)) })))
	mux.Handle("POST /v1/conversations/{id}/block", route(about(func(c *call, id string) error { return c.conversation(all.Block(c.Context(), id)) })))
	mux.Handle("POST /v1/conversations/{id}/accept", route(about(func(c *call, id string) error { return c.conversation(all.Accept(c.Context(), id)) })))
	mux.Handle("GET /v1/blocked", route(s.blocked))
	mux.Handle("DELETE /v1/conversations/{id}", route(about(func(c *call, id string) error { return all.Delete(c.Context(), id) })))
	mux.Handle("GET /v1/conversations/{id}/messages", route(about(func(c *call, id string) error {
		return c.messages(func(before uint64) iter.Seq2[device.Message, error] { return all.Messages(id, before) })
	}), "before", "after", "limit", "max_body"))
	mux.Handle("POST /v1/conversations/{id}/read", route(about(s.markRead), "through"))
	mux.Handle("PUT /v1/conversations/{id}/draft", route(about(s.setDraft), "reply_to", "unkept", "id", "replaces", "or_id"))
	mux.Handle("PUT /v1/conversations/{id}/timer", route(about(s.setTimer), "expires_in"))
	mux.Handle("GET /v1/search", route(s.search, "q", "conversation", "before", "limit", "max_body"))
}

func (c *call) conversation(found device.Conversation, err error) error {
	if err != nil {
		return err
	}
	return c.line(conversation(found))
}

// conversations goes past the limit to keep those of one order together, so the next page misses none.
func (s *server) conversations(c *call) error {
	before, beforeErr := c.number("before", 0)
	limit, err := c.number("limit", math.MaxUint64)
	if err := errors.Join(beforeErr, err); err != nil {
		return err
	}
	var count, last uint64
	for found, err := range s.device.Conversations().List(before) {
		if err == nil && count >= limit && found.Order != last {
			break
		}
		if err := c.conversation(found, err); err != nil {
			return err
		}
		count, last = count+1, found.Order
	}
	return nil
}

func (c *call) messages(list func(before uint64) iter.Seq2[device.Message, error]) error {
	before, beforeErr := c.number("before", 0)
	after, limit, spanErr := c.span()
	maxBody, err := c.number("max_body", device.MaxBody)
	if err := errors.Join(beforeErr, spanErr, err); err != nil || limit == 0 {
		return err
	}
	for m, err := range list(before) {
		if err != nil || m.Order <= after {
			return err
		}
		limit--
		if err := c.line(message(m, maxBody, text.NewQuery(c.query.Get("q")))); err != nil || limit == 0 {
			return err
		}
	}
	return nil
}

func (s *server) search(c *call) error {
	words, within := c.query.Get("q"), c.query.Get("conversation")
	if strings.TrimSpace(words) == "" {
		return badRequest("q must be the words to look for")
	}
	if _, err := device.ConversationID(within); err != nil && within != "" {
		return badRequest("conversation: %v", err)
	}
	return c.messages(func(before uint64) iter.Seq2[device.Message, error] {
		return s.device.Conversations().Search(c.Context(), words, within, before)
	})
}

func (s *server) markRead(c *call, id string) error {
	through, err := c.number("through", math.MaxUint64)
	if err != nil {
		return err
	}
	return c.conversation(s.device.Conversations().MarkRead(c.Context(), id, through))
}

func (s *server) setTimer(c *call, id string) error {
	timer, err := time.ParseDuration(cmp.Or(c.query.Get("expires_in"), "0"))
	if err != nil {
		return badRequest("expires_in must be a duration such as 24h")
	}
	return c.conversation(s.device.Conversations().SetTimer(c.Context(), id, timer))
}

// Blocked is a person whom the user has blocked.
type Blocked struct {
	Name string `json:"name"`
}

func (s *server) blocked(c *call) error {
	names, err := s.device.Conversations().Blocked()
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := c.line(Blocked{name}); err != nil {
			return err
		}
	}
	return nil
}

// seconds writes a duration as expires_in takes it. It is empty for zero.
func seconds(d time.Duration) string {
	if d == 0 {
		return ""
	}
	return fmt.Sprintf("%ds", d/time.Second)
}

func (s *server) setDraft(c *call, id string) error {
	typed, err := c.body(device.MaxDraft)
	switch {
	case errors.Is(err, device.ErrTooLarge):
		return device.ErrLongDraft
	case err != nil:
		return err
	case !utf8.Valid(typed):
		return badRequest("a draft must be UTF-8 text")
	}
	unkept, err := c.number("unkept", 0)
	if err != nil {
		return err
	}
	draft := device.Draft{Text: string(typed), ReplyTo: c.query.Get("reply_to"), Unkept: int(min(unkept, math.MaxInt32)), Key: c.query.Get("id")}
	return c.conversation(s.device.Conversations().ReplaceDraft(c.Context(), id, c.query.Get("replaces"), draft, c.query.Get("or_id")))
}
