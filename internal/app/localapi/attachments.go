package localapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/device"
)

// Attachment is a file of a message.
type Attachment struct {
	Name    string `json:"name"`
	Type    string `json:"type"`
	Size    int64  `json:"size"`
	State   string `json:"state"` // pending, complete, declined or lost
	Bytes   int64  `json:"bytes"` // fetched, or uploaded
	Preview []byte `json:"preview,omitempty"`
	Reason  string `json:"reason,omitempty"`
}

func attachments(list []device.Attachment) (shown []Attachment) {
	for _, a := range list {
		shown = append(shown, Attachment{a.Name, a.Type, a.Size, a.State.String(), a.Bytes, a.Preview, a.Reason})
	}
	return shown
}

// StoredFile is a file that waits for the call that sends it.
type StoredFile struct {
	Token string `json:"token"`
	Name  string `json:"name"`
	Type  string `json:"type"`
	Size  int64  `json:"size"`
}

// draftLife is how long a file that no send has taken is kept.
const draftLife = time.Hour

// sendIDHeader names the send that a file is for.
const sendIDHeader = "Send-Id"

// drafts are the files that wait, by token. One that a call is using is not among them.
type drafts struct{ sync.Map }

type draft struct {
	*device.StoredFile
	until time.Time
}

func (d *drafts) keep(token string, file draft) {
	d.Store(token, file)
	time.AfterFunc(time.Until(file.until), func() { d.drop(token) })
}

func (d *drafts) drop(token string) {
	if file, found := d.LoadAndDelete(token); found {
		file.(draft).Close()
	}
}

func (s *server) routeAttachments(mux *http.ServeMux) {
	mux.Handle("POST /v1/attachments", route(s.attach, "name", "type", "preview", "original"))
	mux.Handle("DELETE /v1/attachments/{token}", route(s.detach))
	mux.Handle("GET /v1/inbox/{pos}/attachments/{index}", route(s.receivedAttachment))
	mux.Handle("GET /v1/outbox/{pos}/attachments/{index}", route(s.sentAttachment))
	mux.Handle("DELETE /v1/inbox/{pos}/attachments/{index}", route(s.decline))
	mux.Handle("POST /v1/inbox/{pos}/attachments/{index}/fetch", route(s.fetch))
	mux.Handle("POST /v1/fetch-limit", route(s.setFetchLimit, "bytes"))
}

func (s *server) attach(c *call) error {
	preview, err := base64.StdEncoding.DecodeString(c.query.Get("preview"))
	if err != nil {
		return badRequest("preview must be base64, percent-encoded")
	}
	if c.ContentLength > device.MaxAttachment {
		return device.ErrAttachmentTooLarge
	}
	key, err := url.PathUnescape(c.Header.Get(sendIDHeader))
	if err != nil {
		return badRequest("%s: percent-encode the id", sendIDHeader)
	}
	original, err := c.flag("original")
	if err != nil {
		return err
	}
	about := device.About{Name: c.query.Get("name"), Type: c.query.Get("type"), Preview: preview, Original: original}
	stored, err := s.device.Attachments().StoreFor(c.Context(), key, about, c.Body)
	if err != nil {
		io.CopyN(io.Discard, c.Body, device.MaxAttachment) // a client that is still writing would miss the reason
		return err
	}
	token := rand.Text()
	s.drafts.keep(token, draft{stored, time.Now().Add(draftLife)})
	return c.line(StoredFile{token, stored.File.Name, stored.File.Type, stored.File.Blob.Size})
}

func (s *server) detach(c *call) error {
	if file, found := s.drafts.LoadAndDelete(c.PathValue("token")); found {
		return file.(draft).Discard(c.Context())
	}
	return nil
}

// attaching serves a call that sends, and may name drafts. They are used up unless the call is surely refused.
func (s *server) attaching(send func(*call) error) func(*call) error {
	return func(c *call) (err error) {
		taken := make(map[string]draft)
		defer func() {
			refused := err != nil && !c.stored && c.Context().Err() == nil && !errors.Is(err, device.ErrUnwritten)
			for token, file := range taken {
				if !refused {
					file.Close()
				} else {
					s.drafts.keep(token, file)
				}
			}
		}()
		for token := range strings.FieldsFuncSeq(c.query.Get("attach"), func(r rune) bool { return r == ',' }) {
			if file, found := s.drafts.LoadAndDelete(token); found {
				taken[token] = file.(draft)
			} else if _, again := taken[token]; !again {
				return &Error{"a file to attach was sent already, or is from before a restart: post it again", CodeNoDraft, http.StatusNotFound}
			}
			c.files = append(c.files, taken[token].File)
		}
		return send(c)
	}
}

// attachment reads the position and the index in a call's path.
func (c *call) attachment() (pos uint64, index int, err error) {
	pos, posErr := c.number("pos", 0)
	place, err := c.number("index", 0)
	return pos, int(min(place, device.MaxAttachments)), errors.Join(posErr, err)
}

func (s *server) receivedAttachment(c *call) error {
	pos, index, err := c.attachment()
	if err != nil {
		return err
	}
	message, missing := s.device.Incoming(pos)
	contents, err := s.device.Attachments().Open(pos, index)
	if err := cmp.Or(missing, err); err != nil {
		return err
	}
	return c.serveFile(message.Attachments[index].Name, contents)
}

func (s *server) sentAttachment(c *call) error {
	pos, index, err := c.attachment()
	if err != nil {
		return err
	}
	message, missing := s.device.Outgoing(pos)
	contents, err := s.device.Attachments().OpenSent(pos, index)
	if err := cmp.Or(missing, err); err != nil {
		return err
	}
	return c.serveFile(message.Attachments[index].Name, contents)
}

// playable are the types that a browser may show or play. None can hold a script.
var playable = []string{
	"image/jpeg", "image/png", "image/gif", "image/webp",
	"audio/mpeg", "audio/wave", "application/ogg", "video/webm", "video/mp4",
}

// serveFile goes by the contents, and never by the type that the sender gave.
func (c *call) serveFile(name string, contents *io.SectionReader) error {
	// Once the answer has begun, damage could only break it off.
	if c.Header.Get("Range") == "" {
		if _, err := io.Copy(io.Discard, io.NewSectionReader(contents, 0, contents.Size())); err != nil {
			return err
		}
	}
	head := make([]byte, 512)
	n, _ := contents.ReadAt(head, 0)
	kind, disposition := http.DetectContentType(head[:n]), "inline"
	if !slices.Contains(playable, kind) {
		kind, disposition = "application/octet-stream", "attachment"
	}
	c.w.Header().Set("Content-Type", kind)
	c.w.Header().Set("Content-Disposition", mime.FormatMediaType(disposition, map[string]string{"filename": device.SafeFileName(name)}))
	http.ServeContent(&fileWriter{ResponseWriter: c.w, call: c}, c.Request, "", time.Time{}, contents)
	return nil
}

// A fileWriter makes a line of JSON of what http.ServeContent refuses, such as a range beyond the end.
type fileWriter struct {
	http.ResponseWriter
	call    *call
	refused bool
}

func (w *fileWriter) WriteHeader(status int) {
	if w.refused = status >= http.StatusBadRequest; !w.refused {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Del("Content-Disposition")
	code := "bad_request"
	if status >= http.StatusInternalServerError {
		code = "failed"
	}
	w.call.fail(&Error{strings.ToLower(http.StatusText(status)), code, status})
}

func (w *fileWriter) Write(data []byte) (int, error) {
	if w.refused {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}

func (s *server) decline(c *call) error {
	pos, index, err := c.attachment()
	if err != nil {
		return err
	}
	return s.device.Attachments().Decline(c.Context(), pos, index)
}

func (s *server) fetch(c *call) error {
	pos, index, err := c.attachment()
	if err != nil {
		return err
	}
	return s.device.Attachments().Fetch(pos, index)
}

func (s *server) setFetchLimit(c *call) error {
	bytes, err := c.number("bytes", 0)
	if err != nil || !c.query.Has("bytes") {
		return badRequest("bytes must be the size of the largest attachment to fetch unasked, or 0 for any")
	}
	return s.device.Attachments().SetFetchLimit(int64(min(bytes, device.MaxAttachment)))
}

// transfer is the event for an attachment's progress. It leaves out the body.
func transfer(e device.Event) Event {
	if e.Incoming.Pos != 0 {
		return Event{Event: "transfer", Incoming: new(incoming(e.Incoming, 0))}
	}
	return Event{Event: "transfer", Outgoing: new(outgoing(e.Outgoing))}
}

// Attach gives the device a file, for the next send. The key is that send's id, or empty for a send to a list.
func (c *Client) Attach(ctx context.Context, key, name string, original bool, contents io.Reader) (draft StoredFile, err error) {
	source := &watchedReader{Reader: contents}
	response, err := c.callWith(ctx, http.MethodPost, fmt.Sprintf("/v1/attachments?name=%s&original=%t", url.QueryEscape(name), original), http.Header{sendIDHeader: {url.PathEscape(key)}}, source)
	if unread := source.failure.Load(); err != nil && unread != nil {
		return draft, *unread // the device has not stopped, and another try would fail as well
	} else if err != nil {
		return draft, err
	}
	defer response.Body.Close()
	err = readLines(ctx, response, func(line []byte) error { return json.Unmarshal(line, &draft) })
	return draft, err
}

// A watchedReader remembers its error, which package http would not tell from the connection's.
type watchedReader struct {
	io.Reader
	failure atomic.Pointer[error]
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && err != io.EOF {
		r.failure.Store(&err)
	}
	return n, err
}

// Detach erases the files that no send has taken. One that it misses goes within the hour.
func (c *Client) Detach(ctx context.Context, tokens []string) {
	for _, token := range tokens {
		c.Stream(ctx, http.MethodDelete, "/v1/attachments/"+token, nil, nil)
	}
}
