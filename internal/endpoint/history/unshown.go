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
	scatter     = 4 * staleLeap     // keeps two restores of one backup apart, if no owner can tell the second of the first
)

// BeforePosition makes that leap if it is needed. It is called before the inbox gives a message a position.
func (h *History) BeforePosition() {
	if h.book == nil || !h.mustClear() && h.backupHome == nil {
		return
	}
	pos := h.afterLeap()
	if h.backupHome != nil {
		pos += h.env.Chance.Uint64N(scatter)
	}
	h.cleared, h.backupHome = h.cleared || h.mustClear(), nil
	h.skip(pos, false)
}

// reach is the last position that the inbox has used, or that a restored one may leap to. The stamps must cover
// that leap before it is made: a later stamp may reach only one owner, and the same backup may be restored again.
func (h *History) reach() uint64 {
	if h.backupHome == nil {
		return h.counts.Inbox()
	}
	return h.afterLeap() + scatter
}

func (h *History) afterLeap() uint64 {
	pos := h.counts.Inbox()
	if h.mustClear() {
		if h.replaces() {
			pos = max(pos, phoneRange*holder.Rank(h.serial))
		}
		pos += unshownLeap
	}
	switch {
	case h.backupHome == nil:
		return pos
	case h.ownersLeft() < 2:
		return pos + unshownLeap
	}
	return pos + staleLeap
}

func (h *History) replaces() bool  { return h.breaks > 0 && h.serial > 1 && h.counts.LastMessage() == 0 }
func (h *History) mustClear() bool { return !h.cleared && (h.replaces() || h.unstamped) }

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
