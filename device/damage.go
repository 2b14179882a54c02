package device

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/record"
)

// A device warns of damage for this long. Messages whose files are only away stay listed until they are deleted.
const damageNotice = 7 * 24 * time.Hour

// passOnDamage runs on the loop.
func (d *Device) passOnDamage() {
	if d.files == nil {
		return
	}
	if damage := d.files.Damage(); !damage.At.Equal(d.damagedAt) {
		d.damagedAt = damage.At
		d.core.Attachments().Shelf().NoteLost(damage.Lost)
		d.core.NoteLostGists(damage.Lost)
	}
}

func (d *Device) loss() index.Loss {
	found := d.files.Damage()
	return index.Loss{At: found.At, Keys: found.Lost, Unnamed: found.Unnamed, Full: len(found.Lost) == sqlitekv.MostReported}
}

// damage describes the store's report, and ends one that is old.
func (d *Device) damage() Damage {
	found := d.files.Damage()
	if found.At.IsZero() {
		return Damage{}
	}
	if d.host.Clock().Wall.Sub(found.At) <= damageNotice {
		other := slices.ContainsFunc(found.Lost, func(key []byte) bool { return !rows.Expendable(key) || key[0] == rows.PageTable })
		return Damage{At: found.At, Inbox: lostPositions(found), Other: other || found.Unnamed}
	}
	if d.sweepFiles(d.isGone) == nil {
		if d.loss().Full && slices.ContainsFunc(found.Lost, func(key []byte) bool { return !d.files.HasRow(key) }) {
			d.turn(func() { d.core.Index().ForgetGone(d.isGone) })
		}
		d.files.ForgetDamage()
	}
	if away := lostPositions(d.files.Damage()); len(away) > 0 {
		return Damage{At: found.At, Inbox: away}
	}
	return Damage{}
}

func lostPositions(found sqlitekv.Damage) (positions []uint64) {
	for _, key := range found.Lost {
		if key[0] == rows.InboxTable {
			positions = append(positions, record.Number(key))
		}
	}
	return positions
}

func (d *Device) isReportedLost(pos uint64) bool {
	return d.files != nil && slices.Contains(lostPositions(d.files.Damage()), pos)
}

func (d *Device) isGone(pos uint64) bool {
	return !d.files.HasRow(rows.PositionKey(rows.InboxTable, pos))
}

// sweepFiles erases the files of messages that damage has cost for good. A file that has yet to come is
// still fetched, unless its message is given up.
func (d *Device) sweepFiles(givenUp func(pos uint64) bool) error {
	if d.files == nil {
		return nil
	}
	d.sweeping.Lock()
	defer d.sweeping.Unlock()
	found := d.files.Damage()
	if !d.mayHaveLostHolders() {
		return nil
	}
	positions := slices.DeleteFunc(lostPositions(found), func(pos uint64) bool { return !givenUp(pos) })
	d.turn(func() { d.core.GiveUpLost(positions) })
	if d.mayHaveMailAway() {
		return nil
	}
	sweep, err := read(d, d.core.SweepFiles)
	for more := err == nil; more; {
		more, err = read(d, func() bool { return sweep.Step() && (d.files.Damage().At.Equal(found.At) || !d.mayHaveMailAway()) })
	}
	return err
}

func (d *Device) mayHaveLostHolders() bool {
	found := d.files.Damage()
	return found.Unnamed || slices.ContainsFunc(found.Lost, func(key []byte) bool { return key[0] != rows.PageTable && !d.files.HasRow(key) })
}

// mayHaveMailAway reports whether a message that cannot be read now may come back. A full report may not name it.
func (d *Device) mayHaveMailAway() bool {
	found := d.files.Damage()
	return len(found.Lost) == sqlitekv.MostReported || slices.ContainsFunc(lostPositions(found), func(pos uint64) bool { return !d.isGone(pos) })
}
