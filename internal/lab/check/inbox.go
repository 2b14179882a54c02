package check

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/lab/workload"
)

// An entry is a message at a place in an inbox.
type entry struct {
	*message
	pos  uint64
	at   int64
	life int // of the recipient, when it first read this
}

// A thread is the mail of one sender between two of its restores.
type thread struct{ from, life int }

// A front holds the latest message of each thread that is in an inbox.
type front map[thread]*message

func (f front) advance(m *message) {
	if key := (thread{m.from, m.life}); f[key] == nil || f[key].order < m.order {
		f[key] = m
	}
}

// past returns a message in the inbox that was sent after m, in the sender's
// lives from one to another.
func (f front) past(m *message, firstLife, lastLife int) *message {
	for life := firstLife; life <= lastLife; life++ {
		if other := f[thread{m.from, life}]; other != nil && other.order > m.order {
			return other
		}
	}
	return nil
}

// follower returns a message in the inbox that may only come after m. A sender
// that a restore has made forget m cannot order its later mail behind it.
func (j *judge) follower(f front, m *message) *message {
	if m.forgotten {
		return f.past(m, m.life, m.life)
	}
	return f.past(m, m.life, len(j.devices[m.from].restores))
}

// inboxOf checks P2 for the mail to one device. It rebuilds the inbox as it
// stood at the end of each of the device's lives.
func (j *judge) inboxOf(d *device) {
	var inbox []entry
	var f front
	dropped := map[*message]int64{} // by a restore, and when
	reads := d.reads
	for life := 0; life <= len(d.restores); life++ {
		n := slices.IndexFunc(reads, func(r read) bool { return d.life(r.at) > life })
		if n < 0 {
			n = len(reads)
		}
		if life > 0 {
			kept := survivors(inbox, d.restores[life-1], reads[:n])
			for _, e := range inbox[kept:] {
				dropped[e.message] = d.restores[life-1].restarted
			}
			inbox = inbox[:kept]
		}
		before := len(inbox)
		inbox, reads = j.fill(d, inbox, reads[:n], life), reads[n:]
		for _, e := range inbox[before:] {
			if _, ok := dropped[e.message]; ok {
				delete(dropped, e.message)
				j.Excused[ReadAgain]++
			}
		}
		f = j.order(inbox, life)
	}
	for _, m := range d.addressed {
		if at, ok := dropped[m]; ok {
			j.gap(d, f, m, at)
		} else if m.received == never {
			j.missing(d, f, m)
		}
	}
}

// survivors counts the entries that a restore leaves in the inbox: those read
// before the snapshot began, and those that the next life's reads show to have
// got into the snapshot as well. A restored device's positions jump past all
// that it may have used, and a read beyond that jump shows nothing.
func survivors(inbox []entry, r restore, next []read) int {
	kept := 0
	for kept < len(inbox) && inbox[kept].at < r.snapshot {
		kept++
	}
	for _, read := range next {
		if len(inbox) == 0 || read.pos > inbox[len(inbox)-1].pos+1 {
			break
		}
		for kept < len(inbox) && inbox[kept].pos < read.pos {
			kept++
		}
		if kept == len(inbox) || inbox[kept].pos > read.pos {
			continue
		}
		if inbox[kept].id != read.id {
			break
		}
		kept++
	}
	return kept
}

// fill adds one life's reads to the inbox, and returns it in order of position.
func (j *judge) fill(d *device, inbox []entry, reads []read, life int) []entry {
	at := make(map[uint64]*message, len(inbox)+len(reads))
	for _, e := range inbox {
		at[e.pos] = e.message
	}
	for _, r := range reads {
		m := j.messages[r.id]
		if m == nil || m.handed == never {
			j.violate(Altered, "device %d read a body at %s that no send made (id %d)", d.number, j.when(r.at), r.id)
			continue
		}
		if m.to != d.number || m.from != r.from || m.sum != r.sum {
			j.violate(Altered, "%s with sum %q reached device %d as from %d with sum %q", j.describe(m), m.sum, d.number, r.from, r.sum)
		}
		switch old := at[r.pos]; {
		case m.to != d.number || old == m:
		case old != nil:
			j.violate(InboxChanged, "position %d of device %d held message %d, and at %s message %d", r.pos, d.number, old.id, j.when(r.at), m.id)
		default:
			at[r.pos] = m
			inbox = append(inbox, entry{m, r.pos, r.at, life})
		}
	}
	slices.SortFunc(inbox, func(a, b entry) int { return cmp.Compare(a.pos, b.pos) })
	return inbox
}

// order checks the entries that one life added for repeats and for send order.
func (j *judge) order(inbox []entry, life int) front {
	f := front{}
	first := make(map[*message]uint64, len(inbox))
	for _, e := range inbox {
		pos, repeat := first[e.message]
		switch ahead := j.follower(f, e.message); {
		case e.life != life:
		case repeat:
			j.violate(Duplicate, "%s is at positions %d and %d", j.describe(e.message), pos, e.pos)
		case ahead != nil:
			j.violate(Reordered, "%s is at position %d, behind message %d", j.describe(e.message), e.pos, ahead.id)
		case e.forgotten && f.past(e.message, e.message.life, len(j.devices[e.from].restores)) != nil:
			j.Excused[AcrossRestore]++
		}
		first[e.message] = e.pos
		f.advance(e.message)
	}
	return f
}

// gap judges a message that a restore took out of the inbox for good. The
// device must say so before it goes on with that sender's later mail.
func (j *judge) gap(d *device, f front, m *message, restored int64) {
	reported := slices.ContainsFunc(d.gaps, func(g timed[int]) bool { return g.value == m.from && g.at >= restored })
	if later := j.follower(f, m); later != nil && j.extended && !reported {
		j.violate(SilentGap, "%s is gone since the restore at %s, and message %d followed", j.describe(m), j.when(restored), later.id)
		return
	}
	j.Excused[LostToRestore]++
}

// missing judges a message that never arrived.
func (j *judge) missing(d *device, f front, m *message) {
	sender := j.devices[m.from]
	taken := min(m.accepted, m.saved, m.delivered) != never
	switch later := j.follower(f, m); {
	case !taken:
		if m.refused == never && sender.killedBetween(m.handed, never) {
			j.Excused[NeverAccepted]++
		}
	case d.destroyed != never && later == nil:
		j.Excused[RecipientDestroyed]++
	case m.delivered != never:
		j.violate(FalseDelivered, "%s, at %s", j.describe(m), j.when(m.delivered))
	case later == nil && j.seized(d):
		j.Excused[CellSeized]++
	case m.saved != never:
		j.violate(Lost, "%s, saved at %s on %q", j.describe(m), j.when(m.saved), *m.relays)
	case later != nil:
		j.violate(Skipped, "%s never arrived, but message %d did", j.describe(m), later.id)
	case sender.destroyed != never:
		j.Excused[SenderDestroyed]++
	case m.forgotten:
		j.Excused[SenderRestored]++
	default:
		j.violate(Stranded, "%s", j.describe(m))
	}
}

// hostile returns the relays that any step made hostile.
func (r *Run) hostile() map[string]bool {
	liars := map[string]bool{}
	for _, s := range r.steps {
		if s.Op == workload.Hostile {
			liars[s.RelayName] = true
		}
	}
	return liars
}

// seized reports whether the run ended with a device's cell beyond what P2 covers.
func (j *judge) seized(d *device) bool {
	liars := 0
	for _, name := range j.current(never).owners(d.number) {
		if j.liars[name] {
			liars++
		}
	}
	return liars > 1
}
