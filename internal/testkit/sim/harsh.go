package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// Harsh is [Random] with what that never does, or too seldom: large mail, backups of running
// devices, faults that last for minutes or for good, names without a device, and losses beyond the
// fault model, after which the senders' own copies must do (rule 14).
func Harsh(t *testing.T, config Config) *Network {
	s := newStorm(t, config)
	s.hot, s.sly = !s.OneIn(4), s.OneIn(3)
	rare := slices.Concat(rareFaults, slips, disasters)
	if s.Config.Limits == (relay.Limits{}) { // a tiny quota passes one letter in each round trip
		s.bulk = s.IntN(2) * s.IntN(6)
	}
	if s.OneIn(12) {
		s.stretch = 3
	}
	chosen := s.some(faults)
	if s.OneIn(2) {
		chosen = s.some(chosen)
	}
	for range 1 + s.IntN(3) {
		chosen = append(chosen, slices.Repeat([]func(*storm){pick(s, rare)}, 1+len(chosen)/4)...)
	}
	s.rage(chosen)
	for i := 0; i < len(s.mends); i++ { // one may add another
		s.mends[i]()
	}
	if s.storesLost || s.hadDisaster() || s.lastCopyRotted() {
		s.WriteOffLosses()
	}
	if s.cardsLost { // the enroller has them all
		s.Republish()
	}
	// After lost stores she does it once, and only if status says so and no other cell can know the records.
	if s.cardsLost || s.storesLost {
		republish := sync.OnceFunc(s.Republish)
		for _, wait := range []time.Duration{0, 10 * time.Second, 30 * time.Second} { // a loss may be found late
			s.After(wait, func() {
				undelivering := len(s.Survey().Undelivering())
				if undelivering == len(s.Bundle.Roster.Cells) || (undelivering > 0 && s.everyCellHasTwoFaults()) {
					republish()
				}
			})
		}
	}
	if s.OneIn(4) {
		s.exile()
	}
	s.calm()
	s.Run(max(s.copiesRunUntil-s.Elapsed(), 0)) // a copy is a fault that has not healed, and its end moves its mail
	s.AwaitRest()
	return s.Network
}

// twists are how a harsh storm differs. They are zero in a random one.
type twists struct {
	bulk       int  // large mail is 2^bulk times as likely
	stretch    int  // the storm is 2^stretch times as long
	sly        bool // liars are sly ones
	hot        bool // devices are backed up while they run
	disowned   int  // enrollers
	cardsLost  bool
	storesLost bool // by two relays of a cell at once, which only the operator can get past
	mends      []func()
}

var rareFaults = []func(*storm){
	(*storm).restorePair, (*storm).restoreOften, (*storm).restartOften, (*storm).slowWork,
	(*storm).revoke, (*storm).replaceOften, (*storm).replaceDuringMove, (*storm).enrolLate, (*storm).disownEnroller,
	(*storm).die, (*storm).notice, (*storm).replaceTwo, (*storm).failFiles, (*storm).failFiles, (*storm).rotFiles,
	(*storm).stealPhone, (*storm).stealPhone, (*storm).splitMail, (*storm).splitMail,
}

// disasters lose saved mail.
var disasters = []func(*storm){(*storm).loseCell, (*storm).stealRoot}

func (s *storm) backUp(d *Device) Backup {
	if s.hot {
		return d.Snapshot()
	}
	return d.Backup()
}

// mend is for what must be put right, if only when the storm is over.
func (s *storm) mend(f func()) {
	done := false
	once := func() {
		if !done {
			done = true
			f()
		}
	}
	s.mends = append(s.mends, once)
	s.later(once)
}

// often repeats a step, at a pace at which one round's mail may or may not be through.
func (s *storm) often(step func()) {
	at, gap := time.Duration(0), s.Between(20*time.Millisecond, 3*time.Second)
	for range 3 + s.IntN(16) {
		at += s.Between(0, gap)
		s.after(at, step)
	}
}

func (s *storm) restartOften() {
	from, to, r := s.anyDevice(), s.anyDevice(), s.busyRelay()
	if s.OneIn(2) {
		s.spoilDisk(pick(s, []*world.Node{from.Node, to.Node, r.Node}))
	}
	s.often(func() {
		s.burst(from, to)
		switch s.IntN(4) {
		case 0:
			s.crash(to.Node)
			to.Start()
		case 1:
			s.crash(r.Node)
			r.Start()
		default:
			s.after(s.Between(0, 200*time.Millisecond), func() { s.crash(from.Node); from.Start() })
		}
	})
}

// restoreOften takes both ends back to any of their backups, newer ones too, with any clock.
func (s *storm) restoreOften() {
	ends := []*Device{s.anyDevice(), s.anyDevice()}
	backups := make(map[*Device][]Backup)
	s.often(func() {
		switch d := pick(s, ends); {
		case d.Destroyed:
		case len(backups[d]) > 0 && s.OneIn(2):
			d.Restore(pick(s, backups[d]))
		case len(d.pending) == 0 && s.OneIn(2):
			backups[d] = append(backups[d], s.backUp(d))
		case s.OneIn(4):
			s.skew(d.Node)
		}
		s.burst(ends[0], ends[1])
	})
}

// splitMail leaves a lost store's mail on two owners, and its successor's on the third too. The recipient comes back
// before the third has caught up, and may hear from it first.
func (s *storm) splitMail() {
	from, to := s.anyDevice(), s.anyDevice()
	if from == to || len(from.pending) > 0 {
		return
	}
	backup, third := s.backUp(from), pick(s, to.Home())
	away, apart, hidden := s.Confine(to), s.Sever(third, Parties(to.Home())...), s.Confine(third)
	s.burst(from, to)
	s.after(s.Between(time.Second, 4*time.Second), func() {
		hidden.Heal()
		if !from.Destroyed {
			from.Restore(backup)
		}
		s.after(s.Between(0, 2*time.Second), func() { s.burst(from, to) })
		s.after(s.Between(2*time.Second, 5*time.Second), func() {
			away.Heal()
			to.NetworkChanged()
			s.later(apart.Heal)
		})
	})
}

// slowWork leaves room for much to happen while a job is off the loop, or a write off the disk.
func (s *storm) slowWork() {
	node := s.anyNode()
	s.Logf("%s is busy", node)
	quick := node.Work
	node.Work, node.Disk.Latency = s.Between(50*time.Millisecond, time.Second), s.Between(50*time.Millisecond, 2*time.Second)
	s.mend(func() { node.Work = min(node.Work, quick) })
}

// revoke ends a name's use with mail on its way there, and gives it to no other phone.
func (s *storm) revoke() {
	if d := s.anyDevice(); len(s.living()) > 2 {
		s.burst(s.anyDevice(), d)
		s.PublishCards(d.Revoke())
		s.often(func() { s.burst(s.anyDevice(), pick(s, s.Devices)) })
	}
}

func (s *storm) replaceOften() {
	from, name := s.anyDevice(), s.anyDevice().Identity.Name
	s.often(func() {
		if d := s.Bearers[name]; s.OneIn(4) && len(s.Devices) < 12 {
			s.lose(d)
		} else {
			s.burst(from, d)
		}
	})
}

func (s *storm) replaceDuringMove() {
	s.talk()
	s.after(s.Between(0, 300*time.Millisecond), s.loseDevice)
	s.after(s.Between(0, 300*time.Millisecond), pick(s, []func(){s.addCell, s.retireCell, s.replaceCell, s.burn}))
}

// enrolLate has mail wait, unsealed, for a name that has no card yet.
func (s *storm) enrolLate() {
	if len(s.Devices) >= 8 {
		return
	}
	from, d := s.anyDevice(), s.NewDevice(fmt.Sprint("d", len(s.Devices)), 1)
	s.often(func() { s.burst(from, d) })
	s.later(d.Start)
}

// notice writes to so many new names that their cards are checked off the loop.
func (s *storm) notice() {
	if len(s.Devices) >= 8 {
		return
	}
	from := s.anyDevice()
	from.Work = s.Between(time.Millisecond, 300*time.Millisecond)
	for range 18 {
		d := s.NewDevice(fmt.Sprint("d", len(s.Devices)), 1)
		s.PublishCards(d.Card)
		s.after(time.Second, func() { from.Send(d, 100) })
		s.later(d.Start)
	}
	s.after(time.Second+s.Between(0, time.Second), pick(s, []func(){s.loseDevice, s.renew, func() { s.crash(from.Node); from.Start() }}))
}

// disownEnroller voids every card for a while. The new enroller then adopts them all.
func (s *storm) disownEnroller() {
	s.disowned++
	if s.disowned > 3 {
		return
	}
	s.ChangeEnroller(false)
	s.publish()
	s.mend(func() {
		var adopted []*card.Card
		for _, d := range s.Devices {
			if s.Bearers[d.Identity.Name] == d && d.Revoked {
				adopted = append(adopted, d.Revoke())
			} else if !d.Revoked {
				adopted = append(adopted, d.Reissue())
			} else {
				adopted = append(adopted, card.Reissue(NetworkName, s.Enroller, d.Card, 0)) // for the mail that it saved
			}
		}
		s.PublishCards(adopted...)
	})
}

// replaceTwo keeps one relay of a cell, which may be its liar. The two that leave are waited for.
func (s *storm) replaceTwo() {
	if len(s.Relays) >= mostRelays {
		return
	}
	stays := s.busyRelay()
	cell, kept, _ := s.Bundle.Roster.Find(stays.Key)
	s.Logf("the cellmates of %s are replaced", stays)
	s.Sign(func(r *roster.Roster) {
		for _, seat := range []int{(kept + 1) % 3, (kept + 2) % 3} {
			rostertest.Burn(r, r.Version, cell, seat, s.NewRelay(stays.Cell).Entry)
			r.Removed[len(r.Removed)-1].Awaited = true
		}
	})
	s.publish()
}

// die spends a cell's one fault on a relay that never comes back, and that nobody need burn.
func (s *storm) die() {
	s.whenSafe(s.busyRelay(), func(r *Relay) {
		r.Modes = []string{}
		r.Destroy()
		s.mends = append(s.mends, func() {
			if !r.Seated() {
				s.WriteOff(r)
			}
		})
	})
}

func (s *storm) loseCell() {
	cell := s.Cell(s.busyRelay().Cell)
	s.excuseCell(cell[0].Cell)
	s.cardsLost = true
	if s.OneIn(2) && len(s.Relays) < mostRelays {
		for _, r := range cell {
			r.Destroy()
			s.WriteOff(r)
		}
		s.ReplaceCell(cell[0].Cell)
		s.publish()
		return
	}
	for _, r := range cell[s.IntN(2):] {
		r.LoseDisk()
		s.later(r.Start)
	}
}

// stealRoot lets a thief's roster take the mail away, until the successors act.
func (s *storm) stealRoot() {
	if len(s.Relays) >= mostRelays {
		return
	}
	s.cardsLost = true // under its roster, relays turn down a newer enroller's cards
	stolen, thieves := s.Steal()
	s.robbedTo = stolen.Roster.Version
	s.anyDevice().Import(stolen)
	s.mend(func() {
		s.Succeed()
		s.Publish()
		for _, r := range thieves {
			r.Destroy()
		}
	})
}

// exile leaves a device one honest relay, of any cell, when all else heals.
func (s *storm) exile() {
	d := s.anyDevice()
	d.Start()
	if d.Paused() {
		d.Resume()
	}
	gate := pick(s, slices.DeleteFunc(s.Seated(), func(r *Relay) bool {
		_, _, known := d.Endpoint.Bundle().Roster.Find(r.Key)
		return !known || !r.Honest()
	}))
	if gate == nil || s.deals[d.Identity.Name].Only { // such a device would have no way at all
		return
	}
	s.Logf("%s reaches only %s, for good", d, gate)
	d.allowDirect()
	// A thief's roster may still be on its way, and lists no honest relay. Only a recovery address helps while it is held.
	open := func(node *world.Node) bool { return node == gate.Node || node == s.Recovery && s.stolen[d.Version()] }
	s.Blocked = func(from, to *world.Node) bool {
		return from == d.Node && !open(to) || to == d.Node && !open(from)
	}
}

// everyCellHasTwoFaults reports whether each has two relays that lie or have lost the ends. That is beyond promise 2, and no
// operator could see it, since a liar may say that it knows them. The storm then gives her the answer, so as to go on checking all else.
func (s *storm) everyCellHasTwoFaults() bool {
	sound := make(map[string]int)
	return !slices.ContainsFunc(s.Seated(), func(r *Relay) bool {
		if status := r.Status(); r.Honest() && (!status.LacksRecords || !status.Ready) {
			sound[r.Cell]++
		}
		return sound[r.Cell] == 2
	})
}
