package history

import (
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A snapshot of a running device has that run's stamp. So each commit of new mail makes another, which goes
// with the mail's ack. An owner that has deleted a letter then has a stamp which every earlier copy lacks.

// Renew comes before the sync of new mail.
func (h *History) Renew() {
	if h.book != nil {
		h.book.Renew()
	}
}

// show takes each stamp once it is on disk. The other owners hear of a renewal from the one that is sent the
// ack. In case that one lies, the device tells them too, a little later.
func (h *History) show(s wire.Stamp) {
	renewed := h.newest
	renewed.Number, renewed.Sig, h.newest = s.Number, s.Sig, s
	if s != renewed {
		h.showAll()
	} else if !h.showing.IsSet() {
		h.env.After(&h.showing, timers.KeepAlive, h.showAll)
	}
}

func (h *History) showAll() {
	h.showing.Stop()
	for _, p := range h.links.Ranked() {
		if p.AtHome() {
			p.Send(&wire.OwnStamp{Stamp: h.newest})
		}
	}
}

// Unshown is the stamp to send with an ack, or nil.
func (h *History) Unshown() *wire.Stamp {
	if !h.showing.IsSet() {
		return nil
	}
	return new(h.newest)
}
