package timers

import "time"

// An owner that others may still hand mail says "not yet" for TakeoverSilence after a start or a roster, and for up to
// LongestTakeover while they are in touch. After that it says "unknown".
const TakeoverSilence, LongestTakeover = 55 * time.Second, time.Hour

// EndsAfterAnOutage is how long a relay waits for the other cells' revocations, if its cellmates have just started too.
// LinksAfterAnOutage is how long it waits for a cell that does not answer at all.
const EndsAfterAnOutage, LinksAfterAnOutage = 10 * time.Second, 2 * time.Second
