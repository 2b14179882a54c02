//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// A line is any object of the local API, as its manual describes them.
type line struct {
	Problem                                  string `json:"error"`
	Code, ID, From, To, State, Cell, Body    string
	Event, Team, Token, Reason, Cursor       string
	Binary                                   []byte `json:"body_base64"`
	Pos                                      int
	Version                                  uint64
	Expires                                  time.Time
	Relays, Connected                        []string
	Late, Automatic, Alarm, Copied, Restored bool
	CanSend                                  bool `json:"can_send"`
	KeyChanged                               bool `json:"key_changed"`
	InboxPos                                 int  `json:"inbox_pos"`
	OutboxPos                                int  `json:"outbox_pos"`
	Damage                                   any
	Outgoing                                 *line
	Attachments                              []line
}

func (l *line) Error() string { return l.Code + ": " + l.Problem }

func (l *line) stopping() bool { return l.Code == "stopped" || l.Code == "wiped" }

// alarm names what a status says is wrong with the folder or the root.
func (l *line) alarm() string {
	switch {
	case l.Alarm:
		return "alarm"
	case l.Damage != nil:
		return "damage"
	case l.Copied:
		return "copied"
	case l.Restored:
		return "restored"
	}
	return ""
}

// objects reads a command's JSON lines, up to the first that is not one.
func objects[T any](text string) (all []T) {
	for lines := json.NewDecoder(strings.NewReader(text)); ; {
		var one T
		if lines.Decode(&one) != nil {
			return all
		}
		all = append(all, one)
	}
}

type api struct{ http.Client }

func newAPI(socket string) *api {
	return &api{http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socket)
		}}}}
}

func (a *api) open(ctx context.Context, method, call string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost/v1/"+call, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := a.Do(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func (a *api) raw(ctx context.Context, method, call string, body []byte) ([]byte, error) {
	answer, err := a.open(ctx, method, call, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

// lines fails only if no whole answer came. A refusal is a line with a Code.
func (a *api) lines(ctx context.Context, method, call string, body []byte) ([]line, error) {
	data, err := a.raw(ctx, method, call, body)
	return objects[line](string(data)), err
}

// one makes a GET, or a POST if there is a body.
func (a *api) one(ctx context.Context, call string, body []byte) (l line, err error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	data, err := a.raw(ctx, method, call, body)
	if err == nil {
		err = json.Unmarshal(data, &l)
	}
	return l, err
}

func (a *api) each(ctx context.Context, call string, use func(line)) error {
	answer, err := a.open(ctx, http.MethodGet, call, nil)
	if err != nil {
		return err
	}
	defer answer.Close()
	for lines := json.NewDecoder(answer); ; {
		var l line
		switch err := lines.Decode(&l); {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case l.Problem != "":
			return &l
		}
		use(l)
	}
}
