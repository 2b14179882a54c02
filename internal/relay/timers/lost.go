package timers

import "time"

// SenderAway is how long a sender has to send a lost phone's mail again, before the replacement is told of it.
const SenderAway = 24 * time.Hour

// SendersPage is the least time between two lists of its senders for one device.
const SendersPage = time.Second

// BusyStamps is how long a busy relay gathers devices' renewed stamps for its cellmates.
const BusyStamps = time.Second / 4

// AfterQuestion is how long a recipient has to ask for a refused blob, once it has been reminded of it.
const AfterQuestion = 3 * time.Second
