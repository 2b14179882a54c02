package inbox

import (
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Way is whatever brings the inbox a frame, and takes its replies back. Letters and answers prove themselves, so any
// way may bring them. But only an owner of the mailbox has a vote, and votes are counted by its key.
//
// Ways must be comparable. A *links.Path is one.
type Way interface {
	Send(wire.Frame)
	Closed() bool
	// Owner is the key of the relay at the other end, and whether that is one of the mailbox's owners.
	Owner() (key roster.Key, isOwner bool)
	// Account tells the way what a frame that it brought was good for, so that it can ration its peer.
	Account(wire.Frame, links.Use)
}
