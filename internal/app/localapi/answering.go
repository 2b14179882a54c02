package localapi

import (
	"cmp"
	"context"
	"time"
)

// Answering has the connected relays that have just answered.
type Answering struct {
	Relays []string `json:"relays"`
}

func (s *server) askRelays(c *call) error {
	timeout, err := time.ParseDuration(cmp.Or(c.query.Get("timeout"), "15s"))
	if err != nil || timeout < 0 {
		return badRequest("timeout must be a duration such as 30s or 5m")
	}
	ctx, cancel := context.WithTimeout(c.Context(), timeout)
	defer cancel()
	relays, err := s.device.AskRelays(ctx)
	if err != nil {
		return err
	}
	return c.line(Answering{append([]string{}, relays...)})
}
