package localapi

import "tideline.example/driftwood/device"

// Lending says who has used how much of the device's uplink today.
type Lending = device.Lending

func (s *server) lend(c *call) error {
	const mostBytes = 1024
	var wish struct {
		Cap *int64 `json:"cap"`
	}
	if c.readJSON(mostBytes, &wish, "") != nil || wish.Cap == nil {
		return badRequest(`the body must be a JSON object with "cap", in bytes a day`)
	}
	if err := s.device.Lend(*wish.Cap); err != nil {
		return err
	}
	return c.line(s.device.Lending())
}
