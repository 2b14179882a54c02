package timers

import "time"

// The first search for a newer roster, after a start.
const (
	// SearchLife is how long a whole search spares the short runs that follow it. With their own search, that is in P3's minute.
	SearchLife = 30 * time.Second
	// HomeFirst is how long a device in a hurry leaves its link to the home relays, if none has answered.
	HomeFirst = 2 * time.Second
	// SearchPatience, and the link's own time, is how long a short run waits for those who do not answer. Under an
	// expired roster it can do nothing else, and waits for RenewalPatience, as it does for a first connection after a reboot.
	SearchPatience, RenewalPatience = 3 * time.Second, 8 * time.Second
	// SecondPatience is the same for a mirror or a relay that the last run did not wait for. It outlasts a silent name server.
	// Before a short run shows mail as saved, it gives each relay that long, and each mirror LongestSilence.
	SecondPatience = 13 * time.Second
	// LongestSilence bounds those waits on a slow link, from the start, so that a send still ends within its usual
	// minute. LongestSearch does if the roster has expired, or a relay claims a newer one.
	LongestSilence, LongestSearch = 40 * time.Second, time.Minute
	// Unbroken is how long a device must have run for its usual visits to stand in for such a search. It is P3's minute.
	Unbroken = time.Minute
	// SearchTick is how often a search looks at the clock. An alarm that rings Overslept late shows a sleep.
	SearchTick, Overslept = 2 * time.Second, 2 * time.Second
	// Recount is how often messages that wait for a search are looked at, and how much of their wait a crash may lose.
	Recount = time.Second
	// Overdue is how long after a relay was last heard from the next run would be late, if it began afresh.
	Overdue = KeepAlive + 4*time.Second
)

// A thin link needs 12 s to ask 60 relays, and must have time to ask them twice, in case a datagram is lost.
const (
	ThinKeepAlive = 16 * time.Second
	ThinSweepDue  = 34 * time.Second
)

// LongestYield is how long mail keeps off a thin link for such passes, in each minute.
const LongestYield = 40 * time.Second

// JamMemory is how long a link counts as thin once a datagram has met a queue on it.
const JamMemory = 3 * time.Minute

// LongestListen is how long the link of a path that was given up may still bring a roster.
const LongestListen = 2 * LongestQueue

// A device that relays turn away in mid-handshake rests for FirstRest, and twice as long each time.
const FirstRest, LongestRest = 500 * time.Millisecond, time.Minute
