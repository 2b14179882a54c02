package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
)

// A device's folder can go back (Restore), be emptied, or run twice.

// Empty starts the device again without its store. The folder has a second copy of the keys for protected mail.
func (d *Device) Empty() {
	d.Net.Logf("the store of %s is emptied", d)
	if d.emptiedOf == nil {
		d.emptiedOf = make(map[*Message]bool)
	}
	for _, m := range d.Inbox {
		d.emptiedOf[m] = true
	}
	for key, value := range d.Disk.Table() { // its user is told of a message only after that is on disk
		var row rows.Message
		if key[0] == rows.InboxTable && record.Number([]byte(key)) > d.Endpoint.Status().InboxPos {
			record.Read(value, &row)
			d.emptiedOf[d.Net.Marked(row.Body).forName(d.Identity.Name)] = true
		}
	}
	d.restartWith(func(table byte) bool { return table >= rows.SeedTable && table <= rows.SecretsMarkTable })
}

// LoseKeys is Empty for a folder that has lost that copy too. Only its identity and its roster are left.
func (d *Device) LoseKeys() {
	d.Net.Logf("%s loses its store, and both copies of its keys", d)
	d.restartWith(func(byte) bool { return false })
}

func (d *Device) restartWith(keeps func(table byte) bool) {
	disk := d.Net.Pinned(d.Endpoint.Bundle())
	for key, value := range d.Disk.Table() {
		if keeps(key[0]) {
			disk.Fill([]byte(key), value)
		}
	}
	d.Restore(Backup{disk, memory{lastTo: make(map[string]*Message)}})
}

// Copy starts the backup on another machine. The copy is a thief's as far as the checks go: nothing is
// owed to it, and what it acknowledges is lost to the device.
func (d *Device) Copy(b Backup) *Device {
	n := d.Net
	d.copies++
	twin := &Device{Node: n.Add(fmt.Sprint(d.Name, "-copy", d.copies), d.Key), Identity: d.Identity, Card: d.Card, Unwatched: true, Net: n}
	twin.Role, twin.Disk, twin.Delay = twin, b.Disk.Clone(), n.Between(time.Millisecond, 40*time.Millisecond)
	twin.gotGarbled, twin.emptiedOf = make(map[string]bool), maps.Clone(d.emptiedOf) // the copy lacks those keys too
	twin.lagging = true                                                              // its user is not watched, so neither is its clock
	d.Restored = true
	n.Logf("%s is copied", d)
	twin.Start()
	return twin
}

// emptyDevice has a phone lose its store or its keys too, at times under mail that only relays have. Its owner may then find a backup.
func (s *storm) emptyDevice() {
	d, from := s.anyDevice(), s.anyDevice()
	d.Start()
	empty := d.Empty
	if s.OneIn(2) {
		empty = d.LoseKeys
	}
	if from == d || len(d.pending)+len(from.pending) > 0 || s.OneIn(2) {
		empty()
		s.burst(from, d)
		return
	}
	backup, forgetful, away := s.backUp(d), s.backUp(from), s.Confine(d)
	s.burst(from, d)
	s.after(s.Between(0, 5*time.Second), func() {
		away.Heal()
		if d.Destroyed || from.Destroyed {
			return
		}
		from.Restore(forgetful)
		empty()
		s.later(func() {
			if !d.Destroyed {
				d.Restore(backup)
			}
		})
	})
}

func (s *storm) copyDevice() {
	d := s.anyDevice()
	if len(d.pending) > 0 {
		return
	}
	twin := d.Copy(s.backUp(d))
	s.burst(s.anyDevice(), d)
	life := s.Between(0, s.span)
	s.copiesRunUntil = max(s.copiesRunUntil, s.Elapsed()+life)
	s.After(life, func() { // perhaps after all else has healed
		twin.Destroy()
		d.copyDiedAt = s.Elapsed()
		d.addFilesLeft()
	})
}

// addFilesLeft follows the end of a copy, which is then a lost store like any other.
func (d *Device) addFilesLeft() {
	before := d.filesLeft
	d.noteFilesLeft()
	for m, left := range before {
		d.filesLeft[m] = d.filesLeft[m] || left
	}
}

// changePhone has a name write to someone who is away, from a folder that is then lost, and again
// from the next.
func (s *storm) changePhone() {
	from, to := s.anyDevice(), s.anyDevice()
	if from == to || len(from.pending) > 0 || len(s.Devices) >= 12 {
		return
	}
	backup, away := s.backUp(from), s.Confine(to)
	s.burst(from, to)
	s.after(s.Between(0, 3*time.Second), func() {
		switch {
		case !slices.Contains(s.living(), from):
		case s.OneIn(2):
			s.lose(from)
		default:
			from.Restore(backup)
		}
		s.after(s.Between(0, 3*time.Second), func() {
			s.burst(s.Bearers[from.Identity.Name], to)
			s.later(away.Heal)
		})
	})
}
