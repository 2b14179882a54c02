package localapi

import (
	"tideline.example/driftwood/device"
)

// events streams what happens. Its first line is a status, so a caller that has read it can
// list the inbox and the outbox and be sure to miss nothing.
func (s *server) events(c *call) error {
	maxBody, err := c.number("max_body", device.MaxBody)
	if err != nil {
		return err
	}
	events := s.device.Watch(c.Context())
	if err := s.event(c, device.Event{Kind: device.StatusChanged}, maxBody); err != nil {
		return err
	}
	for e, err := range events {
		if err == nil {
			err = s.event(c, e, maxBody)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *server) event(c *call, e device.Event, maxBody uint64) error {
	switch e.Kind {
	case device.Received:
		c.line(Event{Event: "incoming", Incoming: new(incoming(e.Incoming, maxBody))})
		fallthrough
	case device.ConversationChanged:
		if e.Conversation == "" {
			break
		}
		changed, err := s.device.Conversations().Find(e.Conversation)
		if err != nil {
			return err
		}
		c.line(Event{Event: "conversation", Conversation: new(conversation(changed)), Removed: e.Removed})
	case device.TeamChanged:
		changed, err := s.device.Conversations().Find(e.Conversation)
		if err != nil {
			return err
		}
		c.line(Event{Event: "team", Team: new(wholeTeam(changed.Team))})
	case device.RollCallChanged:
		changed, err := s.rollCallEvent(e.RollCall)
		if err != nil {
			return err
		}
		c.line(changed)
	case device.HelpChanged:
		c.line(Event{Event: "help"})
	case device.Transferring:
		c.line(transfer(e))
	case device.Progressed:
		c.line(Event{Event: "outgoing", Outgoing: new(outgoing(e.Outgoing))})
	case device.Expired:
		c.line(Event{Event: "expired", Expired: new(expired(e))})
	case device.GapFound:
		c.line(Event{Event: "gap", Gap: new(gap(e.Gap))})
	case device.RosterChanged, device.StatusChanged:
		status, err := s.device.Status()
		if err != nil {
			return err
		}
		c.line(Event{Event: "status", Status: new(StatusOf(status))})
	}
	return c.flush()
}
