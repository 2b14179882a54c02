package live

import (
	"context"
	"errors"
	"strings"

	"tideline.example/driftwood/internal/platform/mirror"
)

const maxMirrors = 256 // whose connections are kept

var errLeftHTTPS = errors.New("the mirror redirects from HTTPS to HTTP")

// mirrors is the loop's.
type mirrors map[mirrorBy]*polledMirror

type mirrorBy struct{ way, url string }

type polledMirror struct {
	*mirror.Client
	cancel context.CancelFunc // of the latest request
}

func (all mirrors) hangUp() {
	for _, m := range all {
		m.HangUp()
	}
}

// Fetch implements host.Host.
func (h *Host) Fetch(url, held string, done func(body []byte, err error)) {
	h.FetchThrough("", url, held, done)
}

// FetchThrough implements host.Host.
func (h *Host) FetchThrough(way, url, held string, done func(body []byte, err error)) {
	if h.mirrors == nil || len(h.mirrors) >= maxMirrors {
		h.mirrors.hangUp()
		h.mirrors = make(mirrors)
	}
	m := h.mirrors[mirrorBy{way, url}]
	if m == nil {
		m = &polledMirror{Client: mirror.New(h.dialer.out.Through(way), url)}
		h.mirrors[mirrorBy{way, url}] = m
	}
	ctx, cancel := context.WithCancel(h.ctx)
	m.cancel = cancel
	go func() {
		defer cancel()
		answer, err := m.Get(ctx, held)
		if err == nil && answer.Plain && strings.HasPrefix(url, "https:") {
			err = errLeftHTTPS
		}
		if !h.Do(func() { done(answer.Body, err) }) {
			m.HangUp()
		}
	}()
}

// EndFetches implements host.Host.
func (h *Host) EndFetches(way string) {
	for by, m := range h.mirrors {
		if by.way == way {
			m.cancel()
			m.HangUp()
		}
	}
}
