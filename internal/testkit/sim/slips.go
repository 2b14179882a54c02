package sim

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/relay/merge"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// An operator's slips lose no mail by themselves: every disk is intact. Mail is lost only if she then
// believes a false verdict, since she destroys whatever is called safe to destroy, volume and all.

// Unmount kills the relay, and leaves it an empty disk in the place of its volume. The volume keeps
// its letters, and nobody can reach them.
func (r *Relay) Unmount() {
	if r.volume != nil || r.Destroyed {
		return
	}
	n := r.Net
	n.Logf("the volume of %s is not mounted", r)
	r.Kill()
	r.volume = &Relay{Node: &world.Node{Name: r.Name + "-volume"}, Net: n, Machine: r.Machine, heldRows: newHeldRows(), putUnder: r.putUnder}
	r.volume.swapDisk(r.Disk.Clone())
	r.swapDisk(n.Pinned(n.Bundles[0]))
}

// Remount stops the relay and gives it its volume back, into which it merges its stand-in.
func (r *Relay) Remount() {
	if r.volume == nil {
		return
	}
	n, volume := r.Net, r.volume.Disk
	r.Kill()
	volume.Failing, volume.Capacity = false, world.NewDisk().Capacity // or the relay would wait for room
	for _, disk := range []*world.Disk{volume, r.Disk} {
		disk.FilesUnreadable, disk.FilesUnwritable = false, false
	}
	volume.Edit(func(into *world.Store) {
		r.Disk.Edit(func(from *world.Store) {
			job, err := merge.New(merge.Disk{Store: into, Files: volume.Files()}, merge.Disk{Store: from, Files: r.Disk.Files()}, r.Note)
			for done := false; !done && err == nil; {
				done = job.Step()
			}
			n.Must(err)
		})
	})
	newest, err := trust.Stored(r.Disk)
	n.Must(err)
	n.Must(trust.Pin(volume, newest, host.Reading{Wall: n.Time()}))
	r.SwapBack()
}

// SwapBack is Remount for a relay that was given a new volume, which goes with all that it stored meanwhile.
func (r *Relay) SwapBack() {
	if r.volume == nil {
		return
	}
	r.Net.Logf("the volume of %s is mounted again", r)
	if r.Up() {
		r.Note = r.Machine.LastNote()
	}
	r.Kill()
	r.swapDisk(r.volume.Disk)
	r.dropVolume()
}

func (r *Relay) dropVolume() {
	if r.volume != nil {
		r.volume.swapDisk(world.NewDisk())
		r.volume = nil
	}
}

// A Folder is a copy of all that a relay keeps, its note too.
type Folder struct {
	Disk *world.Disk
	note relay.Note
}

// Folder copies the relay's folder, as a snapshot of its machine's disk would.
func (r *Relay) Folder() Folder { return Folder{r.Disk.Clone(), r.Note} }

// PutBack is Restore for the whole folder, so that only other parties can tell.
func (r *Relay) PutBack(f Folder) {
	r.Restore(f.Disk)
	r.Note = f.note
}

// Copy starts a copy of the relay's folder on a machine that nobody dials.
func (r *Relay) Copy() *Relay {
	n := r.Net
	r.copies, r.meddledWith = r.copies+1, true
	twin := &Relay{Node: n.Add(fmt.Sprint(r.Name, "-copy", r.copies), r.Key), Cell: r.Cell, Net: n, key: r.key, Note: r.Note}
	twin.Role, twin.Disk, twin.Delay = twin, r.Disk.Clone(), r.Delay
	// The ledger knows what the copy has had, and counts on none of it.
	twin.Stored = func(key string, value []byte) {
		if l := n.letterInRow(key, value); l != nil {
			l.ever, l.synced = append(l.ever, twin), append(l.synced, twin)
		}
	}
	for key, value := range twin.Disk.Table() {
		twin.Stored(key, value)
	}
	n.Logf("%s is copied", r)
	twin.Start()
	return twin
}

// SignStale signs the next version from an older roster, as a restored signer does. It publishes the
// result unless the desk's review refuses it.
func (n *Network) SignStale(old *roster.Bundle) (published bool) {
	stale := rostertest.Next(old, n.Time().Truncate(time.Second))
	if undone := stale.Undoes(n.Bundle.Roster); len(undone) > 0 {
		n.Logf("a roster that follows version %d is refused: %v", old.Roster.Version, undone)
		return false
	}
	n.Sign(func(r *roster.Roster) {
		stale.Version = r.Version
		*r = stale
	})
	n.Publish()
	return true
}

// checkSeats is run on each of the operator's rosters.
func (n *Network) checkSeats(last, next *roster.Roster) {
	for _, r := range n.Relays {
		_, _, was := last.Find(r.Key)
		_, _, is := next.Find(r.Key)
		switch {
		case is && !was && r.born:
			n.Failf("roster %d gives %s a seat back", next.Version, r)
		case was && !is && !next.Unseated(r.Key):
			n.Failf("roster %d forgets %s", next.Version, r)
		}
	}
}

// checkDestroyable holds "safe to destroy" to its word at once, whether or not the operator acts on it.
func (n *Network) checkDestroyable(l *Letter, safe []*Relay) {
	stays := func(holder *Relay) bool {
		return !slices.ContainsFunc(safe, func(r *Relay) bool { return r == holder || r.volume == holder })
	}
	if !slices.ContainsFunc(l.On, stays) {
		n.Failf("%s is only on %v, and %v are called safe to destroy\n%s", l, l.On, safe, n.describe())
	}
}

var slips = []func(*storm){(*storm).burnInHaste, (*storm).signStale, (*storm).unmount, (*storm).copyRelay}

// burnInHaste switches off two or three relays of a cell, and burns them with a roster each.
func (s *storm) burnInHaste() {
	s.whenSafe(s.busyRelay(), func(first *Relay) {
		if !first.Honest() || len(s.Relays) >= mostRelays {
			return
		}
		at := time.Duration(0)
		for _, r := range s.Cell(first.Cell)[s.IntN(2):] {
			r.Kill()
			at += s.Between(0, 3*time.Second)
			s.after(at, func() {
				if r.Seated() {
					s.Burn(r)
					s.Publish()
				}
			})
			s.after(at+s.Between(0, s.span), r.Start)
		}
	})
}

func (s *storm) signStale() {
	own := slices.DeleteFunc(slices.Clone(s.Bundles), func(b *roster.Bundle) bool { return s.stolen[b.Roster.Version] })
	s.SignStale(pick(s, own))
}

// unmount boots some of a cell's relays without their volumes. One alone may stay without.
//
// In two seeds of three they run on new volumes, which are taken away again. What was saved on two or three
// such volumes goes too, as the relays then say. So in one of those seeds senders are kept from them, and nothing is excused.
func (s *storm) unmount() {
	s.whenSafe(s.busyRelay(), func(first *Relay) {
		cell := s.Cell(first.Cell)[s.IntN(3):]
		if !first.Honest() {
			return
		}
		giveBack, heal, excuse := (*Relay).Remount, func() {}, func([]*Relay) {}
		if s.Config.Seed%3 == 0 && len(cell) > 1 && len(s.Bundle.Roster.Cells) > 1 {
			apart := s.Block(func(from, _ *world.Node) bool { _, isDevice := from.Role.(*Device); return isDevice })
			giveBack, heal = (*Relay).SwapBack, apart.Heal
		} else if s.Config.Seed%3 == 1 && len(cell) > 1 {
			giveBack, excuse = (*Relay).SwapBack, s.excuseSwap
		}
		for _, r := range cell {
			r.Unmount()
			s.later(r.Start)
		}
		if s.OneIn(2) && len(s.Relays) < mostRelays {
			s.later(func() {
				if first.Seated() {
					s.ReplaceCell(first.Cell)
					s.Publish()
				}
			})
		}
		s.storesLost = s.storesLost || len(cell) > 1
		s.mend(func() {
			excuse(cell)
			for _, r := range cell {
				if len(cell) > 1 || s.OneIn(2) {
					giveBack(r)
				}
				r.Start()
			}
			heal()
		})
	})
}

// copyRelay runs a relay twice, until the operator stops the copy and restarts the relay.
func (s *storm) copyRelay() {
	r := s.busyRelay()
	if !r.Honest() {
		return
	}
	twin := r.Copy()
	s.storesLost = true // two relays of a cell that were copied together can't vouch for each other
	s.mend(func() {
		twin.Kill()
		s.mends = append(s.mends, func() { r.Kill(); r.Start() })
	})
}
