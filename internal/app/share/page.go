package share

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"tideline.example/driftwood/internal/app/localapi"
)

// pagePath is outside /v1/, so that only the socket has it.
const pagePath = "/page"

// A page is how a Daemon lets its user back into the chat page.
type page struct {
	offered chan struct{}
	ticket  func() (string, error)
}

// OfferPage answers PageTicket from now on. A Daemon calls it once.
func (h *Hold) OfferPage(ticket func() (string, error)) {
	h.page.ticket = ticket
	close(h.page.offered)
}

func (p *page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	select {
	case <-p.offered:
	case <-r.Context().Done():
		return
	}
	ticket, err := p.ticket()
	if err != nil {
		w.WriteHeader(http.StatusInternalServerError)
		json.NewEncoder(w).Encode(localapi.Error{Message: err.Error()})
		return
	}
	json.NewEncoder(w).Encode(ticket)
}

// PageTicket asks the Daemon for a link that opens its chat page once.
func PageTicket(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ticket, err := localapi.One[string](ctx, Client(), http.MethodPost, pagePath, nil)
	if err != nil {
		return "", fmt.Errorf("this device runs, but did not open its page: %w", err)
	}
	return ticket, nil
}
