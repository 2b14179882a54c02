package sim

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/recovery"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Recover has the device fetch a former phone's mail with that phone's backup, and waits for the outcome.
func (d *Device) Recover(former *Device, b Backup) (result report.Recovered, err error) {
	ended := false
	d.startRecovery(former, b, func(r report.Recovered, cause error) { result, err, ended = r, cause, true })
	d.Net.Await("the recovery to end", time.Hour, func() bool { return ended })
	return result, err
}

func (d *Device) startRecovery(former *Device, b Backup, done func(report.Recovered, error)) {
	d.Net.Logf("%s recovers the mail of %s", d, former)
	d.recoveredFrom = append(d.recoveredFrom, former)
	var keys *recovery.Backup
	b.Disk.Clone().Edit(func(store *world.Store) { keys = recovery.ReadBackup(store, former.Identity) })
	keys.Took = func(id wire.ID) {
		if letters := d.Net.byID[id]; len(letters) > 0 {
			d.justRecovered = append(d.justRecovered, letters[0].Message)
		}
	}
	d.Do(func() { d.Endpoint.Recover(keys, done) })
}

// recoveredWithout reports whether the device has recovered the mail of a phone that had answered for one of a message's files.
func (d *Device) recoveredWithout(m *Message, file int) bool {
	return slices.ContainsFunc(d.Net.claimsOf(m), func(c *claim) bool {
		return c.file == file && c.acked() && slices.Contains(d.recoveredFrom, c.letter.To)
	})
}

// recoverMail has a phone lost under mail that only relays have. Its replacement is given the backup.
func (s *storm) recoverMail() {
	from, to := s.anyDevice(), s.anyDevice()
	if from == to || len(from.pending)+len(to.pending) > 0 || len(s.Devices) >= 12 {
		return
	}
	backup, forgetful := s.backUp(to), s.backUp(from)
	s.Confine(to)
	s.burst(from, to)
	s.after(s.Between(0, 5*time.Second), func() {
		if from.Destroyed || to.Destroyed || to.Revoked {
			return
		}
		from.Restore(forgetful)
		s.lose(to)
		s.later(func() { s.Bearers[to.Identity.Name].startRecovery(to, backup, func(report.Recovered, error) {}) })
	})
}
