package outbox

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A send to a person with several devices is an ordinary message to each. The first is its lead, which alone is in the
// conversation and in a post's tally. The others are its copies, as are those for the sender's own further devices. They are shown,
// cancelled and erased with the lead.

// People says who gets a message. It is package people.
type People interface {
	// Route must be followed at once by the message that it is for.
	Route(addresses ...string) Route
	// Counts reports whether a message is saved only once this device's copy is.
	Counts(name string) bool
	// Retired reports whether two relays have said, since the last copy for a name, that it has no device.
	Retired(name string) bool
	// Readers names the sender's other devices that get her own copies.
	Readers() []string

	// Written follows a message that all of a person's devices must get. It starts unchecked; see checked.go.
	Written(address string, pos uint64, inCrowd bool)
	IsChecked(address string, pos uint64) bool
	// IsChecking reports whether a wait for a delivered message should go on for its check.
	IsChecking(address string, pos uint64) bool
	// WhyUnchecked says what holds up the check of an address's mail, or nothing if that may come at any moment.
	WhyUnchecked(address string) string
	// OtherCellAnswers says that a check which has been waiting for one may now succeed.
	OtherCellAnswers()
	// MayBeSole reports whether receipts could check a name's mail. TakeSole follows those that do.
	MayBeSole(name string) bool
	TakeSole(name string, pos uint64)
	// Doubt makes a checked message unchecked again. It may name the cell to ask.
	Doubt(address string, pos uint64, cell string)
	// Hurry says that an address's mail lacks only its check.
	Hurry(address string)
	// AwaitCheck calls then once a message is checked, or at the time by which it should have been.
	AwaitCheck(address string, pos uint64, then func())
	// Removed follows a lead that has left the outbox, and that a device which is yet to be found may be owed.
	Removed(address string, pos uint64)
	// Polled follows a question to the owners about a message that waits.
	Polled(*rows.Message)
}

// A Route is the devices for one send.
type Route struct {
	Devices  map[string][]string // by address; none for one that only has its own name
	Siblings []string            // the sender's other devices
	Fields   label.Fields        // that the message should have
}

// first is the device that gets the lead for an address.
func (r Route) first(address string) string {
	if devices := r.Devices[address]; devices != nil {
		return devices[0]
	}
	return address
}

// all lists the devices of some addresses, and the siblings.
func (r Route) all(addresses ...string) (names []string) {
	for _, address := range addresses {
		if devices := r.Devices[address]; devices != nil {
			names = append(names, devices...)
		} else {
			names = append(names, address)
		}
	}
	return append(names, r.Siblings...)
}

// enterLead is enter for a user's message to an address.
func (o *Outbox) enterLead(r Route, address string, p parcel) *message {
	if r.first(address) != address {
		p.shared.Address = address
	}
	m := o.enter(r.first(address), p)
	o.parts.People.Written(address, m.pos, m.inCrowd)
	return m
}

// enterCopies follows the leads of one send.
func (o *Outbox) enterCopies(r Route, leads ...*message) {
	for _, m := range leads {
		for _, name := range r.Devices[m.row.Person()] {
			o.AddCopy(m.pos, name, false)
		}
		for i := 0; i < len(r.Siblings) && (m == leads[0]); i++ {
			o.AddOwnCopy(m.pos, r.Siblings[i], o.parts.Cards.Address(), false)
		}
	}
}

// Copyable returns the row at a position if it is the lead of a user's message, and has all that it takes to copy that.
func (o *Outbox) Copyable(pos uint64) (row rows.Message, ok bool) {
	row, ok = o.rowAt(pos)
	return row, ok && isForAllDevices(&row) && !row.Erased && (row.TextSize() == 0 || o.env.Store.Get(rows.CopyKey(cmp.Or(row.Post, row.ID))) != nil)
}

// AddCopy queues a message for another of its recipient's devices, unless that has a copy. MayKeep must have allowed it.
func (o *Outbox) AddCopy(pos uint64, name string, unplaced bool) {
	if lead, ok := o.Copyable(pos); ok {
		o.addCopy(pos, &lead, name, rows.Shared{Address: lead.Person()}, unplaced)
	}
}

func (o *Outbox) addCopy(pos uint64, lead *rows.Message, name string, shared rows.Shared, unplaced bool) {
	if o.HasCopy(pos, lead, name) {
		return
	}
	if shared.Lead = pos; shared.Address == name {
		shared.Address = ""
	}
	p := parcel{fields: lead.Fields.Without(label.Nameplate), shared: shared, original: lead, salt: o.newSalt()}
	if lead.TextSize() > 0 {
		p.body = o.env.Store.Get(rows.CopyKey(cmp.Or(lead.Post, lead.ID)))
	}
	mac := hmac.New(sha256.New, o.env.Identity.Key.Seed())
	mac.Write(append([]byte("driftwood/5 copy tag\x00"), lead.ShownID()...))
	note := label.CopyNote{ID: lead.ShownID(), Tag: label.SendTag(mac.Sum(nil)), Unplaced: unplaced, Written: o.writtenBefore(pos, lead)}
	if lead.Fields.Has(label.Post) { // its readers work out its id from the salt's start
		start := cmp.Or(lead.Salt, [8]byte(lead.SaltToSend[:]))
		copy(p.salt[:], start[:])
		note.ID, p.postID = nil, lead.PostID
	} else if shared.To != "" {
		p.fields = append(p.fields, label.Field{Kind: label.OwnCopy, Value: []byte(shared.To)})
	}
	if p.fields = append(p.fields, note.Field()); p.fields.Has(label.OwnCopy) {
		o.parts.Cards.PassNameplate(shared.To, name, func(plate []byte) bool { // the user may have found her in the directory here
			named := append(slices.Clip(p.fields), label.Field{Kind: label.Nameplate, Value: plate})
			if named.FitWith(len(p.body)) {
				p.fields = named
			}
			return len(p.fields) == len(named)
		})
	}
	lead.WasSaved = lead.WasSaved || (o.isChecked(pos, lead) && o.needsSavedMark(pos, lead))
	m := o.enter(name, p)
	if m.isOldMail = !m.row.IsOwnCopy() && o.isChecked(pos, lead); m.isOldMail {
		m.save(o.env.Store)
	}
	o.shareDoubts(o.waiting[pos], m)
	lead.Copies = append(lead.Copies, m.pos)
	o.putRow(pos, lead)
}

// writtenBefore is the time of writing for a copy of a lead, or zero if that is now. The copy's letter cannot bear
// it, since that must come after whatever the device has been sent already.
func (o *Outbox) writtenBefore(pos uint64, lead *rows.Message) wire.Date {
	if pos > o.synced {
		return 0
	}
	if m := o.waiting[pos]; m != nil && m.timedByRelays() {
		return m.writtenAt
	}
	return max(wire.DateOf(time.UnixMilli(lead.SentMs).Add(o.parts.Links.ClockOffset())), 1)
}

// HasCopy reports whether a message has been queued for a device.
func (o *Outbox) HasCopy(pos uint64, lead *rows.Message, name string) bool {
	return slices.ContainsFunc(o.family(pos, lead), func(e entry) bool { return e.Peer == name })
}

// putRow stores a change to the listed row of a message, which may still wait.
func (o *Outbox) putRow(pos uint64, row *rows.Message) {
	if m := o.waiting[pos]; m != nil {
		m.row.Lead, m.row.Copies, m.row.Gone, m.row.ExpiresMs = row.Lead, row.Copies, row.Gone, row.ExpiresMs
		m.row.WasSaved = row.WasSaved
	}
	record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), row)
}

// saltStart is what the row of a post's lead keeps, until it is erased, for the copies that it may yet need.
func (p *parcel) saltStart() (start [8]byte) {
	if p.original == nil && p.salt != (letter.Salt{}) {
		copy(start[:], p.salt[:])
	}
	return start
}

// family returns a lead, and then those of its copies that the outbox still has.
func (o *Outbox) family(pos uint64, lead *rows.Message) []entry {
	family := []entry{{pos, *lead}}
	for _, at := range lead.Copies {
		if e, found := o.entryAt(at); found {
			family = append(family, e)
		}
	}
	return family
}

// describeSend is describeRow for a message that has just been stored.
func (o *Outbox) describeSend(m *message) report.Outgoing {
	if m.row.Copies == nil {
		return o.describe(m)
	}
	return o.describeRow(m.pos, &m.row)
}

// isListed leaves out a copy, unless it has yet to be saved and its lead's state does not show that.
func (o *Outbox) isListed(pos uint64, row *rows.Message) bool {
	if row.Erased && row.Delivered { // see discard
		return false
	}
	if row.Lead == 0 {
		return true
	}
	if m := o.waiting[pos]; m == nil || m.shown != report.Queued {
		return false
	}
	lead, found := o.rowAt(row.Lead)
	return !found || o.describeRow(row.Lead, &lead).State != report.Queued
}

// notify tells the user of a message. News of a copy is told as that of its lead.
func (o *Outbox) notify(kind report.EventKind, sent report.Outgoing, row *rows.Message) {
	if pos := cmp.Or(row.Lead, sent.Pos); row.Lead != 0 || len(row.Copies) > 0 || row.Gone.Reached || (sent.State == report.Delivered && !o.isChecked(pos, row)) {
		lead, found := o.rowAt(pos)
		switch {
		case found:
			sent = o.describeRow(pos, &lead)
		case row.Lead != 0:
			o.followErased(pos)
			return
		case row.Gone.Reached && sent.State == report.Saved: // it has been shown as delivered, and that is told next
			return
		}
	}
	o.env.Notify(report.Event{Kind: kind, Outgoing: sent})
}

// eraseCopies follows the erasing of a lead, and reports whether their texts are gone.
func (o *Outbox) eraseCopies(positions []uint64) (blank bool) {
	blank = true
	for _, pos := range positions {
		if m := o.waiting[pos]; m != nil && m.stream.has(m) {
			o.erase(m)
			blank = blank && m.row.Blank
		} else if row, found := o.rowAt(pos); found {
			o.discard(pos, &row)
		}
	}
	return blank
}

// Retire ends what need not wait for a revoked device any longer, and tells the user how the rest now stands.
func (o *Outbox) Retire(name string) {
	if s := o.streams[name]; s != nil {
		for _, m := range s.all() {
			if o.supersede(m); s.has(m) {
				o.announce(m, report.Progressed)
			}
		}
	}
}

// supersede ends a message for a retired device, if another of its recipient's has it. An ack from nearby may be a thief's, and is not enough.
func (o *Outbox) supersede(m *message) {
	if !m.stream.has(m) || !o.parts.People.Retired(m.row.Peer) {
		return
	}
	pos := cmp.Or(m.row.Lead, m.pos)
	lead, found := o.rowAt(pos)
	isReached, row := o.reach(pos, &lead).Whole, m.row
	switch {
	case m.givenUp:
		return
	case isReached && row.Lead == 0:
		row.Delivered, m.bypassed = true, true
	case isReached, !found, row.IsOwnCopy(), row.Fields.Hidden().Perishes:
		row.Cancelled = true
	case row.Blank && !slices.ContainsFunc(o.family(pos, &lead), func(e entry) bool { return !e.IsOwnCopy() && !o.parts.People.Retired(e.Peer) }):
		o.endAsAbandoned(m) // no copy can be made for her next device
		return
	default:
		return
	}
	row.Superseded, m.nearbyAcks = true, nil
	o.withdraw(m)
	o.end(m, row)
}

// SendHint queues a note that only has a hint, unless the same is on its way.
func (o *Outbox) SendHint(to string, hint label.Hint) {
	isSame := func(m *message) bool {
		told, _ := m.row.Fields.Hint()
		return m.row.Fields.Hidden().Kind == label.Devices && told == hint
	}
	if s := o.streams[to]; s == nil || !slices.ContainsFunc(s.queue, isSame) {
		o.report(to, label.Report{}, hint.Field())
	}
}
