package sim

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestErasing(t *testing.T) { runSeeds(t, erasingStorm) }

// A purge is a storm in which senders delete their posts, or let them expire, while those are on their way.
type purge struct {
	*storm
	posts   []*purged
	inboxes map[*Device][]report.Incoming // as each phone has shown them, whatever has expired since
	keyless map[string]bool               // the names that have had a new phone, or a store without some keys
	sleeper *Device                       // is out of reach until the posts have expired
}

type purged struct {
	from   *Device
	body   []byte
	life   time.Duration
	sentAt time.Duration
	copies []*purgedCopy
}

type purgedCopy struct {
	*purged
	report.Outgoing // as it was accepted
	deleted         bool
	gone            bool // Delete has said so
}

func (p *purged) String() string { return fmt.Sprintf("%s's %.9s", p.from, p.body) }

func (c *purgedCopy) String() string { return fmt.Sprintf("%s to %s", c.purged, c.To) }

// erasingStorm holds promise 2 for such mail, through restores, new phones, refusals, burns and moves. It checks that:
//
//   - no phone shows a text twice or out of order, unless it or the sender went back;
//   - a post leaves its sender's disk once it is deleted, or its life has passed since its first delivery, and no sooner;
//   - a copy is given up only if it was erased and its recipient has had another phone or lost a key;
//   - its recipient then has a gap in its place, and every other copy arrives.
func erasingStorm(t *testing.T, config Config) *Network {
	s := newStorm(t, config)
	p := &purge{storm: s, inboxes: make(map[*Device][]report.Incoming), keyless: make(map[string]bool), sleeper: s.NewDevice("sleeper", 1)}
	s.PublishCards(p.sleeper.Card)
	p.sleeper.Start()
	s.Run(2 * time.Second) // until its card is on the relays' disks, they rightly say that it has no phone
	s.Garbling, s.mute, s.span = true, true, s.Between(2*time.Second, 30*time.Second)
	s.Confine(p.sleeper)
	p.watch()
	kinds := []func(*storm){
		(*storm).crashRelay, (*storm).cutCellPower, (*storm).partition, (*storm).crashDevice, (*storm).goOffline, (*storm).goOffline, (*storm).thinLink,
		(*storm).loseDisk, (*storm).burn, (*storm).replaceCell, (*storm).addCell, (*storm).retireCell, (*storm).restoreDevice,
		func(*storm) { p.replacePhone() }, func(*storm) { p.loseKeys() }, func(*storm) { p.restart() },
		(*storm).pause, (*storm).turnOne, (*storm).skewClock, (*storm).confine, (*storm).renew,
	}
	pace := 2 * time.Second
	if config.Seed%3 == 0 {
		cryptotest.SetGlobalRandom(t, config.Seed) // for pouches
		s.NewCamp(s.Devices[s.IntN(2):]...)
		kinds, pace = slices.Concat(kinds, campFaults, campFaults), pick(s, []time.Duration{pace, 5 * pace})
	}
	mishaps := s.some(kinds)
	for range 60 {
		switch {
		case s.OneIn(3):
			p.post()
		case s.OneIn(2):
			p.delete()
		case len(mishaps) > 0 && s.OneIn(2):
			pick(s, mishaps)(s)
		}
		p.watch()
		s.Run(s.Between(0, pace>>s.IntN(8)))
	}
	s.over = true
	s.Heal()
	s.Confine(p.sleeper)
	p.awaitNone("the posts to leave the senders whose roster holds", func(c *purgedCopy) string {
		if c.from.expired() { // it asks for no ack, so its post's life does not start
			return ""
		}
		return p.lingers(c)
	})
	s.renewIfDue()
	p.awaitNone("the posts to leave their senders", p.lingers)
	s.Settle()
	p.awaitNone("every copy to end", p.isOwed)
	s.Await("the last notices", settleBound, func() bool {
		return !slices.ContainsFunc(s.living(), func(d *Device) bool { return d.hasOnDisk([]byte{rows.WaitingTable}, nil) })
	})
	return s.Network
}

// watch follows each phone's mail, and reads what it had no time to tell before it stopped.
func (p *purge) watch() {
	for _, d := range p.Devices {
		d.Unwatched, d.Hear = true, func(e report.Event) { p.hear(d, e) }
		p.keyless[d.Identity.Name] = p.keyless[d.Identity.Name] || d.Restored
		if d.Up() {
			p.readUpTo(d, math.MaxUint64)
		}
	}
}

func (p *purge) readUpTo(d *Device, last uint64) {
	for _, in := range d.Endpoint.Inbox(0, math.MaxInt) {
		if in.Pos <= last {
			p.read(d, in)
		}
	}
}

func (p *purge) hear(d *Device, e report.Event) {
	switch c := p.copyWith(e.Outgoing.ID); {
	case e.Kind == report.RosterChanged:
		d.sawRoster()
	case e.Kind == report.Received:
		p.readUpTo(d, e.Incoming.Pos)
	case c == nil:
	case e.Kind == report.Expired && !c.mayHaveExpired():
		p.Failf("%s has expired before its time", c)
	case e.Outgoing.State == report.Abandoned && !(p.keyless[c.To] || p.Bearers[c.To].Restored) || e.Outgoing.State == report.Abandoned && !c.deleted && !c.mayHaveExpired():
		p.Failf("P2: %s is given up for no reason", c)
	case e.Outgoing.State == report.Delivered && !c.isAcked():
		p.Failf("P2: %s is called delivered, and its recipient never had it", c)
	}
}

func (p *purge) read(d *Device, in report.Incoming) {
	c := p.copyWith(in.ID)
	if c == nil || slices.ContainsFunc(p.inboxes[d], func(had report.Incoming) bool { return had.Pos == in.Pos && had.ID == in.ID }) {
		return
	}
	if !bytes.Equal(in.Body, c.body) && !c.cameOnlyForItsFile(d, in) {
		p.Failf("P2: %s has come with another text", c)
	}
	for _, had := range p.inboxes[d] {
		earlier := p.copyWith(had.ID)
		if !d.Restored && (earlier == c || earlier.from == c.from && !c.from.Restored && earlier.Pos > c.Pos && !(in.Late && p.keyless[c.To])) {
			p.Failf("P2: %s has received %s after %s", d, c, earlier)
		}
	}
	p.inboxes[d] = append(p.inboxes[d], in)
}

// cameOnlyForItsFile allows an acknowledged long text to be missing from a marked repeat at a restored phone, which must name the gap too.
func (c *purgedCopy) cameOnlyForItsFile(d *Device, in report.Incoming) bool {
	id, _ := hex.DecodeString(c.ID)
	wasAcked := slices.ContainsFunc(d.Net.byID[wire.ID(id)], func(l *Letter) bool { return l.To == d && d.Net.wasLongTextAcked(l.Message) })
	isMarked := in.Unreadable == report.Incomplete && len(in.Body) == 0 && in.MayRepeat && len(in.Attachments) > 0
	return isMarked && wasAcked && d.Restored && slices.ContainsFunc(d.Gaps(), func(g report.Gap) bool { return isGapOf(g, in, d.Endpoint.Inbox(0, math.MaxInt)) })
}

// isGapOf reports whether a gap is where a text is missing: behind its sender's earlier mail, and ahead of her later mail.
// Mail that is marked as out of its place shows neither.
func isGapOf(g report.Gap, in report.Incoming, inbox []report.Incoming) bool {
	return g.From == in.From && !slices.ContainsFunc(inbox, func(other report.Incoming) bool {
		if other.From != in.From || other.MayRepeat || other.Late || other.OrderUnknown {
			return false
		}
		return other.Pos > g.After && other.Sent.Before(in.Sent) || other.Pos <= g.After && other.Sent.After(in.Sent)
	})
}

func TestOnlyAGapInItsPlaceExcusesAMissingText(t *testing.T) {
	text := report.Incoming{Pos: 3, From: "amina", Sent: time.Unix(20, 0), MayRepeat: true}
	inbox := []report.Incoming{{Pos: 1, From: "amina", Sent: time.Unix(10, 0)}, {Pos: 2, From: "amina", Sent: time.Unix(30, 0)}, text}
	for after := range uint64(4) {
		if got := isGapOf(report.Gap{From: "amina", After: after}, text, inbox); got != (after == 1) {
			t.Errorf("a gap after position %d excuses it: %v", after, got)
		}
	}
	if isGapOf(report.Gap{From: "bilal", After: 1}, text, inbox) {
		t.Error("another sender's gap excuses it")
	}
}

func (p *purge) copies() (all []*purgedCopy) {
	for _, post := range p.posts {
		all = append(all, post.copies...)
	}
	return all
}

func (p *purge) copyWith(id string) *purgedCopy {
	all := p.copies()
	if at := slices.IndexFunc(all, func(c *purgedCopy) bool { return c.ID == id }); at >= 0 {
		return all[at]
	}
	return nil
}

// isAcked reports whether a phone of its recipient's has signed for a copy.
func (c *purgedCopy) isAcked() bool {
	id, _ := hex.DecodeString(c.ID)
	return len(c.from.Net.acks[wire.ID(id)]) > 0
}

// isAckedOnlyOnAStick reports whether the ack was written into a pouch that nobody has brought to a relay.
func (c *purgedCopy) isAckedOnlyOnAStick() bool {
	id, _ := hex.DecodeString(c.ID)
	return !slices.ContainsFunc(c.from.Net.acks[wire.ID(id)], func(a *Ack) bool { return a.nearby || len(a.reached) > 0 })
}

func (p *purged) mayHaveExpired() bool {
	return p.life > 0 && p.from.Net.Elapsed() >= p.sentAt+p.life && slices.ContainsFunc(p.copies, (*purgedCopy).isAcked)
}

func (p *purge) awake() *Device {
	return pick(p.storm, slices.DeleteFunc(p.living(), func(d *Device) bool { return d == p.sleeper }))
}

// post sends a text to some names, and waits until it is stored.
func (p *purge) post() {
	from := p.awake()
	var names []string
	for _, d := range p.living() {
		if d != from && !p.OneIn(3) {
			names = append(names, d.Identity.Name)
		}
	}
	if !from.Up() || len(names) == 0 {
		return
	}
	post := &purged{from: from, sentAt: p.Elapsed(), body: bytes.Repeat(fmt.Appendf(nil, "post %04d", len(p.posts)), pick(p.storm, []int{2, 2, 2, 20, 600}))}
	if p.OneIn(2) {
		post.life = p.Between(time.Second, 20*time.Second).Truncate(time.Second)
	}
	p.posts = append(p.posts, post)
	terms, stored, run := report.Terms{ExpiresIn: post.life}, false, from.Endpoint
	from.Do(func() {
		done := func() { stored = true }
		if p.OneIn(5) {
			sealed, draft := run.Attachments().Shelf().Seal(bytes.Repeat([]byte("file"), 3000))
			terms.Attachments = []report.File{{Attachment: label.Attachment{Name: string(post.body[:9]), Secret: sealed.Secret}}}
			done = func() { stored = true; draft.Close() }
		}
		id, _ := run.PostFor(names, post.body, terms)
		run.SendListed(id, names, len(names), post.body, terms, func(_ string, sent report.Outgoing, err error) {
			if err == nil {
				post.copies = append(post.copies, &purgedCopy{purged: post, Outgoing: sent})
				p.Logf("%s is sent as %d, with a life of %v", post.copies[len(post.copies)-1], sent.Pos, post.life)
			}
		}, done)
	})
	if !p.Within(time.Minute, func() bool { return stored || !from.Up() || from.Endpoint != run }) || !stored {
		post.life = min(post.life, time.Second) // some copies may be stored unseen, so nothing is known of its time
		post.copies = nil
	}
}

// delete takes one of the latest posts, since those are still on their way.
func (p *purge) delete() {
	post := pick(p.storm, p.posts[max(len(p.posts)-3, 0):])
	if post == nil {
		return
	}
	post.from.Do(func() {
		for _, c := range post.copies {
			if now, _ := post.from.Endpoint.Outgoing(c.Pos); now.ID != c.ID { // it has gone, or its sender went back
				continue
			}
			c.deleted = true
			post.from.Endpoint.DeleteSent(c.Pos, func(err error) {
				p.Logf("%s is deleted: %v", c, err)
				c.deleted, c.gone = c.gone || !errors.Is(err, report.ErrQueued), err == nil
				if !slices.ContainsFunc(post.copies, func(c *purgedCopy) bool { return !c.gone }) && post.isOnDisk() && !post.from.Restored {
					p.Failf("%s is deleted, and still on its sender's disk", post)
				}
			})
		}
	})
}

func (p *purged) isOnDisk() bool { return p.from.hasOnDisk(nil, p.body[:9]) }

func (d *Device) hasOnDisk(prefix, text []byte) bool {
	for key, value := range d.Disk.Table() {
		if bytes.HasPrefix([]byte(key), prefix) && bytes.Contains(value, text) {
			return true
		}
	}
	return false
}

func (p *purge) replacePhone() {
	d := p.awake()
	p.keyless[d.Identity.Name] = true
	p.lose(d)
	p.PublishCards(p.Bearers[d.Identity.Name].Card)
}

// loseKeys has a phone refuse the letters that were sealed under its grants.
func (p *purge) loseKeys() {
	d := p.awake()
	p.keyless[d.Identity.Name] = true
	if p.OneIn(4) {
		d.LoseKeys()
	} else if !d.hasOnDisk([]byte{rows.OwedGrantTable}, nil) { // it would send a grant of no keys, which the ledger takes for a fault
		d.LoseTrees()
	}
}

// restart is a clean stop, which unseals the letters that have not left.
func (p *purge) restart() {
	d := p.awake()
	run := d.Endpoint
	d.Do(func() {
		run.Stop(func() { p.After(0, func() { d.Kill(); d.Start() }) })
	})
}

func (p *purge) awaitNone(what string, fault func(*purgedCopy) string) {
	p.T.Helper()
	var faults []string
	for deadline := p.Elapsed() + 2*settleBound; p.Elapsed() < deadline; p.Run(time.Second) {
		p.watch()
		faults = nil
		for _, c := range p.copies() {
			if c.from.Destroyed || c.from.Revoked {
				continue
			}
			if why := fault(c); why != "" {
				now, _ := c.from.Endpoint.Outgoing(c.Pos)
				faults = append(faults, fmt.Sprintf("%s %s (%v: %s)\n", c, why, now.State, now.Reason))
			}
		}
		if faults == nil {
			return
		}
	}
	p.Failf("waited in vain for %s:\n%s%s", what, faults, p.describe())
}

// lingers holds a timed post to its life, though a copy waits for the sleeper. A copy that is hidden keeps the text until it is sealed.
func (p *purge) lingers(c *purgedCopy) string {
	hasArrived := func(c *purgedCopy) bool {
		return c.isAcked() && !p.keyless[c.To] && (c.To != p.sleeper.Identity.Name || !c.isAckedOnlyOnAStick())
	}
	now, _ := c.from.Endpoint.Outgoing(c.Pos)
	switch {
	case c.life == 0 || !slices.ContainsFunc(c.copies, hasArrived) || c.from.Restored:
	case now.ID == c.ID && !now.Erased:
		return "has outlived its life"
	case c.isOnDisk() && !slices.ContainsFunc(c.copies, (*purgedCopy).isQueued):
		return "has expired, and is still on its sender's disk"
	}
	return ""
}

func (c *purgedCopy) isQueued() bool {
	now, _ := c.from.Endpoint.Outgoing(c.Pos)
	return now.ID == c.ID && now.State == report.Queued
}

// isOwed says what a copy still lacks, once all is calm.
func (p *purge) isOwed(c *purgedCopy) string {
	now, _ := c.from.Endpoint.Outgoing(c.Pos)
	to := p.Bearers[c.To]
	switch {
	case now.ID == c.ID && now.State < report.Delivered:
		return "is still on its way"
	case c.from.Restored || to.Restored:
	case c.gone && c.isOnDisk() && !slices.ContainsFunc(c.copies, func(c *purgedCopy) bool { return !c.deleted }):
		return "is deleted, and still on its sender's disk"
	case slices.ContainsFunc(p.inboxes[to], func(in report.Incoming) bool { return in.ID == c.ID }):
	case c.isAcked() && now.State != report.Abandoned && (p.replaced(to) || c.life > 0): // a former phone had it, or it expired unseen
	case now.State != report.Abandoned && !c.deleted:
		return "has not come, and is not shown as given up"
	case !slices.ContainsFunc(p.Devices, func(d *Device) bool { return d.Identity.Name == c.To && (d.Restored || p.hasGapFor(d, c)) }):
		return "has not come, and its recipient has no gap in its place"
	}
	return ""
}

func (p *purge) hasGapFor(d *Device, missing *purgedCopy) bool {
	next := uint64(math.MaxUint64)
	for _, in := range p.inboxes[d] {
		if c := p.copyWith(in.ID); c.from == missing.from && c.Pos > missing.Pos {
			next = min(next, in.Pos)
		}
	}
	return slices.ContainsFunc(d.Gaps(), func(g report.Gap) bool { return g.From == missing.from.Identity.Name && g.After < next })
}
