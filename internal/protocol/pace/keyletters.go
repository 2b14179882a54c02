package pace

import "time"

const (
	// KeyLetterQuiet is how many times its KeyLetterTime a link must have carried no mail, before it takes an ask or a grant.
	KeyLetterQuiet = 16
	// KeyLetterBrief is how long they may take a link that is not known to be idle. A short command has no other time for them.
	KeyLetterBrief = 500 * time.Millisecond
)

// KeyLetterTime is about how long an ask or a grant takes a link of so many bytes a second.
func KeyLetterTime(rate int) time.Duration { return Transfer(1500, rate) }
