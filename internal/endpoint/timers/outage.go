package timers

import "time"

// While a cell is down.
const (
	// FirstCall and two retry timeouts are how long a sender waits for the answer to its first call. The wait then doubles, up to
	// SlowestCall, which is half the time that a stand-in keeps a call.
	FirstCall   = 2 * time.Second
	SlowestCall = 5 * time.Minute
	// IdlePassage is how long a sender keeps a passage with no mail on it. While some is unanswered, it checks the passage after
	// that time, and then ever more seldom, up to SlowestCall.
	IdlePassage = 10 * time.Second
	// SeenDelay lets the word that a frame has come share a packet with the answer to it.
	SeenDelay = 20 * time.Millisecond
	// PassageQueue is how much a passage's own bytes may add to its round trip.
	PassageQueue = 500 * time.Millisecond
	// TunnelToDownCell is added to the wait between two tunnels to a relay of a cell that is down.
	TunnelToDownCell = 10 * time.Minute
	// SlowestStandIn is the longest wait between two dials of a relay that stands in.
	SlowestStandIn = time.Minute
)
