package owner

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

// Reply sends a frame towards a device. One that shows a recipient's answer waits for the disk: its sender then
// takes the mail for delivered, so no crash may bring back the letters that the answer has ended.
func (o *Owner) Reply(to node.Origin, frame wire.Frame) {
	if !o.awaitsDisk(frame) {
		o.send(to, frame)
		return
	}
	queued := o.mesh.ReceiptOnDisk(func() {
		o.awaitingDisk--
		o.send(to, frame)
	})
	if queued {
		o.awaitingDisk++
	}
}

func (o *Owner) awaitsDisk(frame wire.Frame) bool {
	switch f := frame.(type) {
	case *wire.Delivered:
		return true
	case *wire.Reply:
		return len(f.Answers) > 0
	case *wire.Want: // if it overtook the answers to its offer, their letters would be uploaded again
		return o.awaitingDisk > 0
	}
	return false
}

func (o *Owner) send(to node.Origin, frame wire.Frame) {
	if to.Entry == nil {
		o.local(to.Ticket, frame)
	} else if to.Entry.Backlog() < mesh.MostBacklog {
		to.Entry.Send(&wire.Return{Ticket: to.Ticket, Frame: frame})
	}
}
