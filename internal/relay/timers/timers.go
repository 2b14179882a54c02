// Package timers lists every duration in a relay's protocol.
package timers

import "time"

// Links.
const (
	// FirstRedial and SlowestRedial bound the wait before a lost peer is dialled again.
	FirstRedial   = 50 * time.Millisecond
	SlowestRedial = 5 * time.Second
	// FirstFrame is how long a relay's new link has to ask for a tunnel before it replaces the old one.
	FirstFrame = time.Second / 2
	// YoungLink is how long a link to a peer is kept even though the peer has called again.
	YoungLink = 5 * time.Second
	// SilentPeer is how long a peer may send nothing, or leave a round's request unanswered.
	SilentPeer = 30 * time.Second
	// SlowPeer is the same for one that shows in another way that it runs.
	SlowPeer = 3 * time.Minute
	// SwampedPeer is how far behind a peer may be, and still be passed devices' requests. They repeat those by then.
	SwampedPeer = 12 * time.Second
	// SilentDevice is seven missed keep-alives.
	SilentDevice = 3 * time.Minute
)

// Rounds and other periodic work.
const (
	// Housekeeping is the period of pings, mirror polls and purges.
	Housekeeping = 10 * time.Second
	// GatherWants is the wait before a relay asks other cells for many cards, and RepeatWants the time until it asks again.
	GatherWants, RepeatWants = 100 * time.Millisecond, 2 * time.Minute
	// CachedCard is how long a sender's card is taken to stay in another relay's cache.
	CachedCard = 30 * time.Second
	// Round is the wait between two rounds with a cellmate.
	Round = 10 * time.Second
	// BriskAnswer is how soon a peer must answer a round's request to be sent many at a time.
	BriskAnswer = time.Second / 4
	// FirstRoundRetry is the wait after a round that left the peer lacking something.
	FirstRoundRetry = time.Second / 2
	// LongestRoundPenalty caps the extra wait that a peer earns by refusing long rounds.
	LongestRoundPenalty = time.Hour
	// FullComparison is how often cellmates compare all their mail. That finds an ack that a lying
	// cellmate passed to one relay alone, and what a cellmate dropped without restarting.
	FullComparison = 10 * time.Minute
	// SameRecords is how long an entry relay passes a device no second copy of the records of a name.
	SameRecords = 5 * time.Second
	// SpareAcks is how often an owner may send a device a batch of answers that no request has earned.
	SpareAcks = time.Minute
	// Breather is the pause between slices of long work, in which live mail is served.
	Breather = time.Millisecond
)

// Stamps and evidence.
const (
	// Stamp is the time between two stamps of a relay that goes on storing mail.
	Stamp = time.Second
	// StrangersStamp is the average gap between checks of stamps that strangers show.
	StrangersStamp = time.Second / 20
	// CopyRedial is the wait before a peer is dialled again by a relay that runs twice, and
	// UncalledCopyRedial by the copy that no peer can dial. Each dial displaces the other copy's link.
	CopyRedial         = 5 * time.Second
	UncalledCopyRedial = 10 * time.Minute
	// Sighting is how often a connected device's sighting is stored, for the time after a crash.
	Sighting = 10 * time.Minute
	// AdoptionPage is the pause between the pages of adoptions that go to a cellmate.
	AdoptionPage = 20 * time.Millisecond
)

// Stored mail.
const (
	// AckLife is how long an answer is kept after its day.
	AckLife = 30 * 24 * time.Hour
	// PinnedAnswers is how often a relay looks whether the answers that have outlived their day are still needed.
	PinnedAnswers = time.Hour
	// QueueRest is how long a queue stays as it is before its summary is stored, and SummingPause follows each turn of that work.
	QueueRest, SummingPause = 3 * time.Second, 8 * time.Millisecond
	// CardDoubt is how long a relay keeps custody of mail for a key that it has seen on no card.
	// The card that it holds may be the older one.
	CardDoubt = 10 * time.Minute
)

// Admission.
const (
	// OwnerQueue is how long admitted requests may wait at an owner before fewer are admitted.
	OwnerQueue = 30 * time.Millisecond
	// LaggingOwner is how far an owner may fall behind in an overload before standbys take its devices over.
	LaggingOwner = time.Second / 4
	// StalledOwner is how long an owner may leave an Echo unanswered and still be waited for.
	StalledOwner = 2 * time.Second
	// AdmissionReview is how long a request waits in line before its sender is told.
	AdmissionReview = 20 * time.Millisecond
	// EqualShares is how long a request waits in line before busy senders get equal shares.
	EqualShares = 100 * time.Millisecond
	// OverloadEnds is how long no request may have waited before a long overload counts as over.
	OverloadEnds = time.Second / 2
	// OverloadReport is how often a relay tells a cell that requests wait for it, and ReportedOverload how long that counts.
	OverloadReport, ReportedOverload = time.Second / 4, time.Second
	// LongestReportedOverload is what reports add up to at most. At its best rate a cell's lines can vanish for nearly so long.
	LongestReportedOverload = 10 * time.Second
	// OverloadedStandby is the least that a standby waits for an ack during an overload.
	OverloadedStandby = time.Second / 2
	// LeastSlowDown is the shortest wait that a sender is told of.
	LeastSlowDown = 200 * time.Millisecond
)

// Delivery.
const (
	// SlowestNotice is the longest wait before a recipient is reminded of a letter.
	SlowestNotice = 10 * time.Minute
	// BacklogLetter is the average gap between a relay's pushes from large backlogs, and BacklogPause
	// is how long they stop once they are ahead of that.
	BacklogLetter = time.Second / 5000
	BacklogPause  = 2 * time.Millisecond
	// DeviceStepIn and RelayStepIn are the average gaps between a standby's steps, for one
	// device and for all of them together.
	DeviceStepIn = time.Second
	RelayStepIn  = time.Second / 200
	// EnteredAlarm is the average gap between the alarms that a relay passes on for one device.
	EnteredAlarm = time.Second / 20
	// LongestAlarmWait is how long the lead gives a call's own letter, at most, before it pushes the alarm.
	LongestAlarmWait = time.Second
	// LineWarning is how long mail waits in line for a device before that is told.
	LineWarning = time.Second
	// NeedlessStepIn is the longest gap between those for one device, in an overload in which they bring only repeats.
	NeedlessStepIn = 3 * time.Second
)

// RowRead is about how long it takes to look for one row of the store.
const RowRead = 2 * time.Microsecond

// SignatureCheck is the average gap between checks of uploads that have no good tag.
const SignatureCheck = time.Second / 2000
