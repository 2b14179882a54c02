package sim

import "time"

// moveAcrossBreak has mail saved for a phone that is away, and its sender restored or replaced. The mailbox then moves while
// its old cell is silent, the sender writes again, and the phone returns.
func (s *storm) moveAcrossBreak() {
	from, to := s.anyDevice(), s.anyDevice()
	if from == to || len(from.pending) > 0 {
		return
	}
	backup, away := s.backUp(from), s.Confine(to)
	s.burst(from, to)
	s.after(s.Between(time.Second, 4*time.Second), func() {
		defer away.Heal()
		switch {
		case from.Destroyed || from.Revoked || len(s.Relays) >= mostRelays:
			return
		case s.OneIn(2):
			from.Restore(backup)
		default:
			s.lose(from)
		}
		silence := s.Between(0, 40*time.Second)
		for _, r := range to.Home() {
			r.Pause()
			s.after(silence, r.Resume)
		}
		if s.OneIn(2) {
			s.ReplaceCell(to.Home()[0].Cell)
		} else {
			AddHomeFor(s.Network, to)
		}
		s.Publish()
		s.after(s.Between(0, 3*time.Second), func() { s.burst(s.Bearers[from.Identity.Name], s.Bearers[to.Identity.Name]) })
	})
}
