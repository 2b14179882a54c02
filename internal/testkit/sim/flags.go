package sim

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
)

// A phone asks its owners about a letter only if its flags say so. A missing flag seldom shows in an inbox, so these
// checks require the flags themselves.

// noteSealed notes the letters that a run finds on its disk.
func (d *Device) noteSealed() {
	d.sealedBefore = nil
	for key, row := range d.Disk.Table() {
		if key[0] == rows.SealedTable {
			d.sealedBefore = append(d.sealedBefore, row)
		}
	}
}

// checkAgain fails if a new letter passes for its message's only one, though another has left or a lost store may have sealed one.
func (d *Device) checkAgain(l *Letter) {
	if l.Sent.Again {
		return
	}
	if slices.ContainsFunc(l.Message.Letters, func(other *Letter) bool { return !other.Sent.Again }) {
		d.Net.Failf("P2: %s is a second sealing, and does not say so", l)
	}
	stored := slices.ContainsFunc(d.sealedBefore, func(row []byte) bool { return bytes.Contains(row, l.Sent.Sig[:]) && bytes.Contains(row, l.Sent.ID[:]) })
	if run := l.Message.acceptedIn; run != nil && run != d.Endpoint && !stored {
		d.Net.Failf("P2: %s was written before %s started, and does not say so", l, d)
	}
}

// checkBreak fails if a device that was told of its restore hides that from a name that has had nothing from it since.
// checkOrderByName excuses a letter without the flag, so that alone would not notice.
func (d *Device) checkBreak(l *Letter) {
	isNew := func(m *Message) bool { return m.From == d && m.To == l.Sent.To && m.sentAt > d.restoredAt }
	if l.Sent.Break || !d.toldOfRestore || !isNew(l.Message) {
		return
	}
	for _, other := range d.Net.Letters {
		if other.Message.From == d && other.Sent.To == l.Sent.To && other.leftAt > d.restoredAt && other.acknowledged() {
			return
		}
	}
	d.Net.Failf("P2: %s does not say that %s was restored", l, d)
}
