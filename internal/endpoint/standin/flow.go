package standin

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A camp's network is fast, and a passage crosses two links that may be thin (rule 15). So its frames wait for a window,
// which grows only while they meet no queue on either link. The sender's also wait for room in its own link's ledger.

const (
	leastWindow = 1 << 10
	firstWindow = wire.MaxPassed + leastWindow // two runs of chunks
)

// sending is shared by all passages, as the link is.
type sending struct {
	line     []*passage // that have a frame which fits their window
	nextSend host.Alarm
	// bulk is the one passage whose chunks go by their window alone. The ledger would hold them to the pace of texts.
	bulk *passage
}

// flow is what one passage has yet to send, or to hear of.
type flow struct {
	texts, chunks [][]byte // encoded frames; the texts go first (rule 20)
	queued        int      // their bytes
	inLine        bool

	sent, cleared uint64 // the numbers of its last frame, and of the last that has come to the other end
	flights       []flight
	flying        int // their bytes
	allowed       int // its window
	quickest      time.Duration
	saidSeen      uint64
	answering     host.Alarm
}

type flight struct {
	at   time.Duration
	size int
}

// Send implements nearbymail.Peer.
func (p *passage) Send(frame wire.Frame) {
	data := wire.Append(nil, frame)
	if p.closed || len(data) > wire.MaxPassed {
		p.Close()
		return
	}
	switch frame.(type) {
	case *wire.Chunks:
		p.chunks = append(p.chunks, data)
	case *wire.Alarm:
		p.texts = append([][]byte{data}, p.texts...)
	default:
		p.texts = append(p.texts, data)
	}
	p.queued += len(data)
	p.sendSoon()
}

// Backlog implements nearbymail.Peer.
func (p *passage) Backlog() int { return p.queued }

func (p *passage) stopSending() {
	p.answering.Stop()
	p.texts, p.chunks, p.queued = nil, nil, 0
	if p.bulk == p {
		p.bulk = nil
	}
}

// next is the queue whose first frame may leave, or nil. Any one frame may if nothing is in flight.
func (p *passage) next(taken int) *[][]byte {
	queue := &p.texts
	if len(p.texts) == 0 {
		queue = &p.chunks
	}
	if len(*queue) == 0 {
		return nil
	}
	room := p.allowed - p.flying
	if !p.called {
		room = min(p.allowed, p.mostWindow) - p.flying
	}
	if size := taken + len((*queue)[0]); (taken > 0 || p.flying > 0) && (size > room || taken > 0 && size > wire.MaxPart) {
		return nil
	}
	return queue
}

func (p *passage) sendSoon() {
	switch {
	case p.next(0) == nil:
		return
	case p.called:
		p.answering.NoLater(p.env.Host, p.env.Now(), p.answer)
		return
	case !p.inLine:
		p.inLine, p.line = true, append(p.line, p)
	}
	p.nextSend.NoLater(p.env.Host, p.env.Now(), p.sendSome)
}

// answer says what has come. A recipient's own frames go with that, since they are small and never wait (rule 16).
func (p *passage) answer() {
	for p.called && p.next(0) != nil {
		p.sendNext()
	}
	if p.saidSeen < p.seen && !p.closed {
		p.transmit(false, nil)
	}
}

// sendSome gives the device's passages to others one frame each in turn.
func (s *Service) sendSome() {
	for b := s.bulk; b != nil && b.next(0) != nil && b.MayCarry() && !s.Links.Yielding() && !s.Links.Budget().ThinForMail(); {
		b.sendNext()
	}
	for len(s.line) > 0 {
		p := s.line[0]
		sends := p.next(0) != nil && p.MayCarry()
		if sends && !s.Links.HasRoom(budget.Letters, &s.nextSend, s.sendSome) {
			return
		}
		s.line, p.inLine = pace.Shift(s.line), false
		if sends {
			p.sendNext()
			p.sendSoon()
		}
	}
}

func (p *passage) sendNext() {
	var frames []byte
	for queue := p.next(0); queue != nil; queue = p.next(len(frames)) {
		frames, *queue = append(frames, (*queue)[0]...), pace.Shift(*queue)
	}
	p.queued -= len(frames)
	if p.bulk == nil && len(p.chunks) > 0 {
		p.bulk = p
	} else if p.bulk == p && len(p.chunks) == 0 {
		p.bulk = nil
	}
	p.transmit(true, frames)
}

// transmit sends a frame. One that is not numbered only says what has come, and gets no answer.
func (p *passage) transmit(numbered bool, frames []byte) {
	if p.isBroken() {
		p.end()
		return
	}
	f := &wire.Passing{Kind: wire.Data, Back: p.called, Route: p.route, Call: p.call, Via: p.via, Window: p.window(), Seen: p.seen, Frames: frames}
	if numbered {
		p.sent++
		f.Number, p.flights, p.flying = p.sent, append(p.flights, flight{p.env.Now(), f.Size()}), p.flying+f.Size()
	}
	if numbered && !p.called {
		p.Links.Budget().OweMail(budget.Letters, f.Size())
	}
	if numbered && len(p.flights) == 1 {
		p.watch()
	}
	p.saidSeen = p.seen
	f.Tag = p.pair.PassingTag(f, p.reply)
	p.path.Send(f)
}

// takeSeen follows the other end's word that frames have come.
func (p *passage) takeSeen(last uint64) {
	for ; p.cleared < last; p.cleared++ {
		f := p.flights[0]
		p.flights, p.flying = pace.Shift(p.flights), p.flying-f.size
		if !p.called {
			p.Links.Cleared(f.at, f.size)
			p.adapt(f)
		}
	}
	p.sendSoon()
}

// adapt doubles the window in each round trip that shows no queue, and halves it in each that does.
func (p *passage) adapt(f flight) {
	took := p.env.Now() - f.at
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	switch {
	case took > min(p.quickest, 2*timers.LongestTrip)+timers.PassageQueue:
		p.allowed = max(p.allowed-f.size/2, leastWindow)
	case p.queued > 0:
		p.allowed = min(p.allowed+f.size, wire.MaxWindow)
	}
}
