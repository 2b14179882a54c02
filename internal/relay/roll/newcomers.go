package roll

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Every relay needs a key for each device on the roll, and a million of those take a minute. If they were derived as a
// new fleet starts, all relays would be absent just when they are busiest, and every device would visit each of them.
// So a relay calls the roll once for its cell's devices as they are enrolled, and drops the answers.
const (
	// newcomersACall from each of 300 relays keep a witness for half a second, so devices' own calls stay in time.
	newcomersACall = 32
	// mostNewcomers, in one run, leaves most of this relay's share at the witnesses, whatever a stolen enroller signs.
	mostNewcomers = rememberedDevices / 3
)

type newcomers struct {
	waiting []wire.Asker
	taken   int
	calling *call // the next waits for its end
}

// Introduce has every relay prepare for a device that has just been enrolled. Each seat of its cell does that for a third.
func (c *Caller) Introduce(name string, device roster.Key) {
	n := &c.newcomers
	if int(device[0])%3 == c.node.Seat() && c.node.Owns(name) && len(c.node.Roster().Cells) > 1 && n.taken < mostNewcomers {
		n.waiting, n.taken = append(n.waiting, wire.Asker{Device: device}), n.taken+1
		c.callNewcomers()
	}
}

func (c *Caller) callNewcomers() {
	n := &c.newcomers
	if n.calling == nil && len(n.waiting) >= newcomersACall {
		n.calling = c.newCall(c.node.Version())
		n.calling.Askers, n.waiting = n.waiting[:newcomersACall:newcomersACall], n.waiting[newcomersACall:]
		c.put(n.calling)
	}
}
