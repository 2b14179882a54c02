//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
)

// A line is any object of the local API, as its manual describes them.
type line struct {
	Error, Code, ID, From, State, Cell, Body string
	Binary                                   []byte `json:"body_base64"`
	Pos                                      int
	Version                                  uint64
	Relays, Connected                        []string
	CanSend                                  bool `json:"can_send"`
	InboxPos                                 int  `json:"inbox_pos"`
	OutboxPos                                int  `json:"outbox_pos"`
	Outgoing                                 *line
}

type api struct{ http.Client }

func newAPI(socket string) *api {
	return &api{http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socket)
		}}}}
}

// open makes a GET, or a POST if there is a body.
func (a *api) open(ctx context.Context, call string, body []byte) (io.ReadCloser, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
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

func (a *api) raw(ctx context.Context, call string, body []byte) ([]byte, error) {
	answer, err := a.open(ctx, call, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

// one fails only if no answer came. A refusal is a line with a Code.
func (a *api) one(ctx context.Context, call string, body []byte) (l line, err error) {
	data, err := a.raw(ctx, call, body)
	if err == nil {
		err = json.Unmarshal(data, &l)
	}
	return l, err
}

func (a *api) each(ctx context.Context, call string, use func(line)) error {
	answer, err := a.open(ctx, call, nil)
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
		case l.Error != "":
			return errors.New(l.Error)
		}
		use(l)
	}
}
