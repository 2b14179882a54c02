package ops

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/roster"
)

const (
	// mirrorKeepAlive is how often a mirror checks that a quiet relay is still there.
	mirrorKeepAlive = 10 * time.Second
	uploadTime      = 30 * time.Second
	// pollPause leaves devices most of the minute in which they must have a new roster.
	pollPause = 10 * time.Second
)

// A Mirror serves the newest roster over HTTP, at any path. Rosters prove themselves, so it takes
// a newer one from anybody: that is how it learns of one that none of its relays will pass on.
type Mirror struct {
	rosters *tracker
	uploads uploads
	relays  atomic.Int64 // that Follow is connected to
	doubted atomic.Pointer[roster.Bundle]

	mu   sync.Mutex
	page *page
}

// NewMirror returns a mirror that starts with b.
func NewMirror(b *roster.Bundle) *Mirror {
	return &Mirror{rosters: newTracker(b)}
}

// Current returns the roster that is served, and a channel that is closed when it is replaced.
func (m *Mirror) Current() (*roster.Bundle, <-chan struct{}) { return m.rosters.current() }

// Offer returns nil if the mirror now serves this roster.
func (m *Mirror) Offer(data []byte) error {
	err := m.rosters.offer(data)
	if err == nil {
		m.doubted.Store(nil)
	}
	return err
}

// Withhold keeps the present roster from being served until it is offered, or a newer one comes. A mirror
// that has lost a newer one would otherwise tell devices that a burned cell's roster is the newest.
func (m *Mirror) Withhold() { m.doubted.Store(m.rosters.newest()) }

// Withholding reports whether nothing is served.
func (m *Mirror) Withholding() bool { return m.doubted.Load() == m.rosters.newest() }

// Follow exchanges rosters with the relays until ctx ends.
func (m *Mirror) Follow(ctx context.Context, c Client) {
	c.follow(ctx, m.rosters, following{targets: seated, hand: true, work: func(_ target, s *session) error {
		m.relays.Add(1)
		defer m.relays.Add(-1)
		return s.listen(mirrorKeepAlive, nil, nil)
	}})
}

// CutOff reports whether Follow is in touch with no relay.
func (m *Mirror) CutOff() bool { return m.relays.Load() == 0 }

// Poll takes newer rosters from the listed mirrors until ctx ends. A mirror that is not listed itself needs
// that, since publish does not come to it, and all the relays that it knows may be seized.
func (m *Mirror) Poll(ctx context.Context, c Client) {
	for ctx.Err() == nil {
		for _, listed := range c.Mirrors(ctx, m.rosters.newest()) {
			if listed.Serves != nil {
				m.Offer(listed.Serves.Bytes()) // an older one is no fault of ours
			}
		}
		live.Sleep(ctx, pollPause)
	}
}

func (m *Mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		m.send(w, r)
	case http.MethodPut:
		m.receive(w, r)
	default:
		w.Header().Set("Allow", "GET, HEAD, PUT")
		http.Error(w, "GET the roster, or PUT a newer one.", http.StatusMethodNotAllowed)
	}
}

func (m *Mirror) send(w http.ResponseWriter, r *http.Request) {
	// A roster is public, so any site's page may read it. Other devices are spared the header's bytes.
	if r.Header.Get("Origin") != "" {
		w.Header().Set("Access-Control-Allow-Origin", "*")
	}
	if m.Withholding() {
		http.Error(w, "This mirror has lost its roster. Publish the live one again.", http.StatusServiceUnavailable)
		return
	}
	p, header := m.currentPage(), w.Header()
	header.Set("ETag", p.tag)
	// Nearly every request is a device's poll, whose every byte is paid for 3,400 times a day.
	if strings.Contains(r.Header.Get("If-None-Match"), p.tag) {
		header["Date"] = nil
		w.WriteHeader(http.StatusNotModified)
		return
	}
	body := p.text
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		body = p.gzipped
	}
	header.Set("Content-Type", "text/plain; charset=utf-8")
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Cache-Control", "no-cache")
	header.Set("Vary", "Accept-Encoding, Origin")
	w.Write(body)
}

// A page is a roster as it is served.
type page struct {
	bundle        *roster.Bundle
	tag           string
	text, gzipped []byte
}

func (m *Mirror) currentPage() *page {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b := m.rosters.newest(); m.page == nil || m.page.bundle != b {
		var gzipped bytes.Buffer
		w := gzip.NewWriter(&gzipped) // a Buffer takes every write
		w.Write(b.Bytes())
		w.Close()
		m.page = &page{b, b.ETag(), b.Bytes(), gzipped.Bytes()}
	}
	return m.page
}

func (m *Mirror) receive(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	control.SetReadDeadline(time.Now().Add(uploadTime))
	u := m.uploads.begin(http.MaxBytesReader(w, r.Body, roster.MaxSize), func() { control.SetReadDeadline(time.Now()) })
	defer u.end()
	data, err := io.ReadAll(u)
	if u.displaced() {
		http.Error(w, "Too many uploads at once. Try again.", http.StatusServiceUnavailable)
		return
	}
	if err == nil {
		err = m.Offer(data)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	}
}
