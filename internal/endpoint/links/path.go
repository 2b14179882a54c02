package links

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Path is a link to one relay, direct or through a tunnel.
type Path struct {
	set    *Set
	link   host.Link
	relay  roster.Relay
	via    roster.Key // of the relay that carries it, if it is a tunnel
	seat   *seat      // if the relay is in the home cell
	detour *detour    // if it is one

	state        state
	refused      bool          // the relay turned down the device's card
	patient      bool          // the relay may put its dial off
	queued       time.Duration // how long the relay says that its handshake stood in line
	openedIn     time.Duration // the time of its handshake's first round trip
	politeUntil  time.Duration // see LetHomeGoFirst
	brief        bool          // see dialLimit
	beside       *Path         // whose handshake shares the link with its own, unless its own has ended first; see pairedAt
	saysHomeDown bool
	pinned       bool
	closed       bool          // its state then stays as it was
	since        time.Duration // when it was dialled, then when its handshake began, then when it opened
	proceed      func()        // begins the handshake

	trip      time.Duration // of the relay's last answer of its own
	timedAt   time.Duration // when that came
	heartbeat host.Alarm
	heardAt   time.Duration
	beatDue   time.Duration // by then the relay must have spoken again
	checkedAt time.Duration // when it was asked for one, until that has come
	sounded   bool          // it is a standby that leads too until then; see sounding.go
	checkMark budget.Mark
	livelyAt  time.Duration // when any path was first heard after that
	passedAt  time.Duration // when the latest Hello that the relay has answered left
	silence   host.Alarm
	overdue   bool // it has not answered in time, and nor has any other

	showsSlots bool // by its last Welcome

	slowUntil   time.Duration // it has said that it is overloaded
	servedUntil time.Duration // its answers in an overload make up for any wait before then

	standing
	transfer
	grant
	prefer *wire.Prefer // as last sent
	clock  clock
	acks   []queuedAck
}

// state is how far a path has come.
type state uint8

const (
	dialling state = iota
	waiting        // connected, until the handshake has its turn
	shakingHands
	greeting   // the handshake is done, and Hello is sent
	catchingUp // the relay has welcomed the device, but serves no mail yet
	serving
)

// Send queues a frame. It does nothing once the path is closed.
func (p *Path) Send(frame wire.Frame) {
	if p.repeatsQueuedAck(frame) {
		return
	}
	p.noteSent(frame)
	if !p.closed {
		p.set.owe(frame)
	}
	p.link.Send(frame)
}

// Pin keeps a guest open, though the search for a roster has no more use for it.
func (p *Path) Pin() { p.pinned = true }

// Pinned reports whether it is kept so.
func (p *Path) Pinned() bool { return p.pinned }

// Relay is the relay at the other end.
func (p *Path) Relay() roster.Relay { return p.relay }

// AtHome reports whether the relay is in this device's cell. Otherwise it is a guest.
func (p *Path) AtHome() bool { return p.seat != nil }

// Owner is the relay's key, and whether it keeps this device's mailbox.
func (p *Path) Owner() (key roster.Key, isOwner bool) { return p.relay.Key, p.AtHome() }

func (p *Path) direct() bool { return p.via == roster.Key{} }

// Dialling reports whether the relay has yet to accept the connection.
func (p *Path) Dialling() bool { return p.state == dialling }

// Begun reports whether the handshake has begun.
func (p *Path) Begun() bool { return p.state >= shakingHands }

// Opened reports whether the handshake has finished.
func (p *Path) Opened() bool { return p.state >= greeting }

// Welcomed reports whether the relay has accepted the device's card.
func (p *Path) Welcomed() bool { return p.state >= catchingUp }

// Ready reports whether the relay has caught up, and serves mail.
func (p *Path) Ready() bool { return p.state == serving }

// ShowsSlots reports whether the relay takes a question on which devices people have.
func (p *Path) ShowsSlots() bool { return p.showsSlots }

// Closed reports whether the path has ended.
func (p *Path) Closed() bool { return p.closed }

// Since is when the path opened, or until then when it was dialled or began its handshake.
func (p *Path) Since() time.Duration { return p.since }

// MovedAt is when the path last came a step further: it connected, began or ended its handshake, or brought part of a roster.
func (p *Path) MovedAt() time.Duration {
	if p.state == waiting {
		return p.timedAt
	}
	return max(p.since, p.receivingUntil())
}

// A seat is a relay of the home cell.
type seat struct {
	relay          roster.Relay
	direct, tunnel attempt
	connectTime    time.Duration // of its latest direct dial that connected
	heldUntil      time.Duration // see third.go
	dialled        bool          // in this run
	leadWhenReady  bool          // so that a replacement takes its share of devices
	spareUntil     time.Duration // it is not dialled before then, unless the device is short of relays
	stallEnds      time.Duration // see stalled.go
	ban
}

type attempt struct {
	path         *Path
	failures     int
	failingSince time.Duration
	retryAt      time.Duration
	unreachable  bool // its last dial failed
	dropped      bool // its last dial connected, and failed in the handshake
	insisting    bool // so its next dial can't be put off

	// When a busy relay first put it off, and until when it last did. Both end when it opens or fails.
	putOffSince, putOffUntil time.Duration
	// When it first and last did, in a run that only a long pause ends.
	busySince, busyAt time.Duration
}

// attempt is the one that dialled a path to a home relay.
func (p *Path) attempt() *attempt {
	if p.direct() {
		return &p.seat.direct
	}
	return &p.seat.tunnel
}

func (a *attempt) isOpen() bool { return a.path != nil && a.path.Opened() }

// isStuck is false for an attempt that is open, or that only waits for its turn on the link.
func (a *attempt) isStuck() bool {
	if a.path == nil {
		return a.failures > 0
	}
	return a.path.state == dialling || a.path.state == shakingHands
}

// Cost is what a frame takes on a link, with the TLS record around it, but without PacketOverhead.
func Cost(frame wire.Frame) int { return len(wire.Append(nil, frame)) + 22 }
