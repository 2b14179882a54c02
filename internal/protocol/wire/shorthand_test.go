package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
)

// An end is one side of a link, with the frames that it has sent and its peer has not read.
type end struct {
	Shorthand
	sent  []Frame
	bytes [][]byte
}

// send returns how many bytes the shorthand saved.
func (e *end) send(f Frame) int {
	data := e.Append(nil, f)
	_, n := binary.Uvarint(data)
	e.sent, e.bytes = append(e.sent, f), append(e.bytes, data[n:])
	return 1 + len(Marshal(nil, f)) - len(data[n:])
}

// read takes at most the given number of the peer's frames.
func (e *end) read(t *testing.T, peer *end, most int) {
	t.Helper()
	for ; most > 0 && len(peer.sent) > 0; most-- {
		if got, err := e.Decode(peer.bytes[0]); err != nil || !reflect.DeepEqual(got, peer.sent[0]) {
			t.Fatalf("%+v came out as %+v, %v", peer.sent[0], got, err)
		}
		peer.sent, peer.bytes = peer.sent[1:], peer.bytes[1:]
	}
}

func upload(segment int) *OldUpload {
	return &OldUpload{To: "bilal", Segment: SegmentID{byte(segment)}, Letter: OldLetter{Seq: 1}}
}

func receipts(segment int) *OldReceipts {
	return &OldReceipts{Segment: SegmentID{byte(segment)}, Seq: 1}
}

// about is one of the frames that a prefix can shorten, or a frame that it cannot.
func about(kind, segment int) Frame {
	id := SegmentID{byte(segment)}
	mark := Ack{Segment: id, Acked: 1, Token: Token{1}}
	frames := []Frame{
		upload(segment), &OldUpload{To: fmt.Sprint("d", kind), Segment: id, Letter: OldLetter{Seq: 2}}, &OldDeliver{Segment: id, Seq: 1},
		receipts(segment), &OldAcknowledge{Ack: mark}, &OldDelivered{Ack: mark}, &OldOffer{To: "chen", Holding: Holding{Ack: mark}},
		&Have{Holding: Holding{Ack: mark}}, &OldWant{Segment: id}, &Refusal{Segment: id}, &Return{Frame: receipts(segment)},
	}
	return frames[kind%len(frames)]
}

const idSaved = len(SegmentID{}) - 1

func TestASegmentIsNamedOnceOnALink(t *testing.T) {
	var device, relay end
	for segment := range 3 * ringSize {
		first := device.send(upload(segment))
		relay.read(t, &device, 1)
		answer := relay.send(receipts(segment))
		device.read(t, &relay, 1)
		second := device.send(upload(segment))
		relay.read(t, &device, 1)
		if first != -1 || answer != idSaved || second != idSaved+1+len("bilal") {
			t.Fatalf("conversation %d saved %d, %d and %d bytes", segment, first, answer, second)
		}
	}
	if n := len(relay.theirs.places) + len(relay.own.places); n != ringSize {
		t.Errorf("the relay keeps %d conversations", n)
	}
}

func TestALinkWithoutLettersHoldsNothing(t *testing.T) {
	var a, b end
	for _, f := range samples(1) {
		if _, _, letter := subjectOf(f); !letter && a.send(f) != 0 {
			t.Errorf("a %T changed", f)
		}
	}
	b.read(t, &a, len(a.sent))
	if a.own.places != nil || b.theirs.places != nil {
		t.Error("a ring was made")
	}
}

func TestShorthandResumesAfterUnansweredLetters(t *testing.T) {
	var device, relay end
	for segment := range 2 * ringSize {
		device.send(upload(segment))
	}
	relay.read(t, &device, 2*ringSize)
	relay.send(receipts(2*ringSize - 1))
	device.read(t, &relay, 1)
	device.send(upload(99))
	if device.send(upload(99)) <= 0 {
		t.Error("the device's ring stays full")
	}
}

// play reads a script of three-byte steps, in each of which one end sends or reads.
func play(t *testing.T, script []byte) {
	var ends [2]end
	for ; len(script) >= 3; script = script[3:] {
		e, peer := &ends[script[0]&1], &ends[1-script[0]&1]
		if script[0]&2 == 0 {
			e.send(about(int(script[1]), int(script[2])))
		} else {
			e.read(t, peer, int(script[1]))
		}
	}
	ends[0].read(t, &ends[1], len(ends[1].sent))
	ends[1].read(t, &ends[0], len(ends[0].sent))
}

func TestNoReferenceGoesStaleHoweverFramesCross(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		segments, burst := 1+random.IntN(4*ringSize), 1+random.IntN(100)
		var script []byte
		for range 2000 {
			if who := byte(random.IntN(2)); random.IntN(burst+1) == 0 {
				script = append(script, who|2, byte(random.IntN(2*burst)), 0)
			} else {
				script = append(script, who, byte(random.IntN(22)), byte(random.IntN(segments)))
			}
		}
		play(t, script)
	}
}

func TestBadPrefixesAreMalformed(t *testing.T) {
	var device, relay end
	device.send(upload(1))
	relay.read(t, &device, 1)
	ack := typeBytes[reflect.TypeFor[*OldAcknowledge]()]
	for name, data := range map[string][]byte{
		"an empty place":        {byte(inWriters | 1), ack, 0},
		"an empty ring":         {byte(inReaders), ack, 0},
		"nothing to have read":  append([]byte{byte(hasRead)}, body(t, receipts(1))...),
		"an unknown kind":       {0xf0, ack, 0},
		"no frame":              {byte(inWriters)},
		"two prefixes":          {byte(inWriters), byte(inWriters), ack, 0},
		"added with no letter":  append([]byte{byte(adds)}, body(t, receipts(1))...),
		"added by unknown type": {byte(adds), 100},
	} {
		if f, err := relay.Decode(data); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %+v, %v", name, f, err)
		}
	}
	// A newer peer may still add types and fields.
	if f, err := relay.Decode([]byte{byte(inWriters), 127, 1, 2}); f != nil || err != nil {
		t.Error(f, err)
	}
	if f, err := relay.Decode([]byte{byte(inWriters), typeBytes[reflect.TypeFor[*Refusal]()], 0, 5, 5}); err != nil || f.(*Refusal).Segment != (SegmentID{1}) {
		t.Error(f, err)
	}
}

func FuzzShorthandBetweenHonestEnds(f *testing.F) {
	f.Add([]byte{0, 0, 1, 3, 1, 0, 1, 3, 1, 0, 0, 1})
	f.Fuzz(play)
}

// Whatever a peer sends, the rings stay small and the answers can be written.
func FuzzShorthandFromAnyPeer(f *testing.F) {
	var peer Shorthand
	f.Add(peer.Append(peer.Append(peer.Append(nil, upload(1)), upload(1)), about(4, 1)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var s Shorthand
		for len(stream) > 0 && int(stream[0]) < len(stream) {
			size := int(stream[0])
			if frame, _ := s.Decode(stream[1 : 1+size]); frame != nil {
				was, _, _ := subjectOf(frame)
				s.Append(nil, about(size, int(was.segment[0])))
			}
			stream = stream[1+size:]
		}
		if len(s.own.places) > ringSize || len(s.theirs.places) > ringSize || s.heard > s.own.count {
			t.Fatalf("%+v", &s)
		}
	})
}

// BenchmarkExchange is a letter and its answer, written and read.
func BenchmarkExchange(b *testing.B) {
	up, answer, buf := upload(1), receipts(1), make([]byte, 0, 256)
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			Decode(Append(buf, answer)[1:])
			Decode(Append(buf, up)[1:])
		}
	})
	b.Run("shorthand", func(b *testing.B) {
		var device, relay Shorthand
		for b.Loop() {
			up.Segment[1]++
			answer.Segment = up.Segment
			relay.Decode(device.Append(buf, up)[1:])
			device.Decode(relay.Append(buf, answer)[1:])
		}
	})
}
