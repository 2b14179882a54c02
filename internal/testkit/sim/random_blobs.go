package sim

import (
	"time"

	"tideline.example/driftwood/internal/protocol/blob"
)

// attach sends files in place of a burst's texts, at times to several names, and reports whether it did.
func (s *storm) attach(from, to *Device) bool {
	if !s.OneIn(5) {
		return false
	}
	sizes := make([]int, 1+s.IntN(2)*s.IntN(3))
	for i := range sizes {
		sizes[i] = pick(s, []int{0, 1 + s.IntN(3000), s.IntN(40_000), s.IntN(40_000), s.IntN(40_000), s.IntN(blob.PageSize * 3 / 2)})
	}
	recipients := []*Device{to}
	for s.OneIn(3) {
		recipients = append(recipients, s.anyDevice())
	}
	messages := from.SendFiles(sizes, recipients...)
	if s.OneIn(6) {
		s.later(func() { to.Decline(messages[0], s.IntN(len(sizes))) })
	}
	if s.OneIn(8) {
		s.Logf("%s is on a metered link", to)
		to.SetFetchLimit(2000)
		s.later(func() { to.SetFetchLimit(0) })
	}
	return true
}

// saveFiles leaves attachments at a device's owners, for a while.
func (s *storm) saveFiles() (owners []*Relay) {
	to := s.anyDevice()
	s.later(s.Confine(to).Heal)
	s.anyDevice().SendFiles([]int{1 + s.IntN(3000), 1 + s.IntN(40_000)}, to)
	return to.Home()
}

// failFiles has a cell's folders of blobs fail together, as on shared storage. No byte of them changes.
func (s *storm) failFiles() {
	owners := s.saveFiles()
	s.after(s.Between(0, time.Second), func() {
		for _, r := range owners[s.IntN(2)*s.IntN(3):] {
			disk, kind := r.Disk, s.IntN(4)
			s.Logf("the files of %s fail (%d)", r, kind)
			disk.FilesUnreadable, disk.FilesUnwritable, r.filesFailed = kind > 0, kind < 2, true
			s.mend(func() { s.Logf("the files of %s work", r); disk.FilesUnreadable, disk.FilesUnwritable = false, false })
		}
	})
}

// rotFiles spoils or removes the files of one relay, and only once, since that goes unnoticed for a time.
func (s *storm) rotFiles() {
	owner := pick(s, s.saveFiles())
	s.after(s.Between(0, 2*time.Second), func() {
		s.whenSafe(owner, func(r *Relay) {
			if s.rotten != nil {
				return
			}
			s.Logf("the files of %s rot", r)
			r.meddledWith = true
			s.rots = rots{rotten: r, rotted: make(map[string]*rot), rotAt: s.Time()}
			for _, name := range r.Disk.Files().Synced() {
				spoil := s.OneIn(2)
				if s.rotted[name] = (&rot{removed: !spoil}); spoil {
					r.Disk.Files().Spoil(name, s.IntN(32))
				} else {
					s.Must(r.Disk.Files().Remove(name))
				}
			}
		})
	})
}
