package localapi

import (
	"net/http"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/egress"
)

// Camp is how a device stands in its camp.
type Camp struct {
	Joined       bool `json:"joined"`
	Members      int  `json:"members"`
	Linked       int  `json:"linked"`
	Lenders      int  `json:"lenders,omitempty"`
	AwaitsOwners bool `json:"awaits_relays,omitempty"`
	AwaitsClocks bool `json:"awaits_clocks,omitempty"`
}

// CampCode is the line with which others join a camp.
type CampCode struct {
	Code string `json:"camp_code"`
}

// Whereabouts is where a queued message has gone.
type Whereabouts struct {
	Place string    `json:"place"` // recipient, courier, relays or two_relays
	Since time.Time `json:"since"`
	Words string    `json:"words"`
}

// WhereaboutsOf is zero for a message that has not been carried.
func WhereaboutsOf(w device.Whereabouts) Whereabouts {
	if w.Place == device.NotCarried {
		return Whereabouts{}
	}
	places := [...]string{device.WithNeighbour: "recipient", device.WithCourier: "courier", device.AtRelays: "relays", device.WithTwoRelays: "two_relays"}
	words := w.String()
	if day := w.Since.Local().Format(time.DateOnly); day != time.Now().Format(time.DateOnly) {
		words += " on " + day
	}
	return Whereabouts{places[w.Place], w.Since.UTC(), words}
}

func (s *server) routeCamp(mux *http.ServeMux) {
	if !egress.HasSockets {
		return
	}
	mux.Handle("PUT /v1/lending", route(s.lend))
	mux.Handle("PUT /v1/courier", route(s.setCourier))
	mux.Handle("DELETE /v1/courier", route(s.setCourier))
	mux.Handle("POST /v1/pouches/swap", route(s.swapPouches))
	mux.Handle("POST /v1/pouches/confirm", route(func(*call) error { s.device.ConfirmSwap(); return nil }))
	mux.Handle("GET /v1/camp", route(s.campCode))
	mux.Handle("GET /v1/camp/qr", route(s.campQR))
	mux.Handle("POST /v1/camp/new", route(s.newCamp))
	mux.Handle("POST /v1/camp/join", route(s.joinCamp))
	mux.Handle("DELETE /v1/camp", route(func(c *call) error { return s.device.Camp().Leave(c.Context()) }))
}

func (s *server) campCode(c *call) error {
	code, err := s.device.Camp().Code()
	if err != nil {
		return err
	}
	return c.line(CampCode{code})
}

func (s *server) campQR(c *call) error {
	picture, err := s.device.Camp().QR()
	if err == nil {
		ServeBody(c.w, picture)
	}
	return err
}

func (s *server) newCamp(c *call) error {
	code, err := s.device.Camp().New(c.Context())
	if err != nil {
		return err
	}
	return c.line(CampCode{code})
}

func (s *server) joinCamp(c *call) error {
	pasted, err := c.body(device.MaxBody)
	if err != nil {
		return err
	}
	if err := s.device.Camp().Join(c.Context(), string(pasted)); err != nil {
		return err
	}
	return s.campCode(c)
}
