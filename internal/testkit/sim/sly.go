package sim

import (
	"encoding/binary"
	"reflect"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A sly relay forges no signature. It keeps some kinds of frame from some peers, and repeats, at any
// later time, what it said or kept back. It also has every letter and ack that was ever sent, as it
// could from liars in other cells, and the keys of every phone that has been replaced.
type sly struct {
	Meddler
	*storm
	muted      map[audience]bool
	said       map[roster.Key][][]byte
	accomplice accomplice
}

type audience struct {
	peer roster.Key
	kind reflect.Type
}

func (s *storm) turnSly(r *Relay) {
	s.Logf("%s turns sly", r)
	r.excuseRotBeside()
	a := &sly{storm: s, muted: make(map[audience]bool), said: make(map[roster.Key][][]byte)}
	a.accomplice = accomplice{relay: r, asked: make(map[uint64]question)}
	a.Speak, a.Hear = a.censor, a.accomplice.hear
	r.Kill()
	r.Modes, r.Layer = []string{}, func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		h.After(0, a.pester)
		return a.Layer(h, start)
	}
	r.Start()
}

func (a *sly) censor(l host.Link, f wire.Frame) {
	inner := f
	switch f := f.(type) {
	case *wire.Version, *wire.Welcome, *wire.Status, *wire.Ping:
		l.Send(f)
		return
	case *wire.Forward:
		inner = f.Frame
	case *wire.Return:
		inner = f.Frame
	}
	if reply, ok := inner.(*wire.Reply); ok {
		a.accomplice.addStolenAcks(reply)
	}
	to := audience{l.Peer(), reflect.TypeOf(inner)}
	if _, decided := a.muted[to]; !decided || a.OneIn(32) {
		a.muted[to] = a.OneIn(4)
	}
	a.said[to.peer] = append(a.said[to.peer], wire.Append(nil, f))
	if !a.muted[to] {
		l.Send(f)
	}
}

func (a *sly) pester() {
	a.Host.After(a.Between(0, time.Second), a.pester)
	l := pick(a.storm, a.open).Link
	if l == nil || l.Backlog() > 0 {
		return
	}
	if a.OneIn(2) {
		a.handIn(l)
		return
	}
	said := a.said[l.Peer()]
	for said = said[a.IntN(len(said)+1):]; len(said) > 0 && !a.OneIn(8); said = said[1:] {
		_, n := binary.Uvarint(said[0])
		f, err := wire.Decode(said[0][n:])
		a.Must(err)
		l.Send(f)
	}
}

// handIn offers a run of any pair's letters, or of their acks: to a relay, or to a device.
func (a *sly) handIn(l host.Link) {
	first := pick(a.storm, a.Messages)
	if first == nil {
		return
	}
	var letters []*Letter
	for _, m := range a.Messages[first.Number:] {
		if m.From == first.From && m.To == first.To && len(m.Letters) > 0 {
			letters = append(letters, pick(a.storm, m.Letters))
			if a.OneIn(8) {
				break
			}
		}
	}
	toRelay, acks := a.ByKey[l.Peer()] != nil, a.OneIn(3)
	for _, letter := range letters {
		switch ack := letter.Ack(); {
		case acks && ack != nil:
			l.Send(a.showAck(pick(a.storm, ack.Sent), letter, l.Peer()))
		case toRelay:
			l.Send(a.parcelOf(letter))
		default:
			l.Send(&wire.Deliver{Letter: letter.Sent, Card: letter.Message.From.Card.Bytes(), Behind: a.OneIn(8)})
		}
	}
}

func (a *sly) showAck(ack wire.Answer, of *Letter, to roster.Key) wire.Frame {
	switch {
	case a.ByKey[to] != nil:
		return &wire.Acknowledge{Answer: ack, Date: of.Ref.Date}
	case to == of.To.Key:
		return &wire.Shown{Answers: []wire.Answer{ack}}
	}
	return &wire.Delivered{Answer: ack}
}

// parcelOf hands on a letter with the ack that it follows, and says that this counts.
func (a *sly) parcelOf(l *Letter) *wire.Parcel {
	item := wire.HandedLetter{Letter: l.Sent}
	if ack := a.ackOf(l.Sent.After.ID, l.Sent.ToKey); ack != nil {
		item.Before = &wire.KeptAnswer{Answer: ack.Sent[0], Counts: true}
	}
	return &wire.Parcel{Letters: []wire.HandedLetter{item}, Cards: [][]byte{l.Message.From.Card.Bytes(), l.To.Card.Bytes()}}
}
