package history

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// A restored or replacement device must not reuse the lost store's inbox positions. The owners normally
// show it a stamp with a bound on those. But an owner's stamp may be stale, stamps are lost with a whole cell, and
// the first release made none. So a device that can't be sure of the bound leaps to positions that no inbox has reached.

// Each phone of a name has its own range of positions, by its card's serial. That has room for several leaps.
const (
	phoneRange  = 1_000_000_000
	unshownLeap = phoneRange / 10
	staleLeap   = phoneRange / 1000 // for what a lost store took while only the owners that are left were cut off from it
)

// BeforePosition makes that leap if it is needed. It is called before the inbox gives a message a position.
func (h *History) BeforePosition() {
	if h.book == nil {
		return
	}
	replaces := h.breaks > 0 && h.serial > 1 && h.counts.LastMessage() == 0
	if !h.cleared && (replaces || h.unstamped) {
		from := h.counts.Inbox()
		if replaces {
			from = max(from, phoneRange*holder.Rank(h.serial))
		}
		h.cleared = true
		h.skip(from+unshownLeap, false)
	}
	if h.backupHome != nil {
		leap := uint64(staleLeap)
		if h.ownersLeft() < 2 {
			leap = unshownLeap
		}
		h.backupHome = nil
		h.skip(h.counts.Inbox()+leap, false)
	}
}

func (h *History) homeKeys() (keys []roster.Key) {
	for _, owner := range h.env.Home().Relays {
		keys = append(keys, owner.Key)
	}
	return keys
}

// ownersLeft counts the relays that owned the mailbox when the backup was made, and still do. If two are
// left, one of them is honest and has shown a later stamp, though perhaps not the last.
func (h *History) ownersLeft() (count int) {
	for _, key := range h.homeKeys() {
		if slices.Contains(h.backupHome, key) {
			count++
		}
	}
	return count
}
