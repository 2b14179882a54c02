package timers

import "time"

// Frames that need no hurry.
const (
	// LateAnswer is how long a recipient's answer waits for a packet, if it is a repeat or its letter was part of a backlog.
	LateAnswer = 400 * time.Millisecond
	// QuickestOwnerSlack, beyond a quarter more than its last time, is how long one owner alone is asked for a card.
	// QuickestOwner is the longest that one may have taken, to be asked alone.
	QuickestOwnerSlack, QuickestOwner = 5 * time.Millisecond, 40 * time.Millisecond
)
