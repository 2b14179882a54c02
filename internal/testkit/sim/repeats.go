package sim

import (
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
)

// Exactly once holds for a name across a restore too, as long as an honest owner has the ack.

// A witness is one run of a relay that has shown that it has an ack.
type witness struct {
	relay   *Relay
	machine *relay.Relay
}

// noteWitness follows an ack that an honest relay passes to a cellmate.
func (n *Network) noteWitness(r *Relay, a *wire.Answer) {
	if ack := n.ackOf(a.Ref.ID, a.ToKey); ack != nil && ack.witness == nil {
		ack.witness = &witness{r, r.Machine}
	}
}

// noteLost follows a restore. It notes the mail that must not come again.
// A running device's backup can hold mail that its user has not seen yet, which is not lost either.
func (d *Device) noteLost(b Backup) {
	d.takenUnaware, d.Put = make(map[uint64]bool), func(key string) { d.noteTaken(key, b) }
	d.noteFilesLeft()
	d.restoredAt, d.lost = d.Net.Elapsed(), make(map[*Message]*witness)
	for i, m := range d.Inbox {
		_, kept := b.Disk.Table()[string(rows.PositionKey(rows.InboxTable, d.Places[i]))]
		if kept || slices.Contains(b.Inbox, m) {
			continue
		}
		d.lost[m] = nil
		if ack := d.Net.ackOf(m.Letters[0].Ref.ID, d.Card.KeyID()); ack != nil {
			d.lost[m] = ack.witness
		}
	}
}

// noteTaken notes whether a restored device had found that out when it wrote a message's row. Its user is told
// only after the sync, and the first sign may come in between. Its status does not tell, since the backup may
// hold the warning of an earlier restore.
func (d *Device) noteTaken(key string, b Backup) {
	if key[0] != rows.InboxTable || d.Endpoint == nil {
		return
	}
	pos := record.Number([]byte(key))
	if _, noted := d.takenUnaware[pos]; !noted {
		past := []byte{rows.PastTable}
		d.takenUnaware[pos] = !d.toldOfRestore && rollbacksIn(d.Row(past)) == rollbacksIn(b.Disk.Table()[string(past)])
	}
}

// rollbacksIn reads how often a store has found that it went back. That is the second number in its row of the past.
func rollbacksIn(past []byte) uint64 {
	_, size := binary.Uvarint(past)
	count, _ := binary.Uvarint(past[size:])
	return count
}

// checkOnceAcrossRestore fails if the device shows such mail with no mark, whatever became of its ack, or before it has waited for the witness.
// A device that was not told must first have found out.
func (d *Device) checkOnceAcrossRestore(m *Message, in report.Incoming) {
	w, wasShown := d.lost[m]
	if !wasShown || !d.Status().Restored || d.takenUnaware[in.Pos] {
		return
	}
	if !in.MayRepeat {
		d.Net.Failf("P2: %s received %s again with no mark", d, m)
	}
	if w == nil || d.Net.Elapsed()-d.restoredAt >= secondWitness {
		return
	}
	if r := w.relay; r.Machine == w.machine && r.Honest() && r.owns(m.Letters[0], d.Endpoint.Bundle()) && r.owns(m.Letters[0], r.Machine.Bundle()) {
		d.Net.Failf("P2: %s received %s again after its restore, though %s has the ack", d, m, r)
	}
}
