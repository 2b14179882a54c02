package timers

import "time"

// Watchful is how long standbys send every heartbeat, after one has fallen silent in its rest.
const Watchful = time.Hour

// SlowestResting is the longest retry timeout with which standbys rest.
const SlowestResting = time.Second
