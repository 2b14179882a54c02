package timers

import "time"

// SenderAway is how long a sender has to send a lost phone's mail again, before the replacement is told of it.
// One that is connected needs less, and any other may never return.
const SenderAway = 30 * time.Second

// SendersPage is the least time between two lists of its senders for one device.
const SendersPage = time.Second

// SurveyLife is how long a relay keeps what it has found among the answers of a device that went back.
const SurveyLife = 10 * time.Second

// CopiedDevice is how long a relay tells operators of a device after its two copies last answered together.
const CopiedDevice = time.Hour

// TwinNotice is how often each of those copies is told of the other, at most. That is once in each round of
// housekeeping, so that a copy can tell when the other has stopped.
const TwinNotice = Housekeeping / 2

// AfterQuestion is how long a recipient has to ask for a refused blob, once it has been reminded of it.
const AfterQuestion = 3 * time.Second

// SurveyWait is how long the reply to a device's question waits for that search.
const SurveyWait = time.Second
