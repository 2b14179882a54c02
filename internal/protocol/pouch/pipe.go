package pouch

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	leastWindow = 1 << 10
	mostWindow  = 128 << 10
	// mostQueue is how long pieces may wait on the link before the window shrinks.
	mostQueue = 300 * time.Millisecond
)

// A Pipe is one end of an exchange of packets on a link. It sends them in pieces, and keeps few in flight,
// so that a megabyte on a thin link holds up neither mail nor the signs that the link is alive.
type Pipe struct {
	send func(wire.Frame)
	now  func() time.Duration

	outgoing [][]byte
	offset   int // in the first of those
	backlog  int
	flights  []flight
	flying   int
	window   int
	quickest time.Duration

	incoming []byte
}

type flight struct {
	size int
	at   time.Duration
}

// NewPipe returns an end that writes with send.
func NewPipe(send func(wire.Frame), now func() time.Duration) *Pipe {
	return &Pipe{send: send, now: now, window: 2 * leastWindow}
}

// Send queues a packet.
func (p *Pipe) Send(packet *Packet) {
	data := wire.Marshal(nil, packet)
	p.outgoing, p.backlog = append(p.outgoing, data), p.backlog+len(data)
	p.pump()
}

// Backlog is how many bytes the other end has yet to confirm.
func (p *Pipe) Backlog() int { return p.backlog }

// Buffered is how much has come of a packet that is not whole yet.
func (p *Pipe) Buffered() int { return len(p.incoming) }

func (p *Pipe) pump() {
	for len(p.outgoing) > 0 && p.flying < p.window {
		rest := p.outgoing[0][p.offset:]
		size := min(len(rest), max(p.window/4, leastWindow), wire.MaxPiece)
		piece := &wire.PouchPiece{Offset: p.offset, Last: size == len(rest), Data: rest[:size]}
		p.flights, p.flying, p.offset = append(p.flights, flight{size, p.now()}), p.flying+size, p.offset+size
		if piece.Last {
			p.outgoing, p.offset = pace.Shift(p.outgoing), 0
		}
		p.send(piece)
	}
}

// Take returns the packet that a piece completes, or nil. It also reports whether the piece was of any use.
func (p *Pipe) Take(f *wire.PouchPiece) (packet *Packet, useful bool) {
	if len(f.Data) == 0 {
		return nil, p.land(f.Confirmed)
	}
	p.send(&wire.PouchPiece{Confirmed: len(f.Data)})
	if f.Offset != len(p.incoming) || f.Offset+len(f.Data) > maxSet {
		p.incoming = nil
		return nil, false
	}
	p.incoming = append(p.incoming, f.Data...)
	if !f.Last {
		return nil, true
	}
	data := p.incoming
	packet, p.incoming = new(Packet), nil
	if wire.Unmarshal(data, packet) != nil {
		return nil, false
	}
	return packet, true
}

// land follows the confirmation of the oldest piece in flight.
func (p *Pipe) land(size int) bool {
	if len(p.flights) == 0 || p.flights[0].size != size {
		return false
	}
	took := max(p.now()-p.flights[0].at, 1)
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	if took > p.quickest+mostQueue {
		p.window = max(p.window-size/2, leastWindow)
	} else {
		p.window = min(p.window+size, mostWindow)
	}
	p.flights, p.flying, p.backlog = pace.Shift(p.flights), p.flying-size, p.backlog-size
	p.pump()
	return true
}
