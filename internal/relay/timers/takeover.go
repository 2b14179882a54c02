package timers

import "time"

// An owner that others may still hand mail says "not yet" for TakeoverSilence after a start or a roster, and for up to
// LongestTakeover while they are in touch. After that it says "unknown".
const TakeoverSilence, LongestTakeover = 55 * time.Second, time.Hour
