package timers

import "time"

// Recovering a former phone's mail.
const (
	// RecoveryLook is how often a recovery looks at what it waits for.
	RecoveryLook = 250 * time.Millisecond
	// ThirdLister is how long the third owner is waited for once two have given all that they keep.
	ThirdLister = 10 * time.Second
	// LoneLeftover is how long a recovery waits, once, for the owners to give each other a letter that only one has listed.
	LoneLeftover = 25 * time.Second
	// RecoveryStall is how long a recovery may stand still. A page from each owner crosses the thinnest link in less.
	RecoveryStall = 3 * time.Minute
)
