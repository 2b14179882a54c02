package inbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Release lets a blocked message into the inbox after all. It gets a new position, since a program has read past its old one, and
// so it may follow its sender's later mail. The function gives it any life that its conversation has.
func (in *Inbox) Release(pos uint64, giveLife func(*rows.Message)) {
	var blocked rows.Message
	if !in.find(pos, &blocked) || !blocked.Blocked {
		return
	}
	m := blocked
	m.Blocked, m.TimerLife, m.OrderUnknown = false, 0, !m.Late
	m.WrittenAt = wire.DateOf(time.UnixMilli(m.ReceivedMs))
	if giveLife(&m); m.Life() != blocked.Life() {
		m.ExpiresMs = 0
	}
	next := in.nextPosition(&m)
	in.index.Add(rows.InboxTable, next, &m)
	in.files.hold(next, &m)
	in.erase(pos, &blocked)
	in.put(next, &m)
	in.answers.commit()
}
