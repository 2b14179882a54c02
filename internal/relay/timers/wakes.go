package timers

import "time"

// Waking a web device: see package wakes.
const (
	// WakeAfter is how long a letter goes unanswered first. A device that runs answers sooner, even at 30 kbit/s.
	WakeAfter = 10 * time.Second
	// WakeGap is the least time between two wakes that one relay sends to one device.
	WakeGap       = 2 * time.Minute
	WakeLastRetry = time.Hour
	// WakeHandAgain is the longest wait before a subscription is offered again to an owner that has not answered.
	WakeHandAgain = 5 * time.Minute

	// A subscription lapses after WakeLife, unless its device connects. That is written down at most once in WakeRenewal.
	WakeLife    = 30 * 24 * time.Hour
	WakeRenewal = 24 * time.Hour
	WakeReview  = time.Hour
)
