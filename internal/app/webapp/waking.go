package webapp

import (
	"encoding/json"
	"io"
	"net/http"

	"tideline.example/driftwood/device"
)

// waking says how Web Push stands. A POST first hands the device the browser's subscription, or its end.
func (a *app) waking(r *http.Request) (any, error) {
	d := a.running.Load()
	if d == nil {
		return nil, device.ErrClosed
	}
	if r.Method == http.MethodPost {
		var subscription struct {
			Address string `json:"address"`
			Key     []byte `json:"key"`
		}
		if err := json.NewDecoder(io.LimitReader(r.Body, 16<<10)).Decode(&subscription); err != nil {
			return nil, err
		}
		if err := d.SetWaking(subscription.Address, subscription.Key); err != nil {
			return nil, err
		}
	}
	status, err := d.Status()
	if err != nil {
		return nil, err
	}
	w, err := d.Waking()
	return map[string]any{"offered": w.Offered, "key": w.Key, "relays": w.Relays, "rejected": w.Rejected, "inbox_pos": status.InboxPos}, err
}
