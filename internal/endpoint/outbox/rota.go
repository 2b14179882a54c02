package outbox

import (
	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
)

// Uploads go by priority. Within one, sends take turns, and within a send its recipients do. So a text waits for one letter
// or bundle of a post to thousands, and not for all of them.

// A priority orders the streams' uploads.
type priority uint8

const (
	calling priority = iota // it holds a call for help, or a word on one
	ahead                   // it holds part of a roll call
	ordinary
	priorities
)

func (m *message) priority() priority {
	switch {
	case m.row.Fields.Has(label.Duty):
		return calling
	case m.row.Fields.Urgent():
		return ahead
	}
	return ordinary
}

func (s *stream) priority() (p priority) {
	for p < ordinary && s.pressing[p] == 0 {
		p++
	}
	return p
}

// haste is that of the search for the stream's card.
func (s *stream) haste() directory.Haste {
	switch p := s.priority(); {
	case p == calling:
		return directory.ForHelp
	case p == ahead:
		return directory.ForRollCall
	case s.endsAlone():
		return directory.ForOne
	}
	return directory.ForMany
}

// endsAlone reports whether the stream's newest message is for its name alone.
func (s *stream) endsAlone() bool {
	return len(s.queue) > 0 && s.queue[len(s.queue)-1].row.Post == noPost
}

// A rota is the sends of one priority that have letters to upload.
type rota struct {
	sends pace.Turns[*send]
	byKey map[sendKey]*send
}

// A send is the streams that wait to upload one post. Those with a message to one name are one send together.
type send struct {
	sendKey
	priority priority
	streams  pace.Turns[*stream]
	turn     pace.Turn[*send]
	held     pace.Place[*send] // in its cell's line, while it has no turn
}

type sendKey struct {
	post proof.MessageID
	cell *cell // nil, unless these streams have had to wait for their cell
}

// giveTurn follows any change to a stream. One that waits keeps its place, unless its priority has risen or it has a message
// for its name alone. Otherwise a series of posts could keep the end of a list waiting for good.
func (x *transmitter) giveTurn(s *stream) {
	m := s.nextUpload()
	if m == nil {
		return
	}
	p, key := s.priority(), sendKey{post: m.row.Post}
	if s.endsAlone() {
		key.post = noPost
	}
	if was := s.send; s.turn.Waits() && p >= was.priority && (was.cell == nil || !m.left) && (key.post != noPost || was.post == noPost) {
		p, key = was.priority, was.sendKey
	}
	x.join(s, p, key)
}

func (x *transmitter) join(s *stream, p priority, key sendKey) {
	r := &x.rotas[p]
	in := r.byKey[key]
	if in == nil {
		if r.byKey == nil {
			r.byKey = make(map[sendKey]*send)
		}
		in = &send{sendKey: key, priority: p}
		r.byKey[key] = in
	}
	s.send = in
	in.streams.Add(&s.turn, s)
	if key.cell != nil && x.isBehind(key.cell) {
		in.turn.Leave()
		x.hold(in)
	} else {
		x.release(in)
	}
}

// release gives a send its turn.
func (x *transmitter) release(in *send) {
	in.held.Leave()
	x.rotas[in.priority].sends.Add(&in.turn, in)
}

// nextInTurn is the message that a stream uploads in its turn. If there is none, or its cell is behind, the stream loses that turn.
// A letter that goes again is never held, since its answer is what shows that the cell is back.
func (x *transmitter) nextInTurn(s *stream) *message {
	x.looks++
	m := s.nextUpload()
	switch {
	case m == nil:
		s.turn.Leave()
	case s.send.priority != calling && !m.left && x.isBehind(x.cellOf(s)):
		s.turn.Leave()
		x.join(s, s.send.priority, sendKey{s.send.post, x.cellOf(s)})
	default:
		return m
	}
	return nil
}

// serveRotas uploads letters for as long as the window has room.
func (x *transmitter) serveRotas() {
	now, looks := x.env.Now(), pace.LooksATurn
	for p := range priorities {
		for x.rotas[p].sends.Len() > 0 && x.hasRoom(p) && x.uploadNext(&x.rotas[p], x.window.Room(now), &looks) {
		}
	}
	if at := x.window.HeldUntil(); at > now && x.inTurn(ordinary) > 0 {
		x.nextFlush.NoLater(x.env.Host, at, x.flush)
	} else if looks == 0 {
		x.nextFlush.NoLater(x.env.Host, now, x.flush)
	}
}

// uploadNext reports whether any of a rota's letters could go.
func (x *transmitter) uploadNext(r *rota, room pace.Room, looks *pace.Looks) (found bool) {
	var s *stream
	var small bool
	_, found = r.sends.Next(room, looks, func(in *send) (has, passes bool) {
		if in.cell != nil && x.isBehind(in.cell) {
			x.hold(in)
			return false, false
		}
		s, passes = in.streams.Next(room, looks, func(s *stream) (has, _ bool) {
			m := x.nextInTurn(s)
			small = m != nil && len(s.flights) < pace.SmallAtOnce && m.row.TextSize()+len(m.claims)*claimBytes <= pace.Small
			return m != nil, small
		})
		if has = in.streams.Len() > 0; !has && *looks > 0 {
			delete(r.byKey, in.sendKey)
		}
		return has, passes
	})
	if found {
		x.window.Serve(small, func() { x.upload(s) })
		s.turn.Leave() // its next letter may be of another send
		x.giveTurn(s)
	}
	return found
}

// inTurn counts the sends that wait for the window, at a priority and those before it.
func (x *transmitter) inTurn(last priority) (sends int) {
	for p := range last + 1 {
		sends += x.rotas[p].sends.Len()
	}
	return sends
}

// waitingIn counts the streams of one post that wait for the window.
func (x *transmitter) waitingIn(p priority, post proof.MessageID) int {
	if in := x.rotas[p].byKey[sendKey{post: post}]; in != nil {
		return in.streams.Len()
	}
	return 0
}

// othersWait reports whether letters that matter as much as a stream's wait for the window.
func (x *transmitter) othersWait(s *stream) bool {
	for p := range s.priority() + 1 {
		if sends := &x.rotas[p].sends; sends.Len() > 1 || sends.Len() == 1 && sends.First().streams.Len() > 1 {
			return true
		}
	}
	return false
}
