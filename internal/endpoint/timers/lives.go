package timers

import "time"

// TimeUnheard is how long a device tries to hear the time from its relays, before it erases the messages that
// expired while it was off by its own clock. It counts that at every UnheardLook.
const TimeUnheard, UnheardLook = time.Minute, time.Second
