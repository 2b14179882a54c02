package timers

import "time"

// TwinGone is how long after the last sign of another running copy a device looks for what that copy took. Owners
// give three such signs in that time.
const TwinGone = 45 * time.Second
