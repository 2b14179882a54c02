package standin

import (
	"encoding/binary"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A party is the device at the other end, and what the two have agreed.
type party struct {
	card        *card.Card
	pair        *proof.Pair
	route       wire.Route
	call, reply wire.PassageNonce
	mostWindow  int           // that its link takes
	patience    time.Duration // that its link needs
}

// A passage is a nearbymail.Peer. It carries one sender's mail to one recipient, and her answers back. Its frames come in order or
// not at all: after a gap or a silence it ends, and the next one starts again from the outbox.
type passage struct {
	*Service
	party
	flow
	number int
	called bool // this device is the recipient
	path   *links.Path
	via    string // the stand-in, at the sender

	seen     uint64 // the last frame that has come
	openedAt time.Duration
	closed   bool
	watching host.Alarm

	// At the sender:
	failures  int // of the passages before it
	suspects  suspects
	checks    int // in a row, with nothing else to send
	spares    int // acceptances that have come through other stand-ins
	delivered bool
}

func (s *Service) open(with *party, path *links.Path, via string, called bool) *passage {
	p := &passage{Service: s, party: *with, called: called, path: path, via: via, openedAt: s.env.Now()}
	p.allowed = firstWindow
	if called || s.window() < firstWindow {
		p.allowed = wire.BackWindow
	}
	s.opened++
	p.number, s.passages[passageKey{with.card.Name, called}] = s.opened, p
	p.watch()
	return p
}

// isBroken also ends a passage through a relay that has been burned (P3).
func (p *passage) isBroken() bool {
	if p.path.Closed() || p.Cards.Revoked() || p.Cards.View(p.card.Name).Excludes(p.card.KeyID()) || p.card.Standing(p.env.Roster()) == card.Void {
		return true
	}
	return !p.called && !p.isSeated(p.via)
}

func (s *Service) isSeated(name string) bool {
	for _, cell := range s.env.Roster().Cells {
		for _, relay := range cell.Relays {
			if relay.Name == name {
				return true
			}
		}
	}
	return false
}

// Holder implements nearbymail.Peer.
func (p *passage) Holder() *card.Card { return p.card }

// Relayed implements nearbymail.Peer.
func (p *passage) Relayed() bool { return true }

// TakesMail implements nearbymail.Peer.
func (p *passage) TakesMail() bool { return !p.called && !p.closed }

// MayCarry implements nearbymail.Peer. Mail leaves only when it could go to the relays (P4).
func (p *passage) MayCarry() bool { return p.Outbox.MayPass(p.card.Name) }

// Vetted implements nearbymail.Peer. The relays on the way refuse a key that has ended.
func (p *passage) Vetted(time.Duration) bool { return true }

// Runs implements nearbymail.Peer.
func (p *passage) Runs() (chunks, atOnce int) {
	if min(p.window(), p.mostWindow) < wire.MaxWindow {
		return 1, 2
	}
	return wire.MaxPart / wire.ChunkSize, wire.MaxWindow / wire.MaxPart
}

// Closed implements nearbymail.Peer.
func (p *passage) Closed() bool { return p.closed }

// Close implements nearbymail.Peer.
func (p *passage) Close() {
	if !p.closed && !p.isBroken() {
		p.path.Send(&wire.Passing{Kind: wire.HangUp, Back: p.called, Route: p.route, Call: p.call, Via: p.via})
	}
	p.end()
}

func (p *passage) end() {
	if p.closed {
		return
	}
	p.closed = true
	p.watching.Stop()
	p.stopSending()
	delete(p.passages, passageKey{p.card.Name, p.called})
	if p.called {
		p.calledBy--
	} else {
		p.callAgain(p)
	}
	p.env.Host.After(0, func() { p.Mail.Drop(p) })
}

// tookSpare reports whether an acceptance may be that of a stand-in which was not picked.
func (p *passage) tookSpare(f *wire.Passing) bool {
	p.spares++
	return f.Call == p.call && p.spares <= 2
}

// take reports whether the frame is true and new.
func (p *passage) take(f *wire.Passing) bool {
	if f.Kind == wire.HangUp {
		p.end()
		return true
	}
	isNews := f.Number > p.seen || f.Seen > p.cleared
	if f.Kind != wire.Data || f.Route != p.route || !isNews || !p.pair.CheckPassing(f, p.reply) {
		return false
	}
	if f.Number > p.seen+1 || f.Seen > p.sent {
		p.Close()
		return true
	}
	p.mostWindow = f.Window
	p.takeSeen(f.Seen)
	if f.Number > p.seen {
		p.seen = f.Number
		p.answering.NoLater(p.env.Host, p.env.Now()+timers.SeenDelay, p.answer)
		p.takeFrames(f.Frames)
	}
	p.watch()
	return true
}

func (p *passage) takeFrames(data []byte) {
	for len(data) > 0 && !p.closed {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n) {
			p.Close()
			return
		}
		frame, err := wire.Decode(data[n : n+int(size)])
		if err != nil {
			p.Close()
			return
		}
		data, p.checks = data[n+int(size):], 0
		switch frame.(type) {
		case *wire.Deliver, *wire.Alarm, *wire.ClaimNotice, *wire.Shown, *wire.Chunks:
			if p.called {
				p.Mail.Take(p, frame)
			}
		case *wire.Delivered, *wire.Want, *wire.Postpone, *wire.Fetch:
			if _, isAnswer := frame.(*wire.Delivered); !p.called {
				p.delivered = p.delivered || isAnswer
				p.Mail.Take(p, frame)
			}
		}
	}
}

// watch follows progress, or the first frame after a rest. The sender finds out whether the passage still works, and the recipient only
// forgets one that is long silent.
func (p *passage) watch() {
	switch {
	case p.closed:
	case p.called:
		p.env.After(&p.watching, timers.SlowestCall+wire.MaxPatience, p.Close)
	case len(p.flights) > 0:
		link := p.Links.Budget()
		usual := time.Second + 2*link.RetryTimeout() + p.patience + 2*pace.Transfer(link.Unanswered(), link.Rate())
		p.env.After(&p.watching, usual<<min(p.failures/2, 3), p.Close)
	default:
		p.env.After(&p.watching, pace.Backoff(timers.IdlePassage, p.checks, timers.SlowestCall), p.check)
	}
}

// check also ends a passage whose cell is back, since the owners then take the rest.
func (p *passage) check() {
	switch {
	case !p.needsCall(p.card.Name):
		p.Close()
	case p.Backlog() > 0: // it waits for the link
		p.watch()
	default:
		p.checks++
		p.transmit(true, nil)
	}
}
