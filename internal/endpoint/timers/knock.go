package timers

import "time"

// A device that hears no relay knocks every KnockGap. Once the silence has lasted for KnockSlowing such gaps, they grow
// with it, and at LongestKnocking the ordinary dials are left to find the link.
const (
	// SparedKnockGap is the gap while the search has the link.
	SparedKnockGap  = 8 * time.Second
	KnockGap        = 500 * time.Millisecond
	KnockSlowing    = 240
	LongestKnocking = 5 * time.Minute
)
