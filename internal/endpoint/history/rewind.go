package history

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/stamp"
)

// Relays cannot tell that a store went back if it has had no mail since its backup, or if damage has cost it
// rows. The store is marked in their place.

// Rewound follows such a mark. The inbox skips at the next start that connects, with SkipIfRewound.
func (h *History) Rewound(restored bool) {
	h.breaks++
	h.unconfirmed = true
	if restored {
		h.restoredWhen, h.backupHome = h.env.Host.Clock().Wall, h.homeKeys()
	}
	h.save()
	h.env.Store.Put(rows.Unskipped.Key(), []byte{1})
	h.hooks.WentBack()
}

// SkipIfRewound goes on above every position that the lost store may have used under its last stamp,
// or the next. No relay shows that next one: this start makes two stamps, and so seems to follow it.
func (h *History) SkipIfRewound() {
	if !rows.Unskipped.Take(h.env.Store) {
		return
	}
	h.book.ForgetRivals()
	if h.book.Bound() > h.counts.Inbox() {
		h.skip(h.book.Bound()+stamp.Headroom, false)
	}
}
