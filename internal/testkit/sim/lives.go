package sim

import (
	"bytes"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// Disappearing messages. Their lives outlast any storm, so one that goes breaks rule 12, and what is
// left of each life is checked whenever the message is shown.

func everyThirdIsTimed(m *Message) time.Duration {
	if m.Number%3 != 0 {
		return 0
	}
	return label.LongestLife
}

// stallFactor is how much longer than its disk's latency a commit may take.
const stallFactor = 20

// A lifeWatch knows whether a device can tell how long it was off. Only its wall clock says so, until it reaches its relays.
type lifeWatch struct {
	everSkewed, misled bool
	// blind is set by a start with a wrong clock, after which it must keep mail for longer rather than guess.
	blind    bool
	boot     string
	storedBy time.Duration              // when its disk must have taken what the first start of this boot wrote
	store    *world.Store               // of the last start
	wholeAt  map[*Message]time.Duration // when each was first shown with nothing more to come

	misledBy  []*Relay // the home relays that have told it the time while they lied, or had a wrong clock
	toldBy    *Relay   // the last that has told it the time in this run
	toldUnder *roster.Bundle
}

// watchLives follows a start. That is as good as the first of its boot if the earlier ones had a full or failing disk, or died before
// it could take one commit, since nothing then shows that they ran.
func (d *Device) watchLives(p *world.Process) {
	w, boot, stored := &d.lives, p.Clock().Boot, p.Store.Get([]byte{rows.LifeClockTable})
	hadNoChance := d.RanUntil < w.storedBy || (w.store != nil && w.store.Failing() != nil)
	first := w.boot != boot || (hadNoChance && !bytes.Contains(stored, []byte(boot)))
	w.store, w.toldBy = p.Store, nil
	w.blind = w.blind || d.Skew != 0
	w.misled = w.misled || (w.everSkewed && first && stored != nil)
	if first {
		w.boot, w.storedBy = boot, d.Net.Elapsed()+stallFactor*d.Disk.Latency
	}
	if first && p.Store.Room() == 0 {
		w.storedBy = math.MaxInt64
	}
	if w.wholeAt == nil {
		w.wholeAt = make(map[*Message]time.Duration)
	}
}

// beginUnmarkedLives is for a device that died after it showed a message, and before the commit that says so.
// It cannot tell that from dying just before, so that life runs from this start.
func (d *Device) beginUnmarkedLives() {
	longestCommit := max(15*time.Second, 2*stallFactor*d.Disk.Latency) // its own and the one before it, if both stall
	for key, value := range d.Disk.Table() {
		if unmarked := key[0] == rows.ExpiryTable && key[9] == rows.InboxTable && value[0] == 0; !unmarked {
			continue
		}
		if at := slices.Index(d.Places, record.Number([]byte(key))); at >= 0 {
			if whole := d.lives.wholeAt[d.Inbox[at]]; whole != 0 && d.RanUntil-whole < longestCommit {
				d.lives.wholeAt[d.Inbox[at]] = d.Net.Elapsed()
			}
		}
	}
}

// noteWelcome ends the excuse of a wrong clock when a second honest home relay tells the device the time, unless two
// others may have told it a wrong one.
func (d *Device) noteWelcome(from *Relay) {
	n, w := d.Net, &d.lives
	home := d.Endpoint.Bundle().Roster
	cell, _, seated := home.Find(from.Key)
	if seated && cell == home.Home(d.Identity.Name) && (from.Skew != 0 || !from.Honest()) && !slices.Contains(w.misledBy, from) {
		w.misledBy = append(w.misledBy, from)
	}
	wrong := len(w.misledBy)
	w.blind = w.blind || wrong >= 2
	if !w.misled || wrong >= 2 || n.hadDisaster() || !d.Current() || !slices.Contains(d.Home(), from) || !from.Honest() {
		return
	}
	if first := w.toldBy; first != nil && first != from && w.toldUnder == n.Bundle && slices.Contains(d.Status().Connected, first.Name) {
		w.misled = false
	}
	w.toldBy, w.toldUnder = from, n.Bundle
}

func (d *Device) checkLife(m *Message, in report.Incoming) {
	if m.Life == 0 {
		return
	}
	in = d.Endpoint.Inbox(in.Pos-1, 1)[0] // an event may be from before the wall clock jumped
	pending := slices.ContainsFunc(in.Attachments, func(a report.Attachment) bool { return a.State == report.Pending && a.Bytes < a.Size })
	had := !slices.ContainsFunc(in.Attachments, func(a report.Attachment) bool { return a.State == report.Pending })
	d.lives.blind = d.lives.blind || d.Skew != 0 && d.lives.wholeAt[m] == 0
	left, most := in.Expires.Sub(d.Wall()), d.Net.Elapsed()-m.sentAt
	lost := slices.ContainsFunc(in.Attachments, func(a report.Attachment) bool { return a.State == report.Lost })
	if _, noted := d.lives.wholeAt[m]; had && !lost && !noted { // a lost file may yet come
		d.lives.wholeAt[m] = d.Net.Elapsed()
	}
	switch whole, isWhole := d.lives.wholeAt[m]; {
	case d.gaveUpFile(m, in) && most < timers.LostAfter && !d.lives.misled:
		d.Net.Failf("%s has given up a file of %s after %v", d, m, most)
	case pending && !d.Restored && left < m.Life-time.Second:
		d.Net.Failf("the life of %s has begun at %s before its files have come", m, d)
	case left > m.Life+time.Second || left < m.Life-most-time.Second && !d.lives.misled:
		d.Net.Failf("%s has lived for at most %v, and %s shows %v of its life gone", m, most, d, m.Life-left)
	case had && isWhole && left > m.Life-(d.Net.Elapsed()-whole)+time.Second && !d.lives.misled && !d.lives.blind && !d.Restored:
		d.Net.Failf("%s has had all of %s since %v, and shows %v of its life gone", d, m, whole, m.Life-left)
	}
}

// gaveUpFile reports whether a file is shown as lost that relays still owe the device. One that a lost copy of
// its store has answered for is gone, and a restored device should say so at once. So should one that recovers its message.
func (d *Device) gaveUpFile(m *Message, in report.Incoming) bool {
	for i, a := range in.Attachments {
		answered := func(c *claim) bool { return c.letter.To == d && c.file == i && c.acked() }
		if a.State == report.Lost && !(d.Restored && slices.ContainsFunc(d.Net.claimsOf(m), answered)) && !d.recoveredWithout(m, i) {
			return true
		}
	}
	return false
}
