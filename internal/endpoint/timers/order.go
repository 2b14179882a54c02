package timers

import "time"

// LongestTurn is how long other names' mail may keep a name's earlier mail from arriving, before the time
// counts towards LongestHold.
const LongestTurn = 2 * time.Minute
