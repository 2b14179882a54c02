// Package publicweb runs a web server that strangers can reach, as a mirror and a gate do. It bounds
// their connections, is patient with thin links, and logs nothing about who calls.
package publicweb

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// A link of 2 kbit/s takes this long for a handshake, or for a roster.
	handshakeTime = 2 * time.Minute
	answerTime    = 5 * time.Minute
	// Devices close an idle connection sooner, so they never write to one that has just been closed.
	idleTime = 3 * time.Minute
)

// Serve answers until ctx ends, over HTTPS unless secure is nil. It keeps at most so many connections,
// not counting those that the handler has taken over.
func Serve(ctx context.Context, listener net.Listener, secure *tls.Config, most int, handler http.Handler) error {
	watchers := &watchers{most: most, places: make(map[net.Conn]watcher)}
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         secure,
		ReadHeaderTimeout: handshakeTime,
		WriteTimeout:      answerTime,
		IdleTimeout:       idleTime,
		MaxHeaderBytes:    8 << 10,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 4, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10},
		ConnState:         watchers.follow,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), // or it would list callers' addresses
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	var err error
	if secure == nil {
		err = server.Serve(listener)
	} else {
		err = server.ServeTLS(listener, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// watchers keeps a full server open to newcomers, by closing the connection that has been quiet for
// longest. Those that have asked for nothing yet go first, once they are more than a few.
type watchers struct {
	most int

	mu            sync.Mutex
	fresh, served list.List // of net.Conn, the quietest first
	places        map[net.Conn]watcher
}

type watcher struct {
	list    *list.List
	element *list.Element
}

func (w *watchers) follow(conn net.Conn, state http.ConnState) {
	w.mu.Lock()
	defer w.mu.Unlock()
	known := w.remove(conn)
	switch {
	case state == http.StateNew:
		if len(w.places) >= w.most {
			w.closeOne()
		}
		w.places[conn] = watcher{&w.fresh, w.fresh.PushBack(conn)}
	case known && (state == http.StateActive || state == http.StateIdle):
		w.places[conn] = watcher{&w.served, w.served.PushBack(conn)}
	}
}

func (w *watchers) remove(conn net.Conn) bool {
	place, known := w.places[conn]
	if known {
		place.list.Remove(place.element)
		delete(w.places, conn)
	}
	return known
}

func (w *watchers) closeOne() {
	from := &w.served
	if w.fresh.Len() > w.most/8 || w.served.Len() == 0 {
		from = &w.fresh
	}
	conn := from.Front().Value.(net.Conn)
	w.remove(conn)
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // its own Close may wait
	}
	conn.Close()
}
