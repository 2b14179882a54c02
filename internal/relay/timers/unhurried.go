package timers

import "time"

// Frames that need no hurry.
const (
	// LateAnswer is how long a recipient's answer waits for a packet, if it is a repeat or its letter was part of a backlog.
	LateAnswer = 400 * time.Millisecond
	// SharedReceipts is how long the receipts that a cellmate has shared may answer a copy.
	SharedReceipts = 2 * time.Second
)

// Look-ups.
const (
	// QuickestOwnerLife is how long one owner is asked alone, if it has given a card within QuickestOwner.
	QuickestOwner, QuickestOwnerLife = 25 * time.Millisecond, 30 * time.Second
	// QuickestOwnerSlack, beyond twice its time, is how long it has before the others are asked.
	QuickestOwnerSlack = 10 * time.Millisecond
)
