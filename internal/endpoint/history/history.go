// Package history finds out whether a device was restored from a backup, replaces another, or
// runs twice (rule 22). It shows the home relays a stamp, and looks at what they show back.
package history

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/stamp"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Hooks connect a History to the rest of the endpoint.
type Hooks struct {
	// Skip leaves the inbox's positions up to bound unused. Late says that some which another
	// store has used may have been used here too.
	Skip     func(bound uint64, late bool)
	WentBack func()
	Changed  func() // the device's status may have changed
}

// A History is what a device knows of the other stores that have borne its name.
type History struct {
	env    *env.Env
	links  *links.Set
	counts *rows.Counts
	hooks  Hooks
	serial uint64 // of the device's card

	row
	book      *stamp.Book  // nil while the device is offline
	witnesses []roster.Key // the home relays that have seen this start's stamp
	skipped   bool         // in this start
	leapt     bool         // over a copy, in this start

	// See renewal.go.
	newest  wire.Stamp
	showing host.Alarm
}

type row struct {
	breaks       uint64
	witnessed    bool   // two home relays saw the stamp of the latest start
	firm         uint64 // no other store has given the positions up to this one another meaning
	honoured     uint64 // the last bound that the inbox skipped to
	restoredWhen time.Time
	copiedWhen   time.Time
	backupHome   []roster.Key // the owners in a restored backup's roster, until a message comes
	unstamped    bool         // the store is from the first release, which left no bound on a later copy's positions
	cleared      bool         // the inbox has made the leap of a store that may follow an unknown one
	untraced     uint64       // see Untraced
	unconfirmed  bool         // see Unconfirmed
}

func (r *row) Code(c *wire.Coder) {
	c.Uint(&r.breaks)
	c.Flags(&r.witnessed)
	c.Uint(&r.firm)
	c.Uint(&r.honoured)
	c.Time(&r.restoredWhen)
	c.Time(&r.copiedWhen)
	if c.More() {
		wire.List(c, &r.backupHome, len(roster.Cell{}.Relays), func(key *roster.Key, c *wire.Coder) { c.Fixed(key[:]) })
	}
	if c.More() {
		c.Flags(&r.unstamped, &r.cleared, &r.unconfirmed)
	}
	if c.More() {
		c.Uint(&r.untraced)
	}
}

// New loads the history of the device with the given card.
func New(env *env.Env, links *links.Set, counts *rows.Counts, own *card.Card, hooks Hooks) *History {
	h := &History{env: env, links: links, counts: counts, hooks: hooks, serial: own.Serial}
	if !record.Get(env.Store, []byte{rows.HistoryTable}, &h.row) {
		h.firm, h.unstamped = counts.Inbox(), env.Store.Get(rows.Converted.Key()) != nil
		if h.unstamped {
			h.untraced = counts.Inbox()
		}
		if unused := counts.Inbox() == 0 && counts.Outbox() == 0; unused && own.Serial > 1 {
			h.breaks = 1 // a replacement may write before it has heard from any relay
			h.save()
		}
	}
	return h
}

func (h *History) save() { record.Put(h.env.Store, []byte{rows.HistoryTable}, &h.row) }

// Start makes the stamp of a start in which the device connects.
func (h *History) Start() {
	if h.witnessed {
		h.firm, h.witnessed = h.counts.Inbox(), false
	}
	h.save()
	h.book = stamp.Open(h.env.Store, rows.StampTable, h.env.Identity.Key, h.env.Host.Random, h.show)
	h.keepAbove(h.counts.Inbox()) // SkipIfRewound skips to this bound, and then covers the leap
}

// Stamp is for the Hello to a home relay. It is nil until one is on disk.
func (h *History) Stamp() *wire.Stamp {
	current, ok := h.book.Current()
	if !ok {
		return nil
	}
	return &current
}

// KeepAhead raises the signed bound well before the inbox reaches it.
func (h *History) KeepAhead() { h.keepAbove(h.reach()) }

func (h *History) keepAbove(pos uint64) {
	if h.book != nil && h.book.Bound() < pos+stamp.Headroom/2 {
		h.book.Raise(pos + stamp.Headroom)
	}
}

// Breaks counts the times that the device has found that it does not continue the last store
// under its name.
func (h *History) Breaks() uint64 { return h.breaks }

// Untraced is the last position that the store gave out under the first release, or zero.
func (h *History) Untraced() uint64 { return h.untraced }

// TakeWelcome notes that a relay which is ready has shown all that it keeps against the stamp.
func (h *History) TakeWelcome(p *links.Path) {
	if h.witnessed || !p.AtHome() || !p.Ready() || slices.Contains(h.witnesses, p.Relay().Key) {
		return
	}
	h.witnesses = append(h.witnesses, p.Relay().Key)
	if len(h.witnesses) == 2 {
		h.witnessed, h.unconfirmed = true, false
		h.save()
	}
}

// TakeKept looks at a stamp under the device's own key.
func (h *History) TakeKept(kept wire.Stamp) {
	if h.book.Has(kept) || !stamp.Verify(roster.KeyOf(h.env.Identity.Key), kept) {
		return
	}
	switch h.book.Judge(kept) {
	case stamp.WentBack:
		h.env.Log.Warn("this device was restored from a backup, or copied")
		h.restoredWhen = h.env.Host.Clock().Wall
		h.breaks++
		h.hooks.WentBack()
	case stamp.Copied:
		h.env.Log.Warn("a copy of this device runs on another machine")
		h.copiedWhen = h.env.Host.Clock().Wall
		h.hooks.WentBack()
	}
	// The other store may be lost by now. But two live copies must not leap over each other for ever.
	if !h.book.Copied() || !h.leapt {
		h.leapt = h.book.Copied()
		h.goOnAbove(kept.Bound)
	}
	h.save()
	h.hooks.Changed()
}

// TakePredecessor looks at the last stamp of a device that bore this name before.
func (h *History) TakePredecessor(f *wire.DeviceStamps) {
	if len(f.Items) != 1 || f.Items[0].Stamp.Bound <= h.counts.Inbox() {
		return
	}
	last := f.Items[0].Stamp
	c, err := card.Parse(f.Items[0].Card)
	if err != nil || c.Name != h.env.Identity.Name || h.env.Identity.Owns(c) {
		return
	}
	if c.Verify(h.env.Roster()) == nil && stamp.Verify(c.Key, last) {
		h.breaks = max(h.breaks, 1)
		h.goOnAbove(last.Bound)
	}
}

// FoundGap follows the only sign of a restore, if no owner has shown a stamp that the store lacks.
func (h *History) FoundGap() {
	if h.book == nil {
		return
	}
	if h.unstamped {
		h.BeforePosition()
		h.unstamped, h.restoredWhen = false, h.env.Host.Clock().Wall
		h.save()
		h.hooks.Changed()
	}
	if !h.skipped {
		h.skip(h.book.Bound(), true)
	}
}

// A thief can sign any bound, so a leap is limited. The limit grows with the card's serial, so
// that each replacement can go on above the one before. It starts above every phone's range, since
// serials start again after a disowning.
const (
	longestLeap  = 1 << 32
	mostLeaps    = 1 << 10
	lastPosition = 1 << 52 // JavaScript's numbers are exact up to twice this
)

func (h *History) goOnAbove(bound uint64) {
	pos := h.counts.Inbox()
	if bound == h.honoured || bound <= pos || pos >= lastPosition {
		return
	}
	h.honoured = bound
	h.skip(min(bound, pos+longestLeap*(mostLeaps+min(h.serial, mostLeaps))), pos > h.firm)
}

func (h *History) skip(bound uint64, late bool) {
	h.hooks.Skip(bound, late)
	h.skipped = true
	if !late {
		h.firm = bound
	}
	h.save()
	h.KeepAhead()
}

// Restored reports whether the device has lately found that it went back.
func (h *History) Restored() bool { return h.RestoredWithin(timers.HistoryNotice) }

// WasRestored reports whether it has ever found that.
func (h *History) WasRestored() bool { return !h.restoredWhen.IsZero() }

// Unconfirmed reports whether the store was marked as having gone back, and no start has had two witnesses since.
func (h *History) Unconfirmed() bool { return h.unconfirmed }

// RestoredWithin is Restored for another span.
func (h *History) RestoredWithin(span time.Duration) bool { return h.within(span, h.restoredWhen) }

// Copied reports whether its folder is, or lately was, in use on another machine.
func (h *History) Copied() bool {
	return h.book != nil && h.book.Copied() || h.within(timers.HistoryNotice, h.copiedWhen)
}

func (h *History) within(span time.Duration, when time.Time) bool {
	return !when.IsZero() && h.env.Host.Clock().Wall.Sub(when).Abs() < span
}
