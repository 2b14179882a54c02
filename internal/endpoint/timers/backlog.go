package timers

import "time"

// LongWait, and four retry timeouts, is how long texts must have waited to leave as a backlog.
const LongWait = 5 * time.Second
