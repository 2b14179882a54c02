package mesh

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A packet costs a relay far more than a frame does, and in a large network each link carries so little that a frame which
// is sent at once has a packet to itself. So frames that need no hurry wait for others. They keep their order.

// A tray holds such frames for one link.
type tray struct {
	frames    []wire.Frame
	alarm     host.Alarm
	emptiedAt time.Duration
}

const mostInATray = 64

// SendWithin holds a frame until the link's next, for some time at most.
func (c *Contact) SendWithin(h host.Host, frame wire.Frame, wait time.Duration) {
	if c.tray == nil {
		c.tray = new(tray)
	}
	t := c.tray
	if t.frames = append(t.frames, frame); len(t.frames) == mostInATray {
		c.emptyTray()
		return
	}
	t.alarm.NoLater(h, h.Now()+wait, func() {
		t.emptiedAt = h.Now()
		c.emptyTray()
	})
}

// SendPaced lets such frames cost the link one packet in each gap. If they are rarer than that, none waits.
func (c *Contact) SendPaced(h host.Host, frame wire.Frame, gap time.Duration) {
	wait := time.Duration(0)
	if c.tray != nil {
		wait = max(c.tray.emptiedAt+gap-h.Now(), 0)
	}
	c.SendWithin(h, frame, wait)
}

func (c *Contact) emptyTray() {
	if t := c.tray; t != nil && len(t.frames) > 0 {
		frames := t.frames
		t.frames = nil
		t.alarm.Stop()
		for _, frame := range frames {
			c.link.Send(frame)
		}
	}
}
