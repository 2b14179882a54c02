package formats

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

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
	segment := func(n byte) wire.SegmentID { return wire.SegmentID(run(n, 16)) }
	upload := func(n byte, seq int) *wire.OldUpload {
		return &wire.OldUpload{To: fmt.Sprint("device", n), Segment: segment(n), Letter: wire.OldLetter{Seq: seq}}
	}
	// Enough to go round the ring.
	for n := range byte(18) {
		say(deviceEnd, upload(n, 1))
		say(relayEnd, &wire.OldReceipts{Segment: segment(n), Seq: 1})
	}
	sent, got := wire.Ack{Segment: segment(17), Acked: 1}, wire.Ack{Segment: segment(100), Acked: 2}
	say(deviceEnd, upload(2, 2), &wire.OldOffer{To: "device17", Holding: wire.Holding{Ack: sent}})
	say(relayEnd, &wire.OldWant{Segment: sent.Segment}, &wire.Refusal{Segment: sent.Segment}, &wire.OldDelivered{Ack: sent})
	say(relayEnd, &wire.OldDeliver{Segment: got.Segment, Seq: 1}, &wire.OldDeliver{Segment: got.Segment, Seq: 2})
	say(deviceEnd, &wire.OldWant{Segment: segment(101)}, &wire.OldAcknowledge{Ack: got}, &wire.Have{Holding: wire.Holding{Ack: got}}, &wire.Ping{})
	// The last of these is too far ahead of what the relay has answered to join the ring.
	for n := range byte(9) {
		say(deviceEnd, upload(50+n, 1))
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

func TestShorthandMeansWhatItMeant(t *testing.T) {
	eachWireSet(t, func(t *testing.T, set string) {
		var ends [2]wire.Shorthand
		old, prefixes := readVectors(set, linkName), make(map[byte]bool)
		for i, r := range dialogue()[:len(old)] {
			was := afterLength(old[lineName(i)])
			if today := afterLength(ends[r.from].Append(nil, r.frame)); !bytes.HasPrefix(today, was) {
				t.Errorf("line %d is now written as %x", i, today)
			}
			if got, err := ends[1-r.from].Decode(was); err != nil || !reflect.DeepEqual(got, r.frame) {
				t.Fatalf("line %d now reads as %+v, %v", i, got, err)
			}
			prefixes[was[0]&0xf0] = true
		}
		for _, prefix := range []byte{0x80, 0x90, 0xa0, 0xb0} {
			if !prefixes[prefix] {
				t.Errorf("no line has the prefix %x", prefix)
			}
		}
	})
}
