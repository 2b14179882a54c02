package child

import (
	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/trace"
)

// recall reads the pack's own trace, so that after a crash it goes on exactly where it stopped.
func (p *pack) recall() error {
	senders := map[int]*device{} // of the messages that are not known to be delivered
	places := map[int]uint64{}
	_, err := trace.Read(p.job.Trace(), 0, func(e *history.Event) {
		sender := senders[e.ID]
		switch e.Kind {
		case history.Send:
			senders[e.ID], p.inDoubt[e.ID] = p.devices[e.From], true
			senders[e.ID].nextSend = e.ID + 1
		case history.Received:
			p.devices[e.To].read = e.Pos
		case history.Destroyed:
			p.devices[e.Device].gone.Store(true)
		case trace.Restored:
			// The disk is from before these messages. Handing one over again might send it twice.
			clear(senders)
			clear(p.inDoubt)
			for _, d := range p.devices {
				d.read, d.unsaved = 0, 0
				clear(d.outbox)
			}
		}
		if sender == nil {
			return
		}
		switch e.Kind {
		case history.Accepted:
			delete(p.inDoubt, e.ID)
			places[e.ID], sender.outbox[e.Pos] = e.Pos, outgoing{id: e.ID}
			sender.unsaved++
		case history.Refused:
			delete(p.inDoubt, e.ID)
		case history.Saved:
			sender.outbox[places[e.ID]] = outgoing{id: e.ID, saved: true}
			sender.unsaved--
		case history.Delivered:
			delete(sender.outbox, places[e.ID])
			delete(senders, e.ID)
			delete(places, e.ID)
		}
	})
	return err
}
