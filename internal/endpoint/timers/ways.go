package timers

import "time"

// The ways to the relays: direct, through a bridge, or through a neighbour that lends its link.
const (
	// ShortGrace is how long a device is short before it tries all its ways. Until then it calls no idle bridge.
	ShortGrace = 10 * time.Second
	// ThinSilence is how long a thin link may bring nothing after an answer is late, before the device is short.
	ThinSilence = 15 * time.Second
	// WayGap, and the link's own time, is how long one way has a dial or a poll to itself.
	WayGap = 3 * time.Second
	// WayTrial is how long a way that connects may leave the device short before it goes last. That leaves the next
	// one time to bring a roster within P3's minute. Its later trials last LaterWayTrial longer.
	WayTrial, LaterWayTrial = 20 * time.Second, 40 * time.Second
	// WayReturn is how long another way keeps the first place from the direct one.
	WayReturn = time.Hour
	// Probation is how long a device looks for rosters through the bridges that a message took away. It is the usual longest life of
	// a roster, within which a stolen root is replaced. ShortProbation is for a dealer's deal that leaves it one of them.
	Probation, ShortProbation = 30 * 24 * time.Hour, 7 * 24 * time.Hour
)
