package timers

import "time"

// Letters to many.
const (
	// BundledAnswers is how long a receipt or an ack waits for others, so that they go back to the sender together.
	BundledAnswers = 30 * time.Millisecond
	// BundledLetters is how long after a bundle the answers to its letters are written short.
	BundledLetters = time.Minute
	// PushTogether is the longest that their replies wait for a full link to have room for several.
	PushTogether = 100 * time.Millisecond
	// RepliesToMany is how long a device that has bundled a letter is taken to have its recipient's card.
	RepliesToMany = 24 * time.Hour
)
