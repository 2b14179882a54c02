package sim

import (
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A replyLedger opens relays' replies to pouches, so that the checks know which letters were sent to a phone that way.
type replyLedger struct {
	readers  map[replyName]replyReader
	replying map[[2]*world.Node]*joiner // by relay and courier
}

type replyName struct {
	pouch pouch.ID
	relay roster.Key
}

type replyReader struct {
	device *Device
	key    pouch.ReplyKey
}

func (n *Network) noteReplyKeys(from *Device, set pouch.Set) {
	if n.readers == nil {
		n.readers, n.replying = make(map[replyName]replyReader), make(map[[2]*world.Node]*joiner)
	}
	for _, one := range set.Copies {
		opened, err := pouch.Open(one.Sealed, n.ByKey[one.Relay].key, set.ID)
		if err == nil {
			n.readers[replyName{set.ID, one.Relay}] = replyReader{from, opened.ReplyKey}
		}
	}
}

func (n *Network) watchReplies(relay, courier *world.Node, f *wire.PouchPiece) {
	if n.readers == nil {
		return
	}
	link := [2]*world.Node{relay, courier}
	if n.replying[link] == nil {
		n.replying[link] = new(joiner)
	}
	packet := n.replying[link].join(f)
	if packet == nil {
		return
	}
	for _, one := range packet.Copies {
		if reader, known := n.readers[replyName{packet.ID, one.Relay}]; known {
			reader.noteLetters(one.Sealed)
		}
	}
}

func (r replyReader) noteLetters(sealed []byte) {
	reply, err := r.key.Open(sealed)
	if err != nil { // a liar has spoilt it
		return
	}
	for _, f := range reply.Frames {
		r.device.noteArrival(nil, f)
	}
}
