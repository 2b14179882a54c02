package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Package early sends a start's first letters in datagrams. They are carried as to a neighbour (carry.go), and uploaded too.

// earlyText is the longest text that goes so. It takes the thinnest link three seconds.
const earlyText = 400

// earlyMessage returns a stream's first message that lacks its receipts, if its letter alone would bring it. Otherwise it returns nil.
func (o *Outbox) earlyMessage(s *stream) *message {
	if s == nil || s.standing != addressed || o.marks.question != nil {
		return nil
	}
	m := s.after(s.saved)
	if m == nil || m.stage >= vouchedFor || m.inCrowd || len(m.claims) > 0 || m.row.TextSize() > earlyText || o.isHeldBack(m) {
		return nil
	}
	return m
}

// HasEarlyLetter reports whether a name has mail that could go in a datagram.
func (o *Outbox) HasEarlyLetter(name string) bool { return o.earlyMessage(o.streams[name]) != nil }

// StillClear reports whether the owners' word that no other copy of the store has run still holds: no copy could have started and
// cancelled a message since. That counts from the question, since whoever carries the answer can hold it back.
func (o *Outbox) StillClear(askedAt time.Duration) bool { return o.env.Now() < askedAt+quickestStandby }

// TakeClearance follows such a word ahead of any link. It stands for their welcomes for as long as it holds.
func (o *Outbox) TakeClearance(askedAt time.Duration) {
	o.marks.clearUntil = askedAt + quickestStandby
	o.freeUnwelcomed()
}

// SendEarly follows such a word too. It seals the first letter of up to so many names, the urgent and then the oldest, and offers each
// to send once that is on disk.
func (o *Outbox) SendEarly(most int, send func(*wire.Upload) bool) {
	var first [priorities][]*message
	for _, s := range o.active {
		if m := o.earlyMessage(s); m != nil {
			first[s.priority()] = append(first[s.priority()], m)
		}
	}
	for _, each := range first {
		slices.SortFunc(each, byPosition)
	}
	chosen := slices.Concat(first[:]...)
	for _, m := range chosen[:min(len(chosen), most)] {
		s := m.stream
		o.SealToCarry(s.to, search(s.queue, m.pos))
		o.env.Store.Sync(func() {
			if o.earlyMessage(s) == m {
				o.Carry(s.to, func(ref wire.Ref) bool { return ref != m.ref }, send)
			}
		})
	}
}
