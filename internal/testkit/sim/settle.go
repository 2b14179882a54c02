package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

const (
	RosterBound = 60 * time.Second // P3
	settleBound = 120 * time.Second
	restSpan    = 20 * time.Second // longer than any retry takes
	renewWithin = 20 * time.Minute
)

// Heal ends every fault but the liars: cuts, holds, crashes, pauses, bad disks and wrong clocks.
func (n *Network) Heal() {
	n.Logf("all faults heal")
	n.Cuts = nil
	for _, node := range n.nodes() {
		fresh := world.NewDisk()
		node.Disk.Failing, node.Disk.Capacity, node.Disk.Latency = false, fresh.Capacity, fresh.Latency
		node.Skew, node.Delay = 0, min(node.Delay, 40*time.Millisecond)
		node.Unthrottle()
		node.Resume()
	}
	for _, r := range n.Relays {
		r.Hold.Set(false)
		r.Start()
	}
	for _, d := range n.Devices {
		d.Hold.Set(false)
		d.Start()
		d.SetFetchLimit(0)
	}
}

// Settle heals the network and demands progress: the roster everywhere, every message that is
// owed received, and its sender told.
func (n *Network) Settle() {
	n.T.Helper()
	n.Heal()
	began := n.Elapsed()
	if !n.renewIfDue() && (!slices.ContainsFunc(n.Seated(), (*Relay).spreadsNewest) || slices.ContainsFunc(n.living(), (*Device).stranded)) {
		n.Publish()
	}
	n.Await("P3: the roster to reach every device", RosterBound, func() bool {
		return !slices.ContainsFunc(n.living(), func(d *Device) bool { return !d.Current() })
	})
	// A copy of a device may die during the wait. That fault restarts the bound for its own mail alone.
	due := func(m *Message) time.Duration {
		return max(began, m.From.copyDiedAt, n.Bearers[m.To].copyDiedAt) + settleBound
	}
	for next := began + settleBound; !n.Within(next-n.Elapsed(), func() bool { return n.outstanding(n.Messages) == nil }); {
		overdue := slices.DeleteFunc(slices.Clone(n.Messages), func(m *Message) bool { return due(m) > n.Elapsed() })
		if debts := n.outstanding(overdue); debts != nil {
			n.Failf("P2: %v after all faults healed:\n  %s\n%s", settleBound, strings.Join(debts, "\n  "), n.describe())
		}
		next = n.Elapsed() + auditEvery
	}
}

// renewIfDue publishes a new roster if the last has expired for some device, or is about to.
func (n *Network) renewIfDue() (due bool) {
	if due = !n.Time().Add(renewWithin).Before(n.Bundle.Roster.Expires) || slices.ContainsFunc(n.living(), (*Device).expired); due {
		n.Config.Life = max(n.Config.Life, time.Hour)
		n.Renew()
		n.Publish()
	}
	return due
}

func (r *Relay) spreadsNewest() bool {
	return r.Honest() && r.Status().Version == r.Net.Bundle.Roster.Version
}

// stranded reports whether the device knows no honest relay that is still seated, and so needs a mirror.
func (d *Device) stranded() bool {
	return !slices.ContainsFunc(d.Net.Seated(), func(r *Relay) bool {
		_, _, known := d.Endpoint.Bundle().Roster.Find(r.Key)
		return known && r.Honest()
	})
}

func (d *Device) expired() bool { return d.Status().Expired }

func (n *Network) living() []*Device {
	return slices.DeleteFunc(slices.Clone(n.Devices), func(d *Device) bool { return d.Destroyed || d.Revoked })
}

// outstanding lists what the network still owes: deliveries, and word of them to their senders.
func (n *Network) outstanding(messages []*Message) (debts []string) {
	for _, m := range messages {
		to, from := n.Bearers[m.To], m.From
		if to.Destroyed || to.Revoked || m.cancelled || (m.givenUp && !m.Saved && !m.isHeldWholeFor(to)) {
			continue
		}
		sending := !from.Destroyed && !from.Revoked
		kept := sending && slices.Contains(from.outbox, m)
		lost := n.mayBeLost(m) || (n.rotten != nil && n.waitsForRottenBody(m))
		saved := !lost && slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.saved && l.To == to })
		sealedForGood := saved && slices.ContainsFunc(m.Letters, to.cannotOpen)
		saved = saved && !sealedForGood
		stranded := !lost && slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.saved && l.To != to })
		switch {
		case sending && slices.Contains(from.pending, m):
			debts = append(debts, fmt.Sprint(m, " is not answered"))
		case (kept || saved) && !m.Received && !m.lostToRestore():
			debts = append(debts, fmt.Sprintf("%s is not received (saved: %v, reason: %q, %s)", m, m.Saved, m.Outgoing().Reason, m.whereabouts()))
		case (sealedForGood || stranded) && !m.Begun() && !to.reportsGapFrom(from):
			debts = append(debts, fmt.Sprint(m, " was saved and does not open, and its recipient reports no gap"))
		case kept && m.isOwedToReplacement():
			debts = append(debts, fmt.Sprint(m, " was acknowledged only nearby, by a key that has ended, and is not sent again"))
		case to.isOwedAgain(m, kept):
			debts = append(debts, fmt.Sprint(m, " has a file that a lost store left, and has not come again"))
		case n.owesFiles(m, to, kept):
			debts = append(debts, fmt.Sprintf("%s lacks its files (saved: %v): %+v, and at its sender %+v", m, m.Saved, to.Attachments(m), m.Outgoing()))
		case kept && m.Outgoing().State != report.Delivered && !to.leavesFileToCopy(m):
			debts = append(debts, fmt.Sprintf("%s is received, and its sender does not know (reason: %q)", m, m.Outgoing().Reason))
		}
	}
	return debts
}

// isHeldWholeFor reports whether two relays hold a long text's letter to that phone, and two its body.
func (m *Message) isHeldWholeFor(to *Device) bool {
	return slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.To == to && len(l.synced) >= 2 && !l.wasGivenUpUnsaved() })
}

// leavesFileToCopy reports whether a message went to a copy of the device, which stopped before its answer for a file was on any relay's disk,
// or whose answer was lost with its cell.
// Nobody can tell that copy from one that sleeps, so the message is rightly not delivered. The device must see its own answers through.
func (d *Device) leavesFileToCopy(m *Message) bool {
	unanswered := func(c *claim) bool {
		ack := d.Net.ackOf(c.id, c.letter.Sent.ToKey)
		return c.letter.To == d && (ack == nil || ((len(ack.reached) == 0 || d.Net.inLostCell[m]) && !slices.Contains(ack.sentBy, d.Disk)))
	}
	return d.copies > 0 && d.Status().Copied && !slices.Contains(d.Inbox, m) && slices.ContainsFunc(d.Net.claimsOf(m), unanswered)
}

// lostToRestore reports whether a device acknowledged a part of the message, and then forgot it.
func (m *Message) lostToRestore() bool {
	return slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.wasTaken() && l.To.Restored })
}

// Outgoing is how the sender shows the message just now.
func (m *Message) Outgoing() report.Outgoing {
	out, _ := m.From.Endpoint.Outgoing(uint64(slices.Index(m.From.outbox, m) + 1))
	return out
}

func (m *Message) whereabouts() string {
	if i := slices.IndexFunc(m.Letters, (*Letter).owed); i >= 0 {
		return fmt.Sprintf("%s is on %v", m.Letters[i], m.Letters[i].On)
	}
	return fmt.Sprint(len(m.Letters), " letters were sent")
}

// AwaitSaved waits for the senders to see the messages saved.
func (n *Network) AwaitSaved(limit time.Duration, messages ...*Message) {
	n.T.Helper()
	n.Await(fmt.Sprint(messages, " to be saved"), limit, func() bool {
		return !slices.ContainsFunc(messages, func(m *Message) bool { return !m.Saved })
	})
}

// AwaitReceived waits for the messages to be in their recipients' inboxes.
func (n *Network) AwaitReceived(limit time.Duration, messages ...*Message) {
	n.T.Helper()
	n.Await(fmt.Sprint(messages, " to be received"), limit, func() bool {
		return !slices.ContainsFunc(messages, func(m *Message) bool { return !slices.Contains(n.Bearers[m.To].Inbox, m) })
	})
}

// Holds reports whether all of a message is on the relay's synced disk.
func (r *Relay) Holds(m *Message) bool {
	return len(m.Letters) > 0 && !slices.ContainsFunc(m.Letters, func(l *Letter) bool { return !slices.Contains(l.On, r) })
}

// AwaitRest follows Settle. Each device must count its outbox rightly and, unless a liar stirs them
// up, those that have nothing left to send must go back to keep-alives alone.
func (n *Network) AwaitRest() {
	n.T.Helper()
	n.Await("each device's counts to match its outbox", settleBound, func() bool {
		return !slices.ContainsFunc(n.living(), (*Device).miscounts)
	})
	if slices.ContainsFunc(n.Relays, func(r *Relay) bool { return !r.Honest() && r.Up() }) {
		return
	}
	var last string
	lastAt, watch, keyMarks := n.Elapsed(), n.Watch, make(map[wire.ID]bool)
	defer func() { n.Watch = watch }()
	n.Watch = func(from, to *world.Node, f wire.Frame) {
		watch(from, to, f)
		if ack, is := f.(*wire.Acknowledge); is && ack.Answer.Ref.ID.IsMark() && ack.Answer.RunSum != (wire.ID{}) {
			keyMarks[ack.Answer.Ref.ID] = true
		}
		switch f.(type) {
		case *wire.Lookup, *wire.Upload, *wire.Bundle, *wire.ReadersRequest, *wire.Offer, *wire.Want, *wire.Ask, *wire.Postpone, *wire.Acknowledge, *wire.Senders, *wire.OfferClaim, *wire.Stage, *wire.Chunks:
			if d, ok := from.Role.(*Device); ok && !d.Revoked && d.Status().Undelivered == 0 && !n.asksForASecondCount(f) {
				last, lastAt = fmt.Sprintf("%s sent a %T", d, f), n.Elapsed()
			}
		}
	}
	// Asks and grants trickle out on a slow link. They earn more time, but only one of each for every pair.
	// So do the marks of send keys, of which a message has one. A repeat earns nothing.
	keyLetters, marks := n.Asks+n.Grants, 0
	most := keyLetters + 2*len(n.living())*len(n.living())
	for !n.Within(settleBound, func() bool { return n.Elapsed() > lastAt+restSpan }) {
		before := keyLetters + marks
		keyLetters, marks = n.Asks+n.Grants, len(keyMarks)
		if keyLetters+marks == before || keyLetters > most || marks > len(n.Messages) {
			n.Failf("the devices do not come to rest: %s at %v\n%s", last, lastAt, n.describe())
		}
	}
}

// asksForASecondCount reports whether a sender shows acks from nearby to a cell in which only one relay can count them:
// one is gone for good, and so another, whose store is lost, has no witnesses. Until that is mended, it must keep that mail and ask.
func (n *Network) asksForASecondCount(f wire.Frame) bool {
	ask, isAsk := f.(*wire.Ask)
	if !isAsk || len(ask.Acks) == 0 {
		return false
	}
	owners := n.Bearers[ask.To].Home()
	return slices.ContainsFunc(owners, func(r *Relay) bool { return r.Destroyed }) && len(n.Bundle.Roster.Cells) == 1 &&
		slices.ContainsFunc(owners, func(r *Relay) bool { return r.Up() && r.Status().LacksRecords })
}

func (d *Device) miscounts() bool {
	status := d.Status()
	for _, out := range d.Endpoint.Outbox(0, math.MaxInt) {
		if out.State < report.Saved {
			status.Unsaved--
		}
		if out.State < report.Delivered {
			status.Undelivered--
		}
	}
	return status.Unsaved != 0 || status.Undelivered != 0
}
