package timers

import "time"

// LongWait, and four retry timeouts, is how long texts must have waited to leave as a backlog.
const LongWait = 5 * time.Second

// LateWelcome, beyond four round trips and its bytes' time, is how late a relay's first answer must be to show an overload.
const LateWelcome = 400 * time.Millisecond

// SameLookup is how long a relay that owes the answer to a look-up is not asked again.
const SameLookup = 4 * time.Second
