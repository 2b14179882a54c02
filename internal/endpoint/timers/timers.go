// Package timers holds every duration of a device's protocol. docs/protocol.md repeats the main ones.
package timers

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
)

// Links to home relays.
const (
	// A relay that is new or back must shake hands with a whole cell. Devices that have the other two
	// home relays spread their dials over SpanPerDevice for each device of the cell.
	SpanPerDevice   = 3 * time.Millisecond
	ReplacementSpan = 3 * time.Second // the least span for a relay that is new
	LongestSpan     = 30 * time.Second
	// RequestPerDevice is what a busy relay takes to pass on a request and its answers.
	RequestPerDevice = time.Millisecond

	FirstRedial  = 100 * time.Millisecond
	RedialSpread = 250 * time.Millisecond
	Steady       = 10 * time.Second // a link that lasts this long clears its relay's failures
	// LongBlock is how long a home relay must have failed before its dials are cut short.
	LongBlock = time.Minute
	// LongestTurnWait is how long a connection is kept waiting for its handshake's turn.
	LongestTurnWait = 5 * time.Second

	// The link's own round trips and bytes are added to these.
	DialGrace    = time.Second            // before other ways are tried beside a handshake
	QuietLink    = 500 * time.Millisecond // before a suspect path is asked for an answer
	PromptAnswer = 2 * time.Second        // after a missed heartbeat, so that a silent path is replaced in 30 s
	SlowAnswer   = 6 * time.Second        // at other times
	LostPacket   = 400 * time.Millisecond // before a relay whose copy was overtaken has missed
	Sluggish     = time.Second            // before an upload that was answered counts as a miss

	// DeadLink is how long all paths may be silent. A home relay must then be dialled again in time for P3.
	DeadLink = 46 * time.Second

	// How much of an answer's time may be work, and says nothing of the link's rate.
	RelaysWork = 3 * time.Millisecond
	OwnersWork = 60 * time.Millisecond

	// A home relay that overruns its grant is not dialled for FirstBan, and four times as long each time.
	FirstBan   = 5 * time.Second
	LongestBan = 10 * time.Minute
	// RestPerFlood, times the time for which a flood took the link, is the longest ban of a device's last way in.
	RestPerFlood = 4
	// StalledDisks is how long a sender waits for receipts from owners that say that their disks are slow.
	StalledDisks = 5 * time.Second
	// ShortLink is the round trip below which texts take one way.
	ShortLink = 45 * time.Millisecond
	// LongestTrip is the round trip of the slowest link. What a trip takes beyond it is a queue.
	LongestTrip = 3 * time.Second
	// LongestQueue is the deepest buffer of a thin link. PresumedQueue stands in for one that no answer has timed yet.
	LongestQueue, PresumedQueue = 30 * time.Second, 20 * time.Second
	// ThinTurn is how long a handshake's bytes take on a link that counts as thin, about 10 kbit/s.
	ThinTurn = time.Second
	// Retiming is the least time between two timings of every path.
	Retiming = KeepAlive
	// OtherLink is by how much a round trip must grow, beyond fourfold, to be that of another link.
	OtherLink = 300 * time.Millisecond
	// PenaltyHalfLife is how fast a relay's misses are forgotten.
	PenaltyHalfLife = 30 * time.Second
	// PreferenceRest is how long after a Prefer a fall in the retry timeout is not worth another.
	PreferenceRest = 2 * time.Second
	// Suspicion is how long after a false proof the device asks for all three, not the first two.
	Suspicion = time.Minute
)

// Every retry waits by a pace.Policy, which depends on what the last try met.
var (
	Silence     = pace.Policy{Brisk: SlowestRetry, Grace: 5 * time.Minute, Longest: time.Minute}
	Refusal     = pace.Policy{Brisk: SlowestRetry, Grace: 10 * time.Minute, Longest: time.Hour}
	Poll        = pace.Policy{Brisk: KeepAlive, Grace: 15 * time.Minute, Longest: 6 * time.Hour} // for an ack
	Denial      = pace.Policy{Brisk: KeepAlive, Longest: 6 * time.Hour}                          // of a name, by two relays
	Redial      = pace.Policy{Brisk: 20 * time.Second, Longest: time.Minute}
	ShortRedial = pace.Policy{Brisk: 4 * time.Second, Longest: 20 * time.Second} // with fewer than two home relays
)

// Sending and look-ups.
const (
	SlowestRetry = 8 * time.Second
	FirstPoll    = 4 * time.Second
	// ReconnectPoll is the least time between two polls that reconnecting causes.
	ReconnectPoll = time.Minute
	// FirstAfterRefusal is the least wait before a letter that met a quota is tried again, unless an ack has made room.
	// A quota empties at the pace of the recipient's link, of which the sender's own round trip says nothing.
	FirstAfterRefusal = time.Second
	// FirstAfterDenial is the least wait before a name that two relays have denied is looked up again.
	FirstAfterDenial = 2 * time.Hour

	DetourAfter   = 10 * time.Second // of silence from a cell, through every path
	DetourTrial   = 10 * time.Second // in which a detour must carry an answer
	IdleDetour    = 2 * time.Minute  // after its last answer; relays drop a silent device after three
	SlowestDetour = 10 * time.Minute // between two tries
)

// Freshness proofs.
const (
	// ProofLife is how long a proof is good, counted from its request.
	ProofLife = 45 * time.Second
	// KeepAlive is long, to save an idle device's bytes, but leaves time to sweep within P3's minute.
	KeepAlive = 26 * time.Second
	// SlowestPick keeps two failed picks within that minute, even if a captured cell has driven up
	// the retry timeout. A later answer still counts.
	SlowestPick = 6 * time.Second
	// SlowProof is longer than a proof takes on the thinnest link.
	SlowProof = 3 * time.Second
	// StartingGrace is how long a device that has just started does not say that it is cut off.
	StartingGrace = 15 * time.Second
)

// The sweep, mirrors and recovery addresses.
const (
	// RollRetry is how long a roll that lacks relays waits for them, before another path is tried.
	RollRetry = 5 * time.Second
	// UnansweredRoll is the same for a quick link's roll that has had no answer at all. The next path's answer then comes
	// before a device of a large network must begin to visit every relay.
	UnansweredRoll = 3 * time.Second
	// RollGrudge is how long a false tag, or a path that left out relays, is remembered.
	RollGrudge = 10 * time.Minute

	// LateRoll is how long after a relay was last heard from a quick link waits for the roll.
	// ThinLateRoll is the same for one that has seemed thin since.
	LateRoll, ThinLateRoll = 36 * time.Second, 32 * time.Second
	// SweepDue is how long after a relay was last heard from it must be asked by datagram.
	SweepDue = 42 * time.Second
	// LaterPass is the time between datagrams to a silent relay. The thinnest link then has time to fetch a burn.
	LaterPass = 48 * time.Second
	// DialDue, less the time of a handshake, is the same for dials.
	DialDue = 55 * time.Second
	// RushEnd is when a silent link's last visits must have brought the roster, if no packet is lost.
	RushEnd = 57500 * time.Millisecond
	// LatestRush leaves them the three round trips of a link that has grown long meanwhile, and one lost packet.
	LatestRush = 52 * time.Second
	// SlowestReprobe is for a relay that keeps claiming a roster that it does not supply.
	SlowestReprobe = 6 * time.Hour
	// SweepPause is what the home relays and the roll need, beyond a handshake, after a sleep or a change of network.
	SweepPause = 6 * time.Second

	// In a vast network, relays that have lost a datagram are asked within TideLength of each TidePeriod, and dialled TideGrace later.
	TidePeriod, TideLength, TideGrace = 45 * time.Second, 6 * time.Second, time.Second

	// AfterBlackout is what a knock, a handshake and the roll need on a quick link.
	AfterBlackout = 3 * time.Second
	// CalmReturn is how long a fleet that returns together may keep the roll late.
	CalmReturn = 20 * time.Second

	ProbeGap  = 20 * time.Millisecond  // between datagrams
	RushGap   = 100 * time.Millisecond // between dials; less, if they would not all fit into FirstPass
	FirstPass = 11 * time.Second
	// VastProbeGap leaves 300 relays four datagrams each after LateRoll.
	VastProbeGap = 17 * time.Millisecond
	// FirstSpread is the time over which a device that has just started asks the relays that its first roll lacks.
	FirstSpread = 5 * time.Second
	// LongestRepeats is how long a dial waits for the repeats of a datagram. P3 has no more time on a long link.
	LongestRepeats = 3 * time.Second

	LingerGap = 4 * time.Second  // between dials for a way in; relays can bear this from all devices at once
	IdlePass  = 10 * time.Minute // the device has a proof, and only looks for a spare relay

	SweepYield = 2 * time.Second // see host.Route.Yield

	// A dial that will be made again ends just short of the kernel's next repeat of its first packet.
	LaterDial = 2950 * time.Millisecond // on a link that is or may be thin
	LossyDial = 4950 * time.Millisecond // on others, where five tries outlast a loss of one packet in ten

	// A device that has neither a link nor datagrams dials each relay every BlindPass, for BlindDial.
	BlindPass, BlindDial = 30 * time.Second, 10950 * time.Millisecond

	// A roster that is on its way is looked at every TransferLook, for up to LongestTransfer.
	TransferLook, LongestTransfer = time.Second, 5 * time.Minute
	// LongestHoldUp is how long it keeps other handshakes waiting. If it is false, P3 needs the rest of the minute.
	LongestHoldUp = 20 * time.Second
	// LongestSource is how long one relay that keeps pace is left to send a long roster alone, and AllSources how long all are in turn.
	LongestSource, AllSources = 30 * time.Second, 45 * time.Second

	// RosterDue is P3's minute, less a margin. A mirror is polled in time to fetch a roster by then.
	RosterDue       = 57 * time.Second
	MirrorEvery     = 30 * time.Second // at most, and while the device has no proof
	FirstMirrorPoll = 24 * time.Second // after a start, unless a keep-alive comes sooner
)

// NeighbourRedial is short enough for a chain of neighbours to pass a roster within P3's minute.
const NeighbourRedial = 8 * time.Second

// NeighbourOffer is the time between two datagrams that offer a neighbour a roster.
const NeighbourOffer = 5 * time.Second

const (
	// ExpiryLook is the longest wait for a message's expiry, since the machine may sleep meanwhile. It is also
	// how often the clock of lives is stored while any runs.
	ExpiryLook = time.Minute
	// RoomLook is how often a device whose mail waits for room looks for some.
	RoomLook = 2 * time.Second
)
