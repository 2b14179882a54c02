package chat

import (
	"maps"
	"net/http"
	"path"
	"sync"
	"time"
)

// handoverTime is how long a tab has to finish a message that its user has sent, if the page is locked meanwhile.
const handoverTime = 10 * time.Minute

// handovers are the messages that a tab has given the device, and not yet started. Their files may still be being reduced.
// The calls that finish them show nothing, so the lock lets those pass.
type handovers struct {
	mu     sync.Mutex
	keptAt map[string]time.Time // by the message's path
}

func isCall(r *http.Request, method, pattern string) bool {
	matches, _ := path.Match(pattern, r.URL.Path)
	return matches && r.Method == method
}

// note follows each call of a page that is not locked.
func (h *handovers) note(r *http.Request) {
	if isCall(r, http.MethodPost, "/v1/conversations/*/unsent") {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.keptAt[r.URL.Path+"/"+r.URL.Query().Get("id")] = time.Now()
	}
}

// admit reports whether a call only finishes one of them.
func (h *handovers) admit(r *http.Request) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.keptAt, func(_ string, at time.Time) bool { return time.Since(at) > handoverTime })
	message := path.Dir(r.URL.Path)
	_, isKept := h.keptAt[message]
	switch {
	case isCall(r, http.MethodPost, "/v1/attachments"):
		return len(h.keptAt) > 0
	case isCall(r, http.MethodPost, "/v1/conversations/*/unsent/*/start"):
		delete(h.keptAt, message)
		return isKept
	}
	return isKept && isCall(r, http.MethodPut, "/v1/conversations/*/unsent/*/attachments")
}
