package timers

import "time"

// LongestTurn is how long other names' mail may keep a name's earlier mail from arriving, before the time
// counts towards LongestHold.
const LongestTurn = 2 * time.Minute

// StrandedLook is how often a replacement asks about mail that its predecessor never took.
const StrandedLook = time.Hour
