package inbox

import "tideline.example/driftwood/internal/protocol/wire"

// LeaveMark has the owners keep the device's ack of an id that names no message, for any later copy of the device to find.
func (in *Inbox) LeaveMark(id wire.ID) {
	in.unreported.add(subject{kind: wire.Acked, from: in.env.Identity.Name, ref: wire.Ref{ID: id}}, 0)
}
