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

// letterNumber is on one of a few routes, each with a new box now and then.
func letterNumber(n int) Letter {
	route := Route{From: "amina", To: fmt.Sprint("d", n%3), ToKey: KeyID{byte(n % 5)}}
	return Letter{Form: Boxed, Route: route, Box: [32]byte{byte(n / 60)}, Date: Date(1 + n/2), ID: ID{byte(n)}}
}

func refNumber(n int) Ref {
	l := letterNumber(n)
	return Ref{Date: l.Date, ID: l.ID, Digest: [16]byte{7}}
}

func ackNumber(n int) Answer {
	l := letterNumber(n)
	return Answer{From: l.From, To: l.To, ToKey: l.ToKey, Ref: Ref{ID: l.ID}, Serial: 5}
}

func upload(n int) *Upload { return &Upload{Letter: letterNumber(n)} }

// uploadAfter names the letter before it on its route.
func uploadAfter(n int) *Upload {
	f := upload(n + 15)
	f.Letter.After = refNumber(n)
	return f
}

func receipts(n int) *Receipts { return &Receipts{Ref: refNumber(n)} }

// about is one of the frames that a prefix can shorten, or a frame that it cannot.
func about(kind, n int) Frame {
	ack, refusal, otherKey := ackNumber(n), ackNumber(n), letterNumber(n)
	refusal.Kind, refusal.Ref, otherKey.FromKey = Refused, refNumber(n), KeyID{1}
	frames := []Frame{
		upload(n), &Upload{Letter: otherKey, Before: new(ackNumber(n + 15))}, &Deliver{Letter: letterNumber(n)},
		receipts(n), &Rejected{Ref: Ref{Date: 999, ID: ack.Ref.ID}}, &Delivered{Answer: ack}, &Delivered{Answer: refusal},
		&Acknowledge{Answer: ack, Date: refNumber(n).Date}, &Acknowledge{Answer: ack}, &Acknowledge{Answer: refusal, Date: refNumber(n).Date},
		&Return{Frame: receipts(n)}, uploadAfter(n), uploadAfter(n / 15 * 15),
	}
	return frames[kind%len(frames)]
}

func TestARouteAndALetterAreNamedOnceOnALink(t *testing.T) {
	const names, key, box, date, id, prefixByte = 1 + len("amina") + 1 + len("d0"), 8, 32, 7, 16, 1
	var device, relay end
	for i := range 3 * ringSize {
		n, onRoute := i%4*15, names+2*key+box-prefixByte
		if i == 0 {
			onRoute = -prefixByte
		}
		letter := device.send(upload(n))
		relay.read(t, &device, 1)
		receipt := relay.send(receipts(n))
		ack := relay.send(&Acknowledge{Answer: ackNumber(n), Date: refNumber(n).Date})
		device.read(t, &relay, 2)
		if letter != onRoute || receipt != date+id-prefixByte || ack != names+key+date+id-prefixByte {
			t.Fatalf("exchange %d saved %d, %d and %d bytes", i, letter, receipt, ack)
		}
	}
	if n := len(relay.theirs.places) + len(relay.own.places); n != ringSize {
		t.Errorf("the relay keeps %d letters", n)
	}
}

func TestABacklogNamesNeitherItsRouteNorTheLetterBefore(t *testing.T) {
	const names, key, box, date, id, prefixByte = 1 + len("amina") + 1 + len("d0"), 8, 32, 7, 16, 1
	var device, relay end
	last := letterNumber(0)
	device.send(&Upload{Letter: last})
	for n := range 3 * ringSize {
		l := last
		l.Date, l.ID, l.After = last.Date+1, ID{1, byte(n)}, Ref{Date: last.Date, ID: last.ID, Digest: [16]byte{byte(n)}}
		if saved := device.send(&Upload{Letter: l}); saved != names+2*key+box+date+id-prefixByte {
			t.Fatalf("letter %d saved %d bytes", n, saved)
		}
		last = l
	}
	relay.read(t, &device, len(device.sent))
}

func TestALinkWithoutLettersHoldsNothing(t *testing.T) {
	var a, b end
	for _, f := range samples(1) {
		if letterIn(f) == nil && a.send(f) != 0 {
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
	for n := range 2 * ringSize {
		device.send(upload(n))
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
		letters, burst := 1+random.IntN(4*ringSize), 1+random.IntN(100)
		var script []byte
		for range 2000 {
			if who := byte(random.IntN(2)); random.IntN(burst+1) == 0 {
				script = append(script, who|2, byte(random.IntN(2*burst)), 0)
			} else {
				script = append(script, who, byte(random.IntN(22)), byte(random.IntN(letters)))
			}
		}
		play(t, script)
	}
}

func TestBadPrefixesAreMalformed(t *testing.T) {
	var device, relay end
	device.send(upload(1))
	relay.read(t, &device, 1)
	ack := typeBytes[reflect.TypeFor[*Acknowledge]()]
	for name, data := range map[string][]byte{
		"an empty place":        {byte(writersLetter | 1), ack, 0},
		"an empty ring":         {byte(readersLetter), ack, 0},
		"nothing to have read":  append([]byte{byte(hasRead)}, body(t, receipts(1))...),
		"an unknown kind":       {0xf2, ack, 0},
		"next with no letter":   append([]byte{byte(next)}, body(t, receipts(1))...),
		"no frame":              {byte(writersLetter)},
		"two prefixes":          {byte(writersLetter), byte(writersLetter), ack, 0},
		"added with no letter":  append([]byte{byte(adds)}, body(t, receipts(1))...),
		"nothing to shorten":    {byte(writersLetter), typeBytes[reflect.TypeFor[*Ping]()]},
		"added by unknown type": {byte(adds), 127},
	} {
		if f, err := relay.Decode(data); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %+v, %v", name, f, err)
		}
	}
	// A newer peer may still add types and fields.
	if f, err := relay.Decode([]byte{byte(writersLetter), 127, 1, 2}); f != nil || err != nil {
		t.Error(f, err)
	}
	if f, err := relay.Decode(append([]byte{byte(writersLetter), typeBytes[reflect.TypeFor[*Rejected]()]}, make([]byte, 19)...)); err != nil || f.(*Rejected).Ref.ID != (ID{1}) {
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
				s.Append(nil, about(size, len(stream)))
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
			up.Letter.ID[1]++
			answer.Ref.ID = up.Letter.ID
			relay.Decode(device.Append(buf, up)[1:])
			device.Decode(relay.Append(buf, answer)[1:])
		}
	})
}
