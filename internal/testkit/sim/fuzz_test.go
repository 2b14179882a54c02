package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A fuzzer's input is a list of moves, each a kind, a number, and bytes that follow their length.
// Every run begins with the same story, whose real traffic the moves draw on.
const (
	inject  = iota // the frame arrives on one of the victim's links
	replay         // so does one from the story, changed as the bytes say
	forge          // a stolen phone does something like it, with sound proofs
	wait           // time passes
	restart        // the victim loses power
	burn           // the roster changes
	moveKinds

	mostMoves = 100
)

type stage struct {
	*Network
	Meddler
	sender, recipient *Device
	thief             Thief
	forgeries         [8]wire.Ref // the thief's latest letters
	burned            int
	heard             []heardFrame // by the victim
	refs              []wire.Ref
}

type heardFrame struct {
	from *world.Node
	data []byte
}

// storyRef stands for a letter of the story, whose ref no fuzzer could guess.
func storyRef(i int) wire.Ref {
	return wire.Ref{Date: wire.Date(1 + i), ID: wire.ID(append([]byte("a letter's id: "), byte(i)))}
}

// newStage leaves mail delivered, saved and on its way, in a network of one cell. The victim's
// layer is put in place by watch.
func newStage(t *testing.T, watch func(*stage) *world.Node) *stage {
	s := &stage{Network: New(t, Traced(Config{Seed: 1, Cells: 1, Devices: 4}))}
	s.sender, s.recipient, s.Speak = s.Devices[0], s.Devices[1], host.Link.Send
	absent := s.Devices[2]
	absent.Kill()
	victim := watch(s)
	Tally(s.Network, func(from, to *world.Node, f wire.Frame) int {
		if to == victim {
			s.heard = append(s.heard, heardFrame{from, body(wire.Append(nil, f))})
		}
		if upload, ok := f.(*wire.Upload); ok && !slices.Contains(s.refs, letter.RefOf(&upload.Letter)) {
			s.refs = append(s.refs, letter.RefOf(&upload.Letter))
		}
		return 0
	})
	s.AwaitReceived(Soon, s.sender.Send(s.recipient, 100), s.recipient.Send(s.sender, 5000), s.sender.SendFile(s.recipient, 3000))
	s.Relays[2].Kill()
	s.AwaitSaved(Soon, s.sender.Send(absent, 100), s.recipient.SendFile(absent, 3000))
	s.Relays[2].Start()
	s.Run(5 * second)
	s.thief = Steal(s.Network, s.Devices[3])
	s.sender.Send(s.recipient, 9000)
	s.recipient.Send(s.sender, 100)
	s.sender.SendFile(s.recipient, 3000)
	s.Run(30 * time.Millisecond)
	return s
}

func watchRelay(s *stage) *world.Node {
	r := s.Relays[1]
	r.Kill()
	r.Modes, r.Layer = []string{}, s.Layer
	r.Start()
	return r.Node
}

func watchDevice(s *stage) *world.Node {
	s.recipient.Kill()
	s.recipient.Layer = s.Layer
	s.recipient.Start()
	return s.recipient.Node
}

// FuzzRelay may make its victim believe anything, and so spends the cell's one fault on it.
func FuzzRelay(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, moves []byte) {
		s := newStage(t, watchRelay)
		victim := s.Relays[1]
		s.play(moves, victim.Node, victim.Start, func(frame wire.Frame) { s.thief.Link.Send(s.forged(frame, s.Devices[3])) })
		s.Settle()
		AwaitSettled(s.Network)
	})
}

// FuzzEndpoint lies to its victim on every link, and then stops.
func FuzzEndpoint(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, moves []byte) {
		s := newStage(t, watchDevice)
		victim := s.recipient
		s.play(moves, victim.Node, func() {
			if !victim.Unwatched {
				victim.Start()
			}
		}, func(frame wire.Frame) {
			victim.Unwatched = true
			s.thief.Link.Send(s.forged(frame, victim))
		})
		s.Run(Soon)
		if !victim.Unwatched {
			s.Settle()
		}
	})
}

func (s *stage) play(moves []byte, victim *world.Node, start func(), forged func(wire.Frame)) {
	for range mostMoves {
		if len(moves) < 3 {
			return
		}
		kind, which := moves[0]%moveKinds, int(moves[1])
		size, n := binary.Uvarint(moves[2:])
		if n <= 0 || size > uint64(len(moves)-2-n) {
			return
		}
		data := slices.Clone(moves[2+n:][:size])
		moves = moves[2+n+int(size):]
		if kind == replay {
			data, which = s.changed(data, which)
		}
		for i, ref := range s.refs {
			standIn := storyRef(i)
			data = bytes.ReplaceAll(bytes.ReplaceAll(data, standIn.Append(nil), ref.Append(nil)), standIn.ID[:], ref.ID[:])
		}
		frame, _ := wire.Decode(data)
		switch {
		case kind <= replay && frame != nil && len(s.open) > 0:
			victim.Do(func() { s.inner.Received(s.open[which%len(s.open)], frame) })
		case kind == forge:
			forged(frame)
		case kind == wait:
			s.Run(time.Duration(which*which) * 100 * time.Microsecond)
		case kind == restart:
			victim.CutPower()
			start()
			s.Run(second / 2)
		case kind == burn && s.burned < 2:
			// A cell's first change takes away a relay that may be the liar, and its second all.
			s.burned++
			if s.burned == 1 {
				s.Burn(s.Relays[1])
			} else {
				s.ReplaceCell(s.Relays[1].Cell)
			}
			s.Publish()
		}
	}
}

// changed takes a frame's place in the story, an offset, and bytes to mix in from there. Link 0
// is the first to the frame's true sender.
func (s *stage) changed(how []byte, link int) ([]byte, int) {
	if len(how) < 2 {
		return nil, 0
	}
	heard := s.heard[int(how[0])%len(s.heard)]
	data := slices.Clone(heard.data)
	for i, b := range how[2:] {
		data[(int(how[1])+i)%len(data)] ^= b
	}
	return data, link + max(slices.IndexFunc(s.open, func(l meddledLink) bool { return l.Peer() == heard.from.Key }), 0)
}

func body(frame []byte) []byte {
	_, n := binary.Uvarint(frame)
	return frame[n:]
}

// forged reads an Upload or an Acknowledge as a recipe, in which the first byte of an id is a place among the thief's letters.
func (s *stage) forged(recipe wire.Frame, to *Device) wire.Frame {
	place := func(id wire.ID) *wire.Ref { return &s.forgeries[int(id[0])%len(s.forgeries)] }
	switch f := recipe.(type) {
	case *wire.Upload:
		l := wire.Letter{Again: f.Letter.Again, Break: f.Letter.Break, Date: f.Letter.Date}
		if !f.Letter.After.IsZero() {
			l.After = *place(f.Letter.After.ID)
		}
		upload := s.thief.Seal(to, l, f.Letter.Seal[:min(len(f.Letter.Seal), wire.MaxPart)])
		upload.Letter.Seal[0] ^= f.Letter.Sig[0] & 2
		upload = s.thief.Sign(upload.Letter)
		upload.Letter.Sig[0] ^= f.Letter.Sig[0] & 1
		s.thief.Tag(upload)
		for seat := range upload.Tags {
			upload.Tags[seat][0] ^= f.Tags[seat][0] & 1
		}
		*place(f.Letter.ID) = letter.RefOf(&upload.Letter)
		return upload
	case *wire.Acknowledge:
		return s.thief.Ack(s.thief.device.Identity.Name, *place(f.Answer.Ref.ID))
	}
	return &wire.Ping{}
}

func move(kind, which int, f wire.Frame) []byte {
	return wire.Append([]byte{byte(kind), byte(which)}, f)
}

// addSeeds adds a thief's script, the whole story again, and the frames that the story lacks.
func addSeeds(f *testing.F) {
	var script []byte
	for i := range byte(8) {
		l := wire.Letter{Form: wire.Boxed, Break: i%3 == 0, Date: wire.Date(1 + i), ID: wire.ID{i}, After: wire.Ref{ID: wire.ID{i - 1}}, Seal: []byte("\x00\x01\x01a")}
		l.Sig[0] = i / 2
		script = append(script, move(forge, 0, &wire.Upload{Letter: l})...)
		script = append(script, move(forge, 0, &wire.Acknowledge{Answer: wire.Answer{Ref: wire.Ref{ID: wire.ID{i / 2}}}})...)
	}
	for _, kind := range []int{wait, restart, burn} {
		f.Add(slices.Concat(script, move(wait, 50, &wire.Ping{}), move(kind, 200, &wire.Ping{})))
	}
	for first := 0; first < 256; first += 32 {
		var again []byte
		for i := range 32 {
			again = append(again, replay, 0, 3, byte(first+i), 18, 0)
		}
		f.Add(again)
	}
	for i := range 5 {
		ref, route := storyRef(i), wire.Route{From: "d0", To: "d1"}
		refs, ids := []wire.Ref{ref}, []wire.ID{ref.ID}
		var lies []byte
		for link := range 7 {
			for _, frame := range []wire.Frame{
				&wire.Want{From: "d0", To: "d1", Refs: refs}, &wire.Offer{Route: route, Refs: refs, Unsaved: true, Nonce: 1},
				&wire.Rejected{Ref: ref, Reason: wire.MailboxFull}, &wire.Postpone{From: "d0", Refs: refs}, &wire.Unknown{Name: "d0"},
				&wire.Deliver{Letter: wire.Letter{Form: wire.Boxed, Route: route, Date: ref.Date + 1, After: ref}, Behind: true},
				&wire.Ask{From: "d0", To: "d1", IDs: ids, Before: wire.MaxDate}, &wire.Reply{Earlier: refs},
				&wire.Dispute{From: "d0", To: "d1", Ref: ref}, &wire.Prefer{Rank: link % 3}, &wire.Desk{},
				&wire.Manifest{Lists: []wire.LetterList{{From: "d0", To: "d1", Refs: refs}}}, &wire.Holdings{Version: 1, Items: []wire.LetterHolding{{Held: true}}},
				&wire.Parcel{Letters: []wire.HandedLetter{{Letter: wire.Letter{Route: route, After: ref}}}}, &wire.AnswersRequest{Version: 1},
			} {
				lies = append(lies, move(inject, link, frame)...)
			}
			lies = append(lies, move(wait, 30, &wire.Ping{})...)
		}
		f.Add(lies)
	}
	ack := wire.Answer{From: "d0", To: "d1", Ref: wire.Ref{ID: storyRef(0).ID}, Serial: wire.MaxSerial}
	var rare []byte
	for link := range 7 {
		for _, frame := range []wire.Frame{
			&wire.Shown{Answers: []wire.Answer{ack}, Cleared: []wire.Leap{{Last: wire.MaxSerial}}}, &wire.Twin{},
			&wire.Senders{Items: []wire.Sender{{From: "d0", Answer: &ack}}}, &wire.Delivered{Answer: ack}, &wire.RecordsOffered{Complete: true},
			&wire.RollRequest{Version: 1}, &wire.Roll{Absent: []byte{1}, Tags: make([]byte, 12)},
			&wire.RollQuery{Number: 1, Version: 1, Askers: make([]wire.Asker, 2)}, &wire.RollAnswer{Number: 1, Tags: make([]wire.Tag, 1)},
		} {
			rare = append(rare, move(inject, link, frame)...)
		}
	}
	f.Add(rare)
	for _, frame := range wiretest.Smallest() {
		var everywhere []byte
		for link := range 7 {
			everywhere = append(everywhere, move(inject, link, frame)...)
		}
		f.Add(everywhere)
	}
}
