package sim

import "slices"

// checkPositionByName fails if a replacement gives a message a position that an earlier phone of its name has used.
func (d *Device) checkPositionByName(m *Message, pos uint64) {
	for _, old := range d.Net.Devices {
		if old.Identity.Name == d.Identity.Name && old.Card.Serial < d.Card.Serial && slices.Contains(old.Places, pos) && !old.stolen {
			d.Net.Failf("positions: %s put %s in place %d, which %s had used", d, m, pos, old)
		}
	}
}
