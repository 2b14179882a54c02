// Package budget measures a device's link, which all its connections share, and says what may be
// sent on it (rule 16).
//
// Rosters, freshness proofs, receipts and acks are small and never wait. Letters and look-ups go
// through a pace.Window, which keeps the queue ahead of those short, and in which texts pass bulk.
// Handshakes take turns (turns.go). All else is held to a share of the link's rate.
package budget

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Class is a kind of traffic that has a share of the link.
type Class int

const (
	Retries    Class = iota // offers of letters that are not saved yet
	Copies                  // of texts and look-ups (rule 17)
	Background              // polls for acks, and look-ups that were denied before
	// FirstCopies are among the Copies too, but wait only for each other. So the last copies of a burst's first texts
	// leave room for the first copies of the rest.
	FirstCopies
	Questions // keep-alives, and their repeats through other paths (rule 6)
	classes
)

var shares = [classes]pace.Share{
	Retries: {OneIn: 2, Ceiling: wire.MaxRate, Burst: time.Second},
	Copies:  pace.Copies,
	// A long link's rate is often underrated by two thirds, and a person's burst of texts must still fit.
	FirstCopies: {OneIn: pace.Copies.OneIn, Ceiling: pace.Copies.Ceiling, Burst: 5 * time.Second},
	// The ceiling holds a link of 64 kbit/s to this share even if its rate is overestimated.
	Background: {OneIn: 32, Ceiling: 250, Burst: 8 * time.Second},
	// Three in the time of one keep-alive, however late their answers are, so that an overload does not feed itself.
	Questions: {OneIn: 1, Ceiling: 3 * QuestionBytes / int(timers.KeepAlive/time.Second), Burst: 2 * timers.KeepAlive / 3},
}

// QuestionBytes is about what a keep-alive and its answer cost the link.
const QuestionBytes = 260

// PacketOverhead is what IP and TCP add to a write.
const PacketOverhead = 52

// A Budget is what a device knows of its link, and what it has lately put on it.
type Budget struct {
	now    func() time.Duration
	retime func()

	estimate   pace.Estimate // of a small exchange with the owners, their disks included
	roundTrip  time.Duration
	retimings  pace.Ration
	up, down   pace.Rate
	trainsDue  int              // how many more may measure a link that has changed; see ObserveTrain
	trips      [2]time.Duration // that the last two timed keep-alives took
	commitTime time.Duration    // of this device's disk

	answeredAt   time.Duration // when an upload last was
	answeredLate bool

	ledger       ledger
	accounts     [classes]pace.Account
	latest       turn
	measureDue   time.Duration // when even the thinnest link would have finished its first handshake
	shortUntil   time.Duration // see TwoWays
	sinceLoss    int           // texts, on this network
	heldUntil    time.Duration // by overloaded relays
	drainedAt    time.Duration // when the queue that made the round trip longer than any link's will be gone
	needsRush    bool
	hurriedUntil time.Duration // see HurryGuests
	jammedUntil  time.Duration // see NoteJam
	crampedUntil time.Duration
	bulkUntil    time.Duration // when the part that is on the link will have passed
	datagramsAt  time.Duration // when the uplink will have sent the sweep's datagrams
}

// New returns the budget of a link that is yet to be measured. It calls retime to have the round trip
// of every connection timed.
func New(now func() time.Duration, retime func()) *Budget { return &Budget{now: now, retime: retime} }

// Forget is for a change of network.
func (b *Budget) Forget() {
	b.latest, b.roundTrip, b.shortUntil, b.sinceLoss, b.trips = turn{}, 0, 0, 0, [2]time.Duration{}
	b.up, b.down, b.jammedUntil, b.measureDue = pace.Rate{}, pace.Rate{}, 0, 0
	b.ledger, b.crampedUntil = ledger{}, 0
}

// Hold stops copies and background traffic until a time, since the relays are overloaded.
func (b *Budget) Hold(until time.Duration) { b.heldUntil = max(b.heldUntil, until) }

// HeldUntil is the latest time given to Hold.
func (b *Budget) HeldUntil() time.Duration { return b.heldUntil }

// Wait is how long it is until the class may spend more.
func (b *Budget) Wait(class Class) time.Duration {
	if class == Background { // only its debts last for minutes
		b.accounts[class].Reprice(shares[class], b.now(), b.Rate())
	}
	wait := b.accounts[class].Wait(shares[class], b.now())
	if class == Retries || class == Questions {
		return wait // only retries through an overloaded relay are postponed
	}
	return max(wait, b.heldUntil-b.now())
}

// Affords reports whether a class could spend so many bytes, and then more at once.
func (b *Budget) Affords(class Class, bytes int) bool {
	account := b.accounts[class]
	account.Spend(shares[class], b.now(), bytes, b.Rate())
	return account.Wait(shares[class], b.now()) == 0
}

// Charge takes bytes from a class's share. Negative bytes are a refund.
func (b *Budget) Charge(class Class, bytes int) {
	b.accounts[class].Spend(shares[class], b.now(), bytes, b.Rate())
}

// CopyDelay is how long after a text or a look-up its copy leaves, unless it is answered by then.
// A timeout of many round trips means that the relays are slow, and not the link. Copies would then
// only add to their load, so they wait for the part of the timeout that the link does not explain.
func (b *Budget) CopyDelay() time.Duration {
	timeout := b.RetryTimeout()
	return min(max(wire.CopyDelay, timeout-4*b.roundTrip), timeout)
}

// CopyDelayAt is the delay of the copy that goes through the relay of a rank, or zero for none.
//
// On a link that may be losing packets the last copy follows the first as that followed the original. On
// a clean one it leaves once the answer is overdue, so it costs nothing. It stays away while bulk or
// slow relays hold answers up, since it would only add to their queue.
func (b *Budget) CopyDelayAt(rank int) time.Duration {
	delay := time.Duration(rank) * b.CopyDelay()
	switch {
	case rank < 2:
		return delay
	case b.now() < b.bulkUntil || b.CopyDelay() > wire.CopyDelay:
		return 0
	case b.sinceLoss < cleanTexts:
		return delay
	}
	return max(delay, b.AckTimeout()+wire.CopyDelay/2)
}

// cleanTexts is how many texts in a row must come through by their first way before a link counts as
// clean. One that loses 5% of its packets manages that once in twenty tries. It is a count and not a
// time, since most devices see only a few texts in an hour.
const cleanTexts = 40

// NoteFirstWay notes that a text has come through, up or down, by its first way.
func (b *Budget) NoteFirstWay() { b.sinceLoss++ }

// NoteLoss notes that a packet was lost, and came again later.
func (b *Budget) NoteLoss() { b.sinceLoss = 0 }

// TwoWays reports whether the link is long enough for copies to help. On a short one a retry leaves
// as soon as a copy would, and is rationed, so that an overload does not feed itself. Load can make
// any answer slow, but none quick, so one quick answer settles it for a while.
func (b *Budget) TwoWays() bool {
	return b.now() >= b.shortUntil && cmp.Or(min(b.trips[0], b.trips[1]), b.roundTrip) >= timers.ShortLink
}

func (b *Budget) noteAnswer(took time.Duration) {
	if took < timers.ShortLink {
		b.shortUntil = b.now() + timers.KeepAlive
	}
}

// MayCopy reports whether a copy fits into time in which the link would be idle. Others is how many
// bytes are in flight besides its original.
func (b *Budget) MayCopy(others int) bool { return b.MayCopyAs(Copies, others) }

// MayCopyAs is MayCopy for either class of copies.
func (b *Budget) MayCopyAs(class Class, others int) bool {
	return b.TwoWays() && !b.Cramped() && b.Wait(class) == 0 && b.Backlog()+pace.Transfer(others, b.Rate()) <= b.RetryTimeout()
}

// Spend charges a datagram to the uplink.
func (b *Budget) Spend(bytes int) {
	b.Owe(bytes)
	b.datagramsAt = max(b.datagramsAt, b.now()) + pace.Transfer(bytes, b.Rate())
}

// Backlog is how long datagrams and the latest handshake will keep the uplink busy.
func (b *Budget) Backlog() time.Duration {
	return max(b.datagramsAt, b.GuestTurn(), b.now()) - b.now()
}

// Thin reports whether the link is so slow that a handshake takes it for seconds. It then has no
// room for guesses: whatever is sent on top of a queue only makes the timeouts that follow.
func (b *Budget) Thin() bool {
	return b.TurnLength() > b.thinTurn() && (b.Jammed() || !b.filtered())
}

// NeedRush says whether only a rush could keep P3, because a thin link has no time for so many relays.
func (b *Budget) NeedRush(needed bool) { b.needsRush = needed }

// thinTurn gives a link that needs a rush the benefit of the doubt. Its rate comes from a few handshakes, whose
// jitter passes for the time of their bytes. If it is thin after all, the rush soon shows that.
func (b *Budget) thinTurn() time.Duration {
	if b.needsRush {
		return max(timers.ThinTurn, min(3*b.roundTrip/2, 3*timers.ThinTurn))
	}
	return timers.ThinTurn
}

// PartTime is how long one part of a large body takes the link. Nothing can pass it meanwhile.
func (b *Budget) PartTime() time.Duration {
	return pace.Transfer(wire.MaxPart, min(b.Rate(), b.DownRate()))
}

// NoteBulk notes that a part has just left, or has just come and is probably followed by another.
func (b *Budget) NoteBulk() { b.bulkUntil = b.now() + b.roundTrip + b.PartTime() }

// Queueing is how long an answer may have to wait for a part or a handshake that is on the link now.
func (b *Budget) Queueing() time.Duration {
	return max(b.bulkUntil, b.latest.at+2*b.TurnLength(), b.GuestTurn(), b.drainedAt, b.now()) - b.now()
}
