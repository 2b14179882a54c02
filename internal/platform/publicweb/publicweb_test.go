package publicweb

import (
	"net"
	"net/http"
	"testing"
)

type closable struct {
	net.Conn
	closed bool
}

func (c *closable) Close() error { c.closed = true; return nil }

func TestAFullServerDropsSilentCallersBeforeWatchers(t *testing.T) {
	w := &watchers{most: 16, places: make(map[net.Conn]watcher)}
	var polling []*closable
	for range w.most {
		c := new(closable)
		w.follow(c, http.StateNew)
		w.follow(c, http.StateIdle)
		polling = append(polling, c)
	}
	w.follow(polling[0], http.StateActive)
	for range 1000 {
		w.follow(new(closable), http.StateNew)
	}
	for i, c := range polling {
		if c.closed != (i >= 1 && i <= 3) {
			t.Errorf("watcher %d: closed is %v", i, c.closed)
		}
	}
	if len(w.places) != w.most {
		t.Errorf("%d connections are open", len(w.places))
	}
}
