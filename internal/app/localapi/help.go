package localapi

import (
	"net/http"
	"time"

	"tideline.example/driftwood/device"
)

// HelpCall is one device's latest call for help.
type HelpCall struct {
	ID        string    `json:"id"`
	From      string    `json:"from"`
	Device    string    `json:"device"`
	DeskName  string    `json:"desk_name,omitempty"`
	Mine      bool      `json:"mine"`
	Revoked   bool      `json:"revoked,omitempty"`
	To        []string  `json:"to"`
	Text      string    `json:"text,omitempty"`
	Location  *Location `json:"location,omitempty"`
	Since     time.Time `json:"since"`
	Updated   time.Time `json:"updated"`
	Withheld  []string  `json:"withheld,omitempty"`
	Hindrance string    `json:"hindrance,omitempty"`
	PutAway   bool      `json:"put_away,omitempty"`
	State     string    `json:"state"`
	Ringing   bool      `json:"ringing,omitempty"`
	Alerts    int       `json:"alerts"`
	By        string    `json:"by,omitempty"`
	ByName    string    `json:"by_name,omitempty"`
	Reply     string    `json:"reply,omitempty"`
	At        time.Time `json:"at,omitzero"`
}

func helpCall(c device.HelpCall) HelpCall {
	return HelpCall{
		ID: c.ID, From: c.From, Device: c.Device, DeskName: c.DeskName, Mine: c.Mine, Revoked: c.Revoked, To: append([]string{}, c.To...),
		Text: c.Text, Location: (*Location)(c.Location), Since: c.Since.UTC(), State: c.State.String(), Ringing: c.Ringing, Alerts: c.Alerts,
		Updated: c.Updated.UTC(), Withheld: c.Withheld, Hindrance: string(c.Hindrance), PutAway: c.PutAway,
		By: c.By, ByName: c.ByName, Reply: c.Reply, At: c.At.UTC(),
	}
}

func (s *server) routeHelp(mux *http.ServeMux) {
	help := s.device.HelpCalls()
	mux.Handle("GET /v1/help", route(s.helpCalls))
	mux.Handle("POST /v1/help", oneHelpCall(func(c *call, text string) (device.HelpCall, error) {
		t, err := c.terms()
		if err != nil { // nothing may hold back a call for help
			return help.Call(c.Context(), text+"\n"+c.URL.Query().Get("location"), nil)
		}
		return help.Call(c.Context(), text, t.Location)
	}, "location"))
	mux.Handle("POST /v1/help/{call}/take", oneHelpCall(func(c *call, text string) (device.HelpCall, error) {
		return help.Take(c.lasting(), c.PathValue("call"), text)
	}))
	mux.Handle("POST /v1/help/{call}/close", oneHelpCall(func(c *call, text string) (device.HelpCall, error) {
		return help.Close(c.lasting(), c.PathValue("call"), text)
	}))
	mux.Handle("POST /v1/help/{call}/put-away", oneHelpCall(func(c *call, _ string) (device.HelpCall, error) {
		return help.PutAway(c.lasting(), c.PathValue("call"))
	}))
}

func (s *server) helpCalls(c *call) error {
	calls, err := s.device.HelpCalls().List()
	for _, one := range calls {
		if err == nil {
			err = c.line(helpCall(one))
		}
	}
	return err
}

func oneHelpCall(act func(c *call, text string) (device.HelpCall, error), parameters ...string) http.Handler {
	return route(func(c *call) error {
		body, err := c.body(device.MaxBody)
		if err != nil {
			return err
		}
		changed, err := act(c, string(body))
		if err != nil {
			return err
		}
		return c.line(helpCall(changed))
	}, parameters...)
}
