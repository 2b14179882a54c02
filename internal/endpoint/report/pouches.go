package report

import (
	"errors"
	"time"
)

// ErrSwapping reports a second swap with a stick while one is under way.
var ErrSwapping = errors.New("this device is swapping pouches with another file: try again when that is done")

// TooLargeToCarry is why a large file waits, at either end.
const TooLargeToCarry = "a courier carries files of up to 512 KiB, so this one waits for a link"

// Pouches says what a device carries for others, and what has become of its own pouch.
type Pouches struct {
	Courier  bool
	Carrying int   // pouches, one for each member
	Bytes    int64 // of those and their replies
	Unposted int   // those of them that it has yet to offer to each of their relays

	GivenAt   time.Time // when a courier or a stick last took this device's pouch
	RepliedAt time.Time // when two relays' replies last came back
	Warning   string    // what is wrong with that; empty if all is well
}

// A Swap is the outcome of one exchange with a stick.
type Swap struct {
	Online   bool   // the device reached relays, so it posted the pouches
	Pouches  int    // in the file now
	Answered int    // those of them that two relays have replied to, with all their members' mail
	Replies  int    // good ones, that the file held for this device
	Posted   int    // pouches that the device was online for
	Unposted int    // those of them that two relays have not replied to; the swap has then failed
	Left     int    // of this device's messages that no relay has had, and that are not in its pouch
	NewFile  bool   // there was no file to read, as when the stick is not mounted
	Warning  string // about this device's own pouch; empty if all is well
}
