package owner

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

// Reply sends a frame towards a device. One that shows a recipient's answer waits for the disk: its sender then
// takes the mail for delivered, so no crash may bring back the letters that the answer has ended.
func (o *Owner) Reply(to node.Origin, frame wire.Frame) { o.replyWithin(to, frame, 0) }

// replyWithin is Reply for a frame that may wait some time for a packet to its entry relay.
func (o *Owner) replyWithin(to node.Origin, frame wire.Frame, wait time.Duration) {
	if !o.awaitsDisk(frame) {
		o.send(to, frame, wait)
		return
	}
	queued := o.mesh.ReceiptOnDisk(func() {
		o.awaitingDisk--
		o.send(to, frame, wait)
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

func (o *Owner) send(to node.Origin, frame wire.Frame, wait time.Duration) {
	if to.Entry == nil {
		o.local(to.Ticket, frame)
		return
	}
	switch entry, back := o.mesh.Contact(to.Entry), (&wire.Return{Ticket: to.Ticket, Frame: frame}); {
	case entry == nil || to.Entry.Backlog() >= mesh.MostBacklog:
	case wait > 0:
		entry.SendWithin(o.node.Host, back, wait)
	default:
		entry.Send(back)
	}
}
