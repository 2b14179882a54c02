package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Random runs the scenario that config's seed draws, and returns the network once it has
// settled. Only the Seed, Trace and Frames of config are used.
//
// Faults that destroy nothing may come at any time. Those that can lose mail (a liar, a burn, a
// lost disk) come to a cell one at a time, the next only when the system calls that safe.
func Random(t *testing.T, config Config) *Network {
	s := newStorm(t, config)
	s.rage(s.some(faults))
	s.calm()
	return s.Network
}

func newStorm(t *testing.T, config Config) *storm {
	dice := world.New(^config.Seed)
	config.Cells, config.Devices = []int{1, 2, 2, 3, 3, 3, 4}[dice.IntN(7)], 2+dice.IntN(4)
	if dice.OneIn(6) {
		config.Life = dice.Between(40*time.Second, 90*time.Second).Truncate(time.Second)
	}
	if dice.OneIn(4) {
		config.Limits = relay.Limits{SenderBytes: 200 << dice.IntN(8), MailboxBytes: 200 << dice.IntN(8)}
	}
	if config.Seed%7 < 3 {
		config.LeastCrowd = 2
	}
	s := &storm{Network: New(t, config), backups: make(map[*Device]Backup), disks: make(map[*Relay]*world.Disk)}
	s.Life = everyThirdIsTimed
	s.Spares, s.ByCommand = s.OneIn(2), config.Seed%2 == 0
	if config.Life == 0 && config.Seed%3 != 0 { // a storm is too short for most pairs to get a grant
		s.Acquaint(s.Devices, s.Devices)
	}
	return s
}

// some leaves most kinds of fault out, so that the rest meet each other more often.
func (s *storm) some(kinds []func(*storm)) (chosen []func(*storm)) {
	for _, f := range kinds {
		if s.OneIn(3) {
			chosen = append(chosen, f)
		}
	}
	return chosen
}

func (s *storm) rage(chosen []func(*storm)) {
	if s.Config.Seed%5 == 4 {
		chosen = append(chosen, s.blockade()...)
	}
	if s.Config.Seed%3 == 0 {
		s.pitchCamp()
		chosen = append(chosen, campFaults...)
	}
	length := s.Between(5*time.Second, 80*time.Second) << s.stretch
	s.span = length / time.Duration(1+s.IntN(4))
	if s.OneIn(3) || s.sly {
		for _, cell := range s.Bundle.Roster.Cells {
			// Setting up can take long enough for a move to cost a cell a disk or a relay, which is its one fault.
			hadAFault := slices.ContainsFunc(s.Relays, func(r *Relay) bool { return r.Cell == cell.Name && (r.meddledWith || !r.Seated()) })
			if r := pick(s, s.Cell(cell.Name)); !hadAFault || s.mayLose(r) {
				s.turn(r)
			}
		}
	}
	if s.OneIn(2) { // mail that waits is the mail that can be lost
		s.Confine(s.anyDevice())
	}
	for range 4 + s.IntN(16) {
		s.after(s.Between(0, length), s.talk)
	}
	for range min(len(chosen), 1) * (2 + s.IntN(20)) {
		fault, at := pick(s, chosen), s.Between(0, length)
		if s.OneIn(2) { // with mail in flight
			s.after(at, s.talk)
			at += s.Between(0, 150*time.Millisecond)
		}
		s.after(at, func() { fault(s) })
	}
	s.tidy()
	s.Run(length + s.Between(0, 2*time.Second))
	s.over = true
}

func (s *storm) calm() {
	s.easeBlockade()
	s.Settle()
	if !slices.ContainsFunc(s.Relays, func(r *Relay) bool { return !r.Honest() && (r.Seated() || !r.Destroyed) }) && !s.crammed() {
		s.Operator.givesUpRemoved = true // every disk that will come back has, and nobody refills a removed relay
		s.Await("every cell to be safe to burn", settleBound, s.Settled)
	}
}

type storm struct {
	*Network
	span    time.Duration // the longest that a fault lasts
	over    bool
	mute    bool // its faults write no mail, since a test writes its own
	backups map[*Device]Backup
	disks   map[*Relay]*world.Disk
	retired []string

	copiesRunUntil time.Duration // of devices
	twists
}

var faults = []func(*storm){
	(*storm).crashRelay, (*storm).cutCellPower, (*storm).pause, (*storm).partition, (*storm).thinLink, (*storm).badDisk,
	(*storm).crashDevice, (*storm).goOffline, (*storm).goOffline, (*storm).confine, (*storm).skewClock, (*storm).changeAddress, (*storm).meet,
	(*storm).restoreDevice, (*storm).restorePair, (*storm).destroySender, (*storm).loseDevice, (*storm).retireEnroller,
	(*storm).turnOne, (*storm).loseDisk, (*storm).loseDisk, (*storm).burn, (*storm).burn,
	(*storm).replaceCell, (*storm).addCell, (*storm).retireCell, (*storm).renew, (*storm).hold,
	(*storm).emptyDevice, (*storm).copyDevice, (*storm).changePhone, (*storm).recoverMail, (*storm).moveAcrossBreak,
}

func pick[T any](s *storm, some []T) (one T) {
	if len(some) > 0 {
		one = some[s.IntN(len(some))]
	}
	return one
}

func (s *storm) after(d time.Duration, f func()) {
	s.After(d, func() {
		if !s.over {
			f()
		}
	})
}

// later ends a fault, as often within moments as after a good while.
func (s *storm) later(f func()) {
	s.after(s.Between(0, s.span>>(s.IntN(2)*s.IntN(8))), f)
}

// tidy destroys removed relays, at times the moment that the system calls it safe.
func (s *storm) tidy() {
	s.After(s.Between(0, 2*time.Second), s.tidy)
	s.destroyWhatIsSafe()
}

func (s *storm) destroyWhatIsSafe() {
	if len(s.Bundle.Roster.Removed) == 0 {
		return
	}
	for _, state := range s.Survey().RemovedRelays() {
		r := s.Relays[slices.IndexFunc(s.Relays, func(r *Relay) bool { return r.Name == state.Name })]
		if state.SafeToDestroy && !r.Destroyed && r.Honest() {
			r.Destroy()
			s.WriteOff(r)
		}
	}
}

// crammed reports whether quotas may keep mail for a dead recipient from ever being handed on.
func (s *storm) crammed() bool {
	return s.Config.Limits != relay.Limits{} && len(s.living()) < len(s.Devices)
}

func (s *storm) anyRelay() *Relay {
	if s.OneIn(2) {
		return s.busyRelay()
	}
	return pick(s, slices.DeleteFunc(slices.Clone(s.Relays), func(r *Relay) bool { return r.Destroyed }))
}

// busyRelay favours the cells that have mail.
func (s *storm) busyRelay() *Relay { return pick(s, pick(s, s.Devices).Home()) }

func (s *storm) anyDevice() *Device { return pick(s, s.living()) }

func (s *storm) anyNode() *world.Node {
	if s.OneIn(3) {
		return s.anyDevice().Node
	}
	return s.anyRelay().Node
}

func (s *storm) talk() { s.burst(pick(s, s.Devices), s.anyDevice()) }

func (s *storm) burst(from, to *Device) {
	if s.Config.LeastCrowd > 0 && s.OneIn(2) {
		s.alert(from)
	}
	if s.mute || from.Destroyed || s.attach(from, to) {
		return
	}
	size, count := 16+s.IntN(300), 1+s.IntN(3)
	switch s.IntN(100) >> s.bulk {
	case 0: // past the end of a box
		count = letter.LettersInABox + s.IntN(8)
	case 1:
		size, count = 64*wire.MaxPart+s.IntN(20000), 1
	case 2, 3, 4, 5, 6, 7:
		size = wire.MaxPart - 100 + s.IntN(3*wire.MaxPart)
	}
	for range count {
		from.Send(to, size)
	}
}

func (s *storm) crash(node *world.Node) {
	if s.OneIn(2) {
		node.Kill()
	} else {
		node.CutPower()
	}
}

func (s *storm) crashRelay() {
	r := s.anyRelay()
	s.crash(r.Node)
	s.later(r.Start)
}

func (s *storm) cutCellPower() {
	for _, r := range s.Cell(s.busyRelay().Cell) {
		r.CutPower()
		s.later(r.Start)
	}
}

func (s *storm) crashDevice() {
	d := s.anyDevice()
	s.crash(d.Node)
	s.later(d.Start)
}

func (s *storm) pause() {
	node := s.anyNode()
	node.Pause()
	s.later(node.Resume)
}

func (s *storm) partition() {
	switch r := s.busyRelay(); s.IntN(5) {
	case 0:
		s.later(s.Confine(r).Heal)
	case 1:
		s.later(s.Sever(r, Parties(s.Relays)...).Heal)
	case 2:
		s.later(s.Sever(r, Parties(s.Devices)...).Heal)
	case 3:
		s.later(s.Sever(r, pick(s, s.Cell(r.Cell)), s.anyRelay()).Heal)
	default:
		s.Logf("nothing that %s sends gets through", r)
		s.later(s.Block(func(from, _ *world.Node) bool { return from == r.Node }).Heal)
	}
}

func (s *storm) goOffline() { s.after(s.Between(s.span/2, 2*s.span), s.Confine(s.anyDevice()).Heal) }

func (s *storm) confine() { s.later(s.Confine(s.anyDevice(), s.anyRelay()).Heal) }

func (s *storm) changeAddress() {
	d := s.anyDevice()
	d.ForgetFlows()
	if s.OneIn(2) {
		d.NetworkChanged()
	}
}

func (s *storm) meet() { s.anyDevice().Meet(s.anyDevice(), s.anyDevice()) }

func (s *storm) thinLink() {
	d := s.anyDevice()
	d.Delay, d.Rate = s.Between(50*time.Millisecond, 600*time.Millisecond), 3000<<s.IntN(6)
	s.Logf("%s has a delay of %v and %d bytes a second", d, d.Delay, d.Rate)
}

func (s *storm) badDisk() { s.spoilDisk(s.anyNode()) }

func (s *storm) spoilDisk(node *world.Node) {
	switch disk, sound := node.Disk, world.NewDisk(); s.IntN(3) {
	case 0:
		s.Logf("the disk of %s fails", node)
		disk.Failing = true
		s.later(func() { s.Logf("the disk of %s works", node); disk.Failing = false })
	case 1:
		s.Logf("the disk of %s is full", node)
		disk.Capacity = disk.Used() + int64(s.IntN(2))*int64(s.IntN(64<<20))
		s.later(func() { s.Logf("the disk of %s has room", node); disk.Capacity = sound.Capacity })
	default:
		s.Logf("the disk of %s is slow", node)
		disk.Latency = s.Between(50*time.Millisecond, time.Second)
	}
}

func (s *storm) skewClock() { s.skew(s.anyNode()) }

func (s *storm) skew(node *world.Node) {
	node.Skew = pick(s, []time.Duration{time.Minute, time.Hour, 60 * 24 * time.Hour, 50 * 365 * 24 * time.Hour}) * time.Duration(1-2*s.IntN(2))
	if d, isDevice := node.Role.(*Device); isDevice {
		d.lives.everSkewed = true
	}
	s.Logf("the clock of %s is off by %v", node, node.Skew)
	s.later(func() { s.Logf("the clock of %s is right", node); node.Skew = 0 })
}

func (s *storm) restoreDevice() {
	d := s.anyDevice()
	if _, has := s.backups[d]; !has && len(d.pending) == 0 {
		s.backups[d] = s.backUp(d)
	}
	s.later(func() {
		if backup, has := s.backups[d]; has && !d.Destroyed {
			d.Restore(backup)
		}
	})
}

// restorePair takes both ends back past mail that was delivered from several runs of its sender.
func (s *storm) restorePair() {
	from, to := s.anyDevice(), s.anyDevice()
	at, gap := time.Duration(0), s.Between(50*time.Millisecond, 2*time.Second)
	then := func(d *Device, step func()) {
		at += s.Between(0, gap)
		s.after(at, func() {
			if !d.Destroyed {
				step()
			}
		})
	}
	ends := []*Device{from, to}
	send := func() { s.burst(from, to) }
	eachEnd := func(step func(*Device)) {
		first := s.IntN(2)
		for _, d := range []*Device{ends[first], ends[1-first]} {
			then(from, send)
			then(d, func() { step(d) })
		}
	}
	eachEnd(func(d *Device) {
		if len(d.pending) == 0 {
			s.backups[d] = s.backUp(d)
		}
	})
	for range s.IntN(4) {
		then(from, func() { s.crash(from.Node); from.Start(); send() })
	}
	eachEnd(func(d *Device) {
		if backup, has := s.backups[d]; has {
			d.Restore(backup)
		}
	})
	then(from, func() {
		send()
		if s.OneIn(3) && !slices.ContainsFunc(s.Devices, func(d *Device) bool { return d.doomed }) && len(s.living()) > 1 {
			from.DestroyWhenSaved()
		}
	})
}

func (s *storm) destroySender() {
	living := slices.DeleteFunc(s.living(), func(d *Device) bool { return d.doomed })
	if len(living) < 2 {
		return
	}
	from, to := living[0], living[1+s.IntN(len(living)-1)]
	if s.OneIn(2) {
		s.after(2*s.span, s.Confine(to).Heal)
	}
	s.burst(from, to)
	if s.OneIn(4) {
		s.after(s.Between(0, 200*time.Millisecond), from.Destroy)
		from.doomed = true
	} else {
		from.DestroyWhenSaved()
	}
}

func (s *storm) loseDevice() { s.lose(s.anyDevice()) }

// lose revokes a phone, which may keep running, and enrols another under its name.
func (s *storm) lose(d *Device) {
	if s.OneIn(2) {
		s.PublishCards(d.Revoke())
	}
	if next := d.Replace(); s.OneIn(2) {
		s.PublishCards(next.Card)
	}
	if s.OneIn(2) {
		d.Destroy()
	}
}

// retireEnroller has a new enroller sign every living device's keys again, a while later.
func (s *storm) retireEnroller() {
	if len(s.Bundle.Roster.RetiredEnrollers) > 0 {
		return
	}
	s.ChangeEnroller(true)
	s.Publish()
	reissue := sync.OnceFunc(func() {
		for _, d := range s.living() {
			s.PublishCards(d.Reissue())
		}
	})
	s.After(s.Between(0, s.span/4), reissue)
	// Mail waits for the cards, so a long storm may not hold them back for longer after its end than a short one.
	s.mends = append(s.mends, func() { s.After(s.span>>s.stretch/4, reissue) })
}

// mayLose reports whether the fault model lets a seated relay lose or hide what it holds.
func (s *storm) mayLose(r *Relay) bool {
	seats := s.Cell(r.Cell)
	return !r.Honest() || !slices.ContainsFunc(seats, func(r *Relay) bool { return !r.Honest() }) && s.Survey().Cell(r.Cell).Safe
}

// whenSafe strikes a relay at the first moment when the fault model allows it.
func (s *storm) whenSafe(r *Relay, strike func(*Relay)) {
	switch {
	case !r.Seated():
	case s.mayLose(r):
		strike(r)
	default:
		s.after(s.Between(0, time.Second), func() { s.whenSafe(r, strike) })
	}
}

func (s *storm) turnOne() { s.whenSafe(s.busyRelay(), s.turn) }

func (s *storm) turn(r *Relay) {
	if s.sly {
		s.turnSly(r)
		return
	}
	modes := []string{pick(s, adversary.Modes)}
	for _, mode := range adversary.Modes {
		if mode != modes[0] && s.OneIn(6) {
			modes = append(modes, mode)
		}
	}
	if s.OneIn(12) {
		modes = adversary.Modes
	}
	r.Turn(modes...)
}

func (s *storm) loseDisk() {
	r := s.busyRelay()
	if s.disks[r] == nil {
		s.disks[r] = r.Disk.Clone()
	}
	s.later(func() {
		s.whenSafe(r, func(r *Relay) {
			if s.OneIn(2) {
				r.LoseDisk()
			} else {
				r.Restore(s.disks[r])
			}
			s.later(r.Start)
		})
	})
}

func (s *storm) burn() {
	r := s.busyRelay()
	for _, mate := range s.Cell(r.Cell) {
		if !mate.Honest() {
			r = mate
		}
	}
	s.whenSafe(r, func(r *Relay) {
		s.Burn(r)
		if s.OneIn(2) {
			r.Destroy()
		} else if r.Honest() && s.OneIn(2) {
			s.turn(r)
		}
		s.publish()
	})
}

func (s *storm) publish() {
	for s.OneIn(3) { // hand-offs are quick, so faults would seldom meet one by chance
		pick(s, []func(){s.partition, s.pause, s.crashRelay, s.badDisk})()
	}
	if s.OneIn(3) {
		s.hold()
	}
	switch s.IntN(6) {
	case 0:
		s.anyDevice().Import(s.Bundle)
	case 1, 2:
		s.Publish(s.anyRelay())
	default:
		s.Publish()
	}
}

// mostRelays keeps a seed cheap, since every relay has a link to every other.
const mostRelays = 21

func (s *storm) replaceCell() {
	if len(s.Relays) < mostRelays {
		s.ReplaceCell(s.busyRelay().Cell)
		s.publish()
	}
}

// addCell often brings back a retired cell's name, or soon retires the new one: either moves
// mailboxes away and back.
func (s *storm) addCell() {
	if len(s.Relays) >= mostRelays {
		return
	}
	name := ""
	if last := len(s.retired) - 1; last >= 0 {
		name, s.retired = s.retired[last], s.retired[:last]
	}
	if s.Cell(name) != nil { // another fault has added it again
		name = ""
	}
	name = s.AddCell(name)
	s.publish()
	if s.OneIn(2) {
		s.later(func() { s.retire(name) })
	}
}

func (s *storm) retireCell() { s.retire(s.busyRelay().Cell) }

func (s *storm) retire(name string) {
	if len(s.Bundle.Roster.Cells) > 1 && s.Cell(name) != nil {
		s.RetireCell(name)
		s.retired = append(s.retired, name)
		s.publish()
	}
}

func (s *storm) renew() {
	if s.OneIn(3) {
		s.Succeed()
	} else {
		s.Renew()
	}
	s.publish()
}

// hold opens a mixed-version window.
func (s *storm) hold() {
	hold := func(name string, h *adversary.Hold) {
		if s.OneIn(3) {
			s.Logf("no roster reaches %s", name)
			h.Set(true)
			s.later(func() { s.Logf("rosters reach %s again", name); h.Set(false) })
		}
	}
	for _, r := range s.Relays {
		hold(r.Name, &r.Hold)
	}
	for _, d := range s.Devices {
		hold(d.Name, &d.Hold)
	}
}
