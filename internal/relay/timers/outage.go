package timers

import "time"

// CallLife is how long a sender's call waits at a stand-in for its recipient. The sender calls again well before that.
const CallLife = 10 * time.Minute
