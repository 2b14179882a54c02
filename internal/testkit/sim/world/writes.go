package world

import (
	"encoding/binary"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Write is the frames that a machine gives one link in one instant. A real host sends them in one TLS record.
type Write struct {
	From, To *Node
	Frames   []wire.Frame

	data []byte
}

// Packets counts its segments. TCP's own acknowledgements are not among them.
func (w *Write) Packets() int { return (len(w.data) + segmentBytes - 1) / segmentBytes }

// gather adds a frame to the link's write, which leaves at the end of the instant.
func (l *link) gather(f wire.Frame) {
	if l.write == nil {
		l.write = &Write{From: l.process.node, To: l.far.process.node}
		l.process.world.After(0, l.flush)
	}
	l.write.Frames, l.write.data = append(l.write.Frames, f), l.shorthand.Append(l.write.data, f)
}

func (l *link) flush() {
	write := l.write
	if l.write = nil; !l.closed {
		l.process.world.WatchWrite(write)
		l.enqueue(write.data)
	}
}

// firstFrame is the length of that, with its prefix.
func firstFrame(data []byte) int {
	size, n := binary.Uvarint(data)
	return n + int(size)
}
