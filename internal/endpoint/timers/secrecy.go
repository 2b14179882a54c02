package timers

import "time"

// The durations of forward secrecy; see docs/forward-secrecy.md.
const (
	// RestoreReach is the age of a backup, and the error of a clock, up to which forward secrecy costs no saved mail.
	RestoreReach = 30 * 24 * time.Hour
	// FarthestTick is how far ahead of the time a tick can be, and still have its key erased. It leaves a roster's life beyond RestoreReach.
	FarthestTick = 2 * RestoreReach
	// SkippedKeyDays is how many days with two home relays a key is kept after a later one has been used. They
	// span RestoreReach, and leave a day for the letter to come.
	SkippedKeyDays = 32
	// StaleKey is the age at which a message that is not saved takes a new key. It leaves its letter the rest of those days.
	StaleKey = 14 * 24 * time.Hour

	// AskDelay lets the rest of a burst reach its recipient before an ask takes up her link.
	AskDelay = 10 * time.Second
	// AskSpacing is the least average time between a device's asks, so that those after a post reach the relays as a trickle.
	AskSpacing = 10 * time.Second
	// FirstAskRepeat is when further mail first repeats an ask that has brought no grant. The wait grows fourfold, up to SlowestAskRepeat.
	FirstAskRepeat   = 10 * time.Minute
	SlowestAskRepeat = 7 * 24 * time.Hour
	// KeyLetterLook is the least time between two looks for an idle link, and so between two asks or grants.
	KeyLetterLook = 250 * time.Millisecond

	// DayLook is how often a device that stays connected looks whether a new day has begun.
	DayLook = time.Hour
	// PrunePause lies between two batches of old keys, so that deleting them holds up no mail.
	PrunePause = 20 * time.Millisecond
)
