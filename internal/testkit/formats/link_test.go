package formats

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// The ends of a link.
const deviceEnd, relayEnd = 0, 1

// A remark is a frame that one end writes and the other then reads.
type remark struct {
	from  int
	frame wire.Frame
}

// dialogue is what the lines of link.txt mean, in order. It may only grow, at its end.
func dialogue() (remarks []remark) {
	say := func(from int, frames ...wire.Frame) {
		for _, frame := range frames {
			remarks = append(remarks, remark{from, frame})
		}
	}
	sealed := func(to string, n byte) wire.Letter {
		route := wire.Route{From: "amina", FromKey: wire.KeyID{1}, To: to, ToKey: wire.KeyID{2}}
		return wire.Letter{Form: wire.Boxed, Route: route, Box: [32]byte{3}, Date: 1 + wire.Date(n), ID: wire.ID(run(n, 16)), Seal: []byte{n}}
	}
	upload := func(n byte) *wire.Upload { return &wire.Upload{Letter: sealed(fmt.Sprint("device", n), n)} }
	ack := func(l wire.Letter) wire.Answer {
		return wire.Answer{From: l.From, To: l.To, ToKey: l.ToKey, Ref: wire.Ref{ID: l.ID}, Serial: 5}
	}
	// Enough to go round the ring.
	for n := range byte(18) {
		say(deviceEnd, upload(n))
		say(relayEnd, &wire.Receipts{Ref: letter.RefOf(&upload(n).Letter)})
	}
	sent, got := upload(17).Letter, sealed("amina", 100)
	say(deviceEnd, &wire.Upload{Letter: sealed(sent.To, 30)}, &wire.Offer{Route: sent.Route, Refs: []wire.Ref{letter.RefOf(&sent)}})
	say(deviceEnd, &wire.Acknowledge{Answer: ack(sealed(sent.To, 32))})
	say(relayEnd, &wire.Rejected{Ref: letter.RefOf(&sent)}, &wire.Delivered{Answer: ack(sent)}, &wire.Delivered{Answer: ack(sealed(sent.To, 31))})
	say(relayEnd, &wire.Deliver{Letter: got}, &wire.Deliver{Letter: sealed("amina", 101)})
	say(deviceEnd, &wire.Acknowledge{Answer: ack(got), Date: got.Date}, &wire.Ping{})
	// The last of these is too far ahead of what the relay has answered to join the ring.
	for n := range byte(9) {
		say(deviceEnd, upload(50+n))
	}
	return remarks
}

func lineName(i int) string { return fmt.Sprintf("%03d", i) }

func linkVectors() vectors {
	var ends [2]wire.Shorthand
	v := make(vectors)
	for i, r := range dialogue() {
		v[lineName(i)] = ends[r.from].Append(nil, r.frame)
		dt.Must(ends[1-r.from].Decode(afterLength(v[lineName(i)])))
	}
	return v
}

func checkDialogue(t *testing.T, written vectors) {
	var ends [2]wire.Shorthand
	prefixes := make(map[byte]bool)
	for i, r := range dialogue()[:len(written)] {
		was := afterLength(written[lineName(i)])
		if today := afterLength(ends[r.from].Append(nil, r.frame)); !bytes.HasPrefix(today, was) {
			t.Errorf("line %d is now written as %x", i, today)
		}
		if got, err := ends[1-r.from].Decode(was); err != nil || !reflect.DeepEqual(got, r.frame) {
			t.Fatalf("line %d now reads as %+v, %v", i, got, err)
		}
		prefixes[was[0]&0xf0] = true
	}
	for _, prefix := range []byte{0x80, 0x90, 0xa0, 0xb0, 0xd0} {
		if !prefixes[prefix] {
			t.Errorf("no line has the prefix %x", prefix)
		}
	}
}

func TestShorthandMeansWhatItMeant(t *testing.T) {
	checkDialogue(t, linkVectors())
	eachWireSet(t, func(t *testing.T, set string) { checkDialogue(t, readVectors(set, linkName)) })
}
