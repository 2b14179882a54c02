package localapi

import (
	"context"
	"encoding/json"
	"net/http"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/deal"
)

// MaxDeals is how many deals one call may send.
const MaxDeals = 1000

// Ways is the part of a Status that says how the device reaches its relays.
type Ways struct {
	Way             device.WayKind `json:"way,omitempty"`    // left out while it has no link
	Bridge          int            `json:"bridge,omitempty"` // the number of the one in use
	Bridges         int            `json:"bridges,omitempty"`
	BridgesOnly     bool           `json:"bridges_only,omitempty"`
	BridgesBlocked  bool           `json:"bridges_blocked,omitempty"`
	BridgesCautious bool           `json:"bridges_cautious,omitempty"`
	BridgesUnheeded bool           `json:"bridges_unheeded,omitempty"`
}

func waysOf(w device.Ways) Ways {
	return Ways{w.Way.Kind, w.Way.Bridge, w.Bridges, w.Only, w.Blocked, w.Cautious, w.Unheeded}
}

// Bridge is one of the device's bridges. No call gives its secret path.
type Bridge struct {
	Number  int    `json:"number"`
	Site    string `json:"site"`
	Links   int    `json:"links"`
	Problem string `json:"problem,omitempty"`
}

// DealResult says how far the message with a deal has come, or why there is none.
type DealResult struct {
	To      string           `json:"to"`
	ID      string           `json:"id,omitempty"`
	State   string           `json:"state,omitempty"`
	Reason  string           `json:"reason,omitempty"` // why it waits
	Reply   device.DealReply `json:"reply,omitempty"`
	Refused string           `json:"refused,omitempty"`
}

func (s *server) routeBridges(mux *http.ServeMux) {
	mux.Handle("GET /v1/bridges", route(s.bridges))
	mux.Handle("POST /v1/bridges", route(s.addBridges))
	mux.Handle("POST /v1/bridges/direct", route(s.changeWays((*device.Device).AllowDirect)))
	mux.Handle("POST /v1/bridges/direct/anyway", route(s.changeWays((*device.Device).EndBridgesOnly)))
	mux.Handle("POST /v1/deals", route(s.sendDeals))
}

func (s *server) bridges(c *call) error {
	bridges, err := s.device.Bridges()
	for i, b := range bridges {
		c.line(Bridge{i + 1, b.Site, b.Links, b.Problem})
	}
	return err
}

func (s *server) addBridges(c *call) error {
	link, err := c.body(deal.MaxText)
	if err != nil {
		return badRequest("that is too large to be a bridge link, or was cut short")
	}
	if err := s.device.AddBridges(c.Context(), string(text.Decode(link))); err != nil {
		return err
	}
	return s.status(c)
}

func (s *server) changeWays(change func(*device.Device, context.Context) error) func(*call) error {
	return func(c *call) error {
		if err := change(s.device, c.Context()); err != nil {
			return err
		}
		return s.status(c)
	}
}

func (s *server) sendDeals(c *call) error {
	const mostBytesEach = 2048
	var deals []device.Deal
	if c.readJSON(MaxDeals*mostBytesEach, &deals, "") != nil || len(deals) > MaxDeals {
		return badRequest(`the body must be a JSON list of up to %d objects, each with "to" and "link"`, MaxDeals)
	}
	for i := range deals {
		deals[i].To = text.Name(deals[i].To)
	}
	results, err := s.device.SendDeals(c.Context(), deals)
	for i, sent := range results {
		if sent.Err != nil {
			c.line(DealResult{To: deals[i].To, Refused: sent.Err.Error()})
		} else {
			c.line(DealResult{To: deals[i].To, ID: sent.ID, State: sent.State.String(), Reason: sent.Reason, Reply: sent.Reply})
		}
	}
	return err
}

// SendDeals is device.Device.SendDeals, for up to MaxDeals.
func (c *Client) SendDeals(ctx context.Context, deals []device.Deal) (results []DealResult, err error) {
	body, _ := json.Marshal(deals) // strings always encode
	err = Each(ctx, c, http.MethodPost, "/v1/deals", body, func(r DealResult) error {
		results = append(results, r)
		return nil
	})
	return results, err
}
