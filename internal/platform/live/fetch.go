package live

import (
	"errors"
	"strings"

	"tideline.example/driftwood/internal/platform/mirror"
)

const maxMirrors = 256 // whose connections are kept

var errLeftHTTPS = errors.New("the mirror redirects from HTTPS to HTTP")

// mirrors is the loop's, by URL.
type mirrors map[string]*mirror.Client

func (all mirrors) hangUp() {
	for _, m := range all {
		m.HangUp()
	}
}

// Fetch implements host.Host.
func (h *Host) Fetch(url, held string, done func(body []byte, err error)) {
	if h.mirrors == nil || len(h.mirrors) >= maxMirrors {
		h.mirrors.hangUp()
		h.mirrors = make(mirrors)
	}
	m := h.mirrors[url]
	if m == nil {
		m = mirror.New(h.dialer.out, url)
		h.mirrors[url] = m
	}
	go func() {
		answer, err := m.Get(h.ctx, held)
		if err == nil && answer.Plain && strings.HasPrefix(url, "https:") {
			err = errLeftHTTPS
		}
		if !h.Do(func() { done(answer.Body, err) }) {
			m.HangUp()
		}
	}()
}
