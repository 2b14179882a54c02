package pouch

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestAPipeKeepsAThinLinksQueueShort(t *testing.T) {
	const rate = 2000 // bytes a second
	var now time.Duration
	var queue []*wire.PouchPiece
	clock := func() time.Duration { return now }
	from := NewPipe(func(f wire.Frame) { queue = append(queue, f.(*wire.PouchPiece)) }, clock)
	to := NewPipe(func(f wire.Frame) { from.Take(f.(*wire.PouchPiece)) }, clock)
	sent := &Packet{Set: Set{ID{1}, []Copy{{Sealed: bytes.Repeat([]byte("abc"), MaxSize/3)}}}}
	from.Send(sent)
	var got *Packet
	for ; len(queue) > 0; queue = queue[1:] {
		if from.flying > 2*rate {
			t.Fatalf("%d bytes wait on the link", from.flying)
		}
		now += pace.Transfer(len(queue[0].Data), rate)
		got, _ = to.Take(queue[0])
	}
	if !reflect.DeepEqual(got, sent) || from.Backlog() != 0 {
		t.Errorf("the packet did not arrive whole, and %d bytes are left", from.Backlog())
	}
}

func TestAPipeHoldsNoEndlessPacket(t *testing.T) {
	p := NewPipe(func(wire.Frame) {}, nil)
	for offset := 0; offset < 2*maxSet; offset += wire.MaxPiece {
		p.Take(&wire.PouchPiece{Offset: offset, Data: make([]byte, wire.MaxPiece)})
	}
	if p.Buffered() != 0 {
		t.Errorf("it holds %d bytes", p.Buffered())
	}
}
