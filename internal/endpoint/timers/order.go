package timers

import "time"

// Letters that wait for others, and for the owners' replies.
const (
	// LongestHold is how long a letter waits for earlier mail that makes no progress, or for a new sealing of the one before it.
	LongestHold = 55 * time.Second
	// LongestLag is how far earlier mail that does move may fall behind the pace of the thinnest link, before the wait for it ends.
	LongestLag = 4 * time.Minute
	// LongestMending is how long in all an owner is waited for that cannot read a body which the other two lack.
	LongestMending = 5 * time.Minute
	// HoldLook is how often those waits are counted.
	HoldLook = 250 * time.Millisecond
	// LongestTurn is how long other names' mail may keep a name's earlier mail from arriving, before that time counts.
	LongestTurn = 2 * time.Minute
	// An owner that has been overdue for AwayAfter in all is not waited for, until it has been prompt for BackAfter.
	AwayAfter, BackAfter = 3 * time.Second, time.Minute
	// LoneListing is how long in all it may be overdue with earlier mail that it alone lists.
	LoneListing = LongestHold - AwayAfter
	// SecondGreeting is how long one relay's mail waits at a start for a second to answer the device's greeting.
	SecondGreeting = 5 * time.Second
	// DateMargin is how far ahead a true date may be. A sender adds some seconds after a break.
	DateMargin = 6 * time.Second
	// SlowestWant is the longest time between two requests for a letter that another names.
	SlowestWant = 10 * time.Minute
)

// Devices that went back, replace another or run twice.
const (
	// Wary is how long such a device asks before it takes mail that may be a repeat. Owners keep answers as long.
	Wary = 30 * 24 * time.Hour
	// WaryMargin allows for senders whose time is a little ahead.
	WaryMargin = 10 * time.Second
	// Vigil is how long such a device at first waits for every owner, even one that is away.
	Vigil = 10 * time.Second
	// A device that went back asks again for its lost store's acks after FirstResurvey, and in the end at each SlowestResurvey or, in a camp, CampResurvey.
	FirstResurvey, SlowestResurvey, CampResurvey = 30 * time.Second, 24 * time.Hour, 10 * time.Minute
	// StrandedLook is how often a replacement asks about mail that its predecessor never took.
	StrandedLook = time.Hour
	// HistoryNotice is how long a device warns that it was restored or copied.
	HistoryNotice = 24 * time.Hour
)
