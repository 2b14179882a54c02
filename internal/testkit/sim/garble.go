package sim

import (
	"bytes"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// garble has a true sender sign a letter that does not open, as bad memory would. Its recipient must refuse it, and
// its sender must seal it again, with all that it has written behind it.
func (s *storm) garble() {
	from, to := s.anyDevice(), s.anyDevice()
	s.burst(from, to) // so that it has the card
	s.after(s.Between(0, 2*time.Second), func() {
		cut := s.Confine(from)
		s.burst(from, to)
		s.after(s.Between(0, time.Second), func() {
			from.CutPower()
			from.garbleLast()
			from.Start()
			cut.Heal()
			s.burst(from, to)
		})
	})
}

// sealedRow is a sender's row for a letter.
type sealedRow struct {
	salt   letter.Salt
	letter []byte
}

func (r *sealedRow) Code(c *wire.Coder) { c.Fixed(r.salt[:]); c.Bytes(&r.letter) }

// garbleLast spoils the seal of a stopped device's last letter, and puts its signature and its ref right.
func (d *Device) garbleLast() {
	table, pos := d.Disk.Table(), uint64(len(d.outbox))
	var row sealedRow
	var l wire.Letter
	if wire.Unmarshal(table[string(rows.PositionKey(rows.SealedTable, pos))], &row) != nil || wire.Unmarshal(row.letter, &l) != nil {
		return
	}
	m, sound := d.outbox[pos-1], d.Net.Letters[letter.RefOf(&l)]
	if sound == nil || m.damaged || m.Saved || len(d.pending) > 0 { // a second damage would have it abandoned
		return
	}
	l.Seal = slices.Clone(l.Seal)
	l.Seal[0]++
	if l.Form == wire.Shared { // only its tree could sign that form again
		l.Form = wire.Boxed
	}
	m.garbled, m.damaged = letter.Sign(d.Identity.Key, &l), true
	m.garbledAt = make(map[*Device]time.Duration)
	d.Net.Logf("%s is garbled", m)
	d.Net.enterGarbled(sound, l)
	for key, value := range table {
		if bytes.Contains(value, row.letter) {
			table[key] = bytes.ReplaceAll(value, row.letter, wire.Marshal(nil, &l))
		} else if bytes.Contains(value, sound.Ref.Digest[:]) {
			table[key] = bytes.ReplaceAll(value, sound.Ref.Digest[:], m.garbled.Digest[:])
		}
	}
}

func (l *Letter) garbled() bool { return l.Ref == l.Message.garbled || l.keyless }

// cannotOpen reports whether the device has refused a letter's message, and the letter is spoilt or the store that it has now lacks the key.
func (d *Device) cannotOpen(l *Letter) bool {
	return l.To == d && l.refused && (l.Ref == l.Message.garbled || (l.keyless && d.Disk.Table()[seedMark] == nil))
}

func (d *Device) reportsGapFrom(sender *Device) bool {
	return slices.ContainsFunc(d.Gaps(), func(g report.Gap) bool { return g.From == sender.Identity.Name })
}

// enterGarbled notes a spoilt copy of a letter. Relays cannot tell it from a sound one.
func (n *Network) enterGarbled(sound *Letter, spoilt wire.Letter) {
	l := *sound
	l.Ref, l.Sent, l.synced, l.witnesses = letter.RefOf(&spoilt), spoilt, nil, nil
	n.add(&l)
}

// waitedForSealing reports whether the phone refused a message's letter so long ago that it may have passed it over.
func (d *Device) waitedForSealing(m *Message) bool {
	at, came := m.garbledAt[d]
	return came && d.Net.Elapsed()-at >= longestHold
}
