package cards

import (
	"cmp"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/roster"
)

// recordsAPage is half of what a frame may list, so that the largest records fit.
const recordsAPage = wire.MaxBatch / 2

// AnswerRequest answers a desk, after all that its link has brought before. Ready says whether the
// relay has caught up with a cellmate since it started.
func (d *Directory) AnswerRequest(from *mesh.Contact, f *wire.RecordsRequest, ready func() bool) {
	size := 64 * len(f.Names)
	for _, data := range f.Probe {
		size += len(data)
	}
	d.mesh.Enqueue(from, size, func(done func()) {
		answer := &wire.Records{Version: d.node.Version(), Complete: d.Complete() && ready(), LacksCards: !d.HasOwnNames()}
		finish := func() {
			d.mesh.AnswerOnDisk(from, answer)
			done()
		}
		switch {
		case len(f.Probe) > 0:
			answer.Cards = slices.DeleteFunc(f.Probe, func(data []byte) bool { return !d.table.has(data) || f.OnDuty && d.isOffDuty(data) })
		case from.Role() == mesh.Operator:
			d.answerDesk(f, answer)
		default:
			d.checkCarried(func(found leftOver) {
				answer.Uncarried, answer.Unadopted = found.uncarried, found.unadopted
				finish()
			})
			return
		}
		finish()
	})
}

// isOffDuty reports whether a record is a duty device's or the directory's, and that device has lost its name. Anyone may ask, so it tells nothing of other staff.
func (d *Directory) isOffDuty(data []byte) bool {
	c := d.table.known(data)
	return c != nil && (c.Terms().Role.Duty || d.View(holder.SettingsName).NamesAsDirectory(address.Of(c))) && !d.View(c.Name).Holds(c.KeyID())
}

func (d *Directory) answerDesk(f *wire.RecordsRequest, answer *wire.Records) {
	answer.PastRosters = len(d.past)
	if f.PastRoster > 0 && f.PastRoster <= len(d.past) {
		answer.PastRoster = d.past[f.PastRoster-1]
	}
	parts, rowsOf := len(f.Names), func(part int) []packedRecord { return d.table.rows(f.Names[part]) }
	if f.WholeCell {
		elsewhere := func(p packedRecord) bool { return !d.node.Owns(card.NameIn(p.data)) }
		parts, rowsOf = wire.Fanout*wire.Fanout, func(part int) []packedRecord {
			group, bucket := part/wire.Fanout, part%wire.Fanout
			rows := slices.Clone(d.table.ends.Bucket(group, bucket))
			if !f.EndedOnly {
				rows = append(rows, d.table.firsts.Bucket(group, bucket)...)
			}
			return slices.DeleteFunc(rows, elsewhere)
		}
	}
	// Records are never deleted, so one that comes between two pages can only make another repeat.
	for at := f.From; at.Part < parts; at = (wire.Cursor{Part: at.Part + 1}) {
		rows := slices.DeleteFunc(rowsOf(at.Part), func(p packedRecord) bool { return !d.table.provable(p.enroller) })
		slices.SortFunc(rows, byName)
		for ; at.Skip < len(rows); at.Skip++ {
			if len(answer.Cards) == recordsAPage {
				answer.More, answer.Next = true, at
				return
			}
			answer.Cards = append(answer.Cards, []byte(rows[at.Skip].data))
		}
	}
}

// byName sorts a name's records next to each other, since a record starts with its name.
func byName(a, b packedRecord) int {
	return cmp.Or(cmp.Compare(a.order>>32, b.order>>32), strings.Compare(a.data, b.data))
}

// A carryCheck is the last answer to what is left to adopt. Anyone may ask, so it is worked out
// again only after a change that bears on it.
type carryCheck struct {
	changes uint64
	valid   bool
	leftOver
}

type leftOver struct {
	uncarried [][4]byte // the retired enrollers that cannot be dropped yet
	unadopted int64     // the cell's names whose devices have only cards of disowned enrollers
}

func (c *carryCheck) forget() { c.changes, c.valid = c.changes+1, false }

func (d *Directory) checkCarried(done func(leftOver)) {
	current, changes := d.node.Roster(), d.carry.changes
	switch {
	case len(current.RetiredEnrollers)+len(current.FormerEnrollers) == 0:
		done(leftOver{})
	case d.carry.valid:
		done(d.carry.leftOver)
	default:
		rows, own := slices.AppendSeq(slices.Collect(d.table.firsts.All), d.table.ends.All), d.placed.own
		var found leftOver
		d.node.Host.Background(func() { found = leftOverIn(rows, current, own) }, func() {
			d.carry.leftOver, d.carry.valid = found, changes == d.carry.changes
			done(found)
		})
	}
}

// leftOverIn judges one name at a time. It sorts the rows.
func leftOverIn(rows []packedRecord, r *roster.Roster, own int) (found leftOver) {
	slices.SortFunc(rows, byName)
	for len(rows) > 0 {
		var records []*card.Card
		name := card.NameIn(rows[0].data)
		for ; len(rows) > 0 && card.NameIn(rows[0].data) == name; rows = rows[1:] {
			records = append(records, rows[0].parse())
		}
		home := r.Home(name) == own
		if !home && holder.Plain(records...) {
			continue // it ends nothing, and its owners speak for it
		}
		v := holder.Judge(records, r)
		for _, c := range v.Uncarried() {
			if !slices.Contains(found.uncarried, c.Enroller) {
				found.uncarried = append(found.uncarried, c.Enroller)
			}
		}
		if standing, _ := standingOf(holder.Read(name, records, r)); home && standing == wire.Unadopted {
			found.unadopted++
		}
	}
	return found
}
