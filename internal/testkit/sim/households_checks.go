package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
)

// watchEvents checks that a sender is told nothing good without evidence.
func (h *households) watchEvents(d *Device) {
	d.Hear = func(e report.Event) {
		at := slices.IndexFunc(h.texts, func(x *text) bool {
			return x.from == d && !x.forgotten && x.id == e.Outgoing.ID && (x.to == e.Outgoing.To || x.to == h.teamID)
		})
		if e.Kind != report.Progressed || at < 0 || e.Outgoing.ID == "" {
			return
		}
		x, to := h.texts[at], e.Outgoing.To
		switch e.Outgoing.State {
		case report.Delivered:
			if !h.hasLetter(x, func(l *Letter) bool { return l.To.Address() == to && l.acknowledged() }) {
				h.Failf("P2: %.8s is called delivered, and no device of %s has had it", x.body, to)
			}
			if x.deliveredAt == 0 && x.to == to {
				x.deliveredAt = h.Elapsed()
			}
		case report.Saved:
			h.checkSaved(x, e.Outgoing)
		}
		if sent := e.Outgoing; sent.HasCome(report.Saved) && sent.State <= report.Delivered && (x.savedAt[to] == 0 || x.uncheckedAgain[to]) && !x.erased {
			x.savedAt[to] = h.Elapsed()
			delete(x.uncheckedAgain, to)
			h.checkCovered(x, to)
			if x.isLast {
				h.After(0, d.Destroy)
			}
		}
		if e.Outgoing.NoDevice && len(h.devicesOwed(x, to)) > 0 {
			h.Failf("%s is said to have no device for %.8s: %+v", to, x.body, e.Outgoing)
		}
	}
}

// devicesOwed lists a person's unrevoked devices that had joined when a text was written.
func (h *households) devicesOwed(x *text, of string) []*Device {
	return slices.DeleteFunc(slices.Clone(h.Devices), func(d *Device) bool { return d.Revoked || d.Address() != of || x.writtenAt <= h.joined[d] })
}

// checkCovered requires that the relays alone could bring a text to each of those, whether or not its sender knows of them.
func (h *households) checkCovered(x *text, to string) {
	for _, d := range h.devicesOwed(x, to) {
		if !h.hasLetter(x, func(l *Letter) bool { return l.To == d && (len(l.witnesses) >= 2 || l.acknowledged()) }) {
			h.Failf("P2: a wait for %.8s to be saved is over, and it is not for %s", x.body, d)
		}
	}
}

// checkDeliveredStays leaves out a restored sender, whose backup may be from before the delivery.
func (h *households) checkDeliveredStays() {
	for _, x := range h.texts {
		if x.deliveredAt == 0 || !x.from.Up() || x.from.Restored {
			continue
		}
		if sent, listed := x.from.Endpoint.Outgoing(x.pos); listed && sent.State != report.Delivered {
			h.Failf("%.8s was delivered, and is now %v", x.body, sent.State)
		}
	}
}

// hasLetter knows a long text by its time of writing.
func (h *households) hasLetter(x *text, fits func(*Letter) bool) bool {
	for _, l := range h.Letters {
		if body, large := l.Label.Fields.LargeBody(); l.Message.From == x.from && fits(l) &&
			(bytes.Equal(l.Label.Data, x.body) || (large && body.Blob.Size >= int64(len(x.body)) && len(x.body) > 4096)) {
			return true
		}
	}
	return false
}

func (h *households) checkSaved(x *text, sent report.Outgoing) {
	isSavedFor := func(name string) bool {
		return h.hasLetter(x, func(l *Letter) bool { return l.Sent.To == name && (len(l.witnesses) >= 2 || l.acknowledged()) })
	}
	if !h.hasLetter(x, func(l *Letter) bool { return l.To.Address() == sent.To && isSavedFor(l.Sent.To) }) {
		h.Failf("P2: %.8s is called saved, and is for no device of %s", x.body, sent.To)
	}
	for _, c := range sent.Copies {
		isFirstKey := h.namesakes(h.Bearers[c.Device]) == 1 // or the sender may have seen only the revocation between the two
		if !c.Own && !h.Bearers[c.Device].Revoked && isFirstKey && !isSavedFor(c.Device) {
			h.Failf("P2: %.8s is called saved, and is not for %s", x.body, c.Device)
		}
	}
}

// mailAt returns what a device has been sent, the oldest first.
func (h *households) mailAt(d *Device) (mail []report.Message) {
	for _, id := range append(slices.Clone(h.people), h.teamID) {
		for before := uint64(0); ; {
			page := d.Endpoint.Index().Messages(id, before, math.MaxInt)
			if len(page) == 0 {
				break
			}
			before, mail = page[len(page)-1].Order, append(mail, page...)
		}
	}
	mail = slices.DeleteFunc(mail, func(m report.Message) bool { return m.Incoming.Pos == 0 || m.RollCall.ID != "" })
	slices.SortFunc(mail, func(a, b report.Message) int { return int(a.Order) - int(b.Order) })
	return mail
}

func (h *households) isFor(x *text, d *Device) bool {
	return d != x.from && (x.to == d.Address() || x.to == h.teamID || x.from.Address() == d.Address())
}

// owed lists what a device lacks of the mail that was written since its card, and that was saved or that its sender still has. A restored one has
// lost mail by its own fault. An earlier device in the same slot may have taken some before its sender heard of the change.
func (h *households) owed() (debts []string) {
	for _, d := range h.living() {
		mail := h.mailAt(d)
		for _, x := range h.texts {
			isKept := x.savedAt[d.Address()] != 0 || (x.id != "" && !x.forgotten && !x.erased && !x.from.Destroyed)
			if isKept && h.isFor(x, d) && !d.Restored && x.writtenAt > h.joined[d] && !slices.ContainsFunc(mail, func(m report.Message) bool { return bytes.Equal(m.Body, x.body) }) {
				debts = append(debts, fmt.Sprintf("%s lacks %.8s from %s", d, x.body, x.from))
			}
		}
	}
	return debts
}

// checkMail requires each text to be there once, in its sender's order, under its own id and in the right conversation.
func (h *households) checkMail(d *Device) {
	seen, latest := make(map[int]bool), make(map[*Device]int)
	for _, m := range h.mailAt(d) {
		in, at := m.Incoming, slices.IndexFunc(h.texts, func(x *text) bool { return bytes.Equal(x.body, m.Body) })
		if at < 0 {
			h.Failf("P2: %s has %.20q, which nobody sent", d, m.Body)
		}
		x := h.texts[at]
		isOwn, conversation := x.from.Address() == d.Address(), x.from.Address()
		if isOwn || x.to == h.teamID {
			conversation = x.to
		}
		switch {
		case !h.isFor(x, d), in.From != x.from.Address(), m.Conversation != conversation, (in.To != "") != isOwn:
			h.Failf("P2: %s has %.8s from %s in %s, as from %s", d, x.body, x.from, m.Conversation, in.From)
		case x.id != "" && in.ID != x.id:
			h.Failf("%s has %.8s under another id than its sender's", d, x.body)
		case seen[at] && !in.MayRepeat:
			h.Failf("P2: %s has %.8s twice", d, x.body)
		case at < latest[x.from] && !(x.from.Restored && (in.Late || in.OrderUnknown)) && !(x.writtenAt <= h.joined[d] && in.OrderUnknown):
			h.Failf("P2: %s has %.8s after %.8s", d, x.body, h.texts[latest[x.from]].body)
		case x.checkedAt(d.Address()) >= h.joined[d]-time.Second || h.namesakes(d) > 1: // until then it may have been unchecked
		case !isOwn && x.deliveredAt != 0 && x.deliveredAt < h.joined[d]-time.Second:
			h.Failf("%s has %.8s, which was saved and delivered before it joined", d, x.body)
		case isOwn:
			h.Failf("%s has %.8s, which its user had sent and saved before it joined", d, x.body)
		}
		seen[at], latest[x.from] = true, max(latest[x.from], at)
	}
	for _, in := range d.Endpoint.Inbox(0, math.MaxInt) {
		if in.From == d.Address() {
			h.Failf("%s lists its user's own %.8s as incoming", d, in.Body)
		}
	}
}

func (h *households) table() (rows []rollcall.Person) {
	if h.call == "" {
		return nil
	}
	h.On(h.caller, func() {
		names, err := h.caller.RollCalls.Names(h.call, nil)
		h.Must(err)
		rows, err = h.caller.RollCalls.People(h.call, names)
		h.Must(err)
		call, err := h.caller.RollCalls.Find(h.call)
		h.Must(err)
		for _, row := range rows {
			call.Counts[row.State]--
		}
		if len(rows) != len(h.people)-1 || call.Asked != len(rows) || slices.ContainsFunc(call.Counts[:], func(n int) bool { return n != 0 }) {
			h.Failf("the table has %d rows for %d people, says that %d were asked, and its counts are out by %v", len(rows), len(h.people)-1, call.Asked, call.Counts)
		}
	})
	return rows
}

// checkNobodyIsFalselySafe goes by the last answer that the caller has from each device.
func (h *households) checkNobodyIsFalselySafe() {
	for _, row := range h.table() {
		last := make(map[string]rollcall.State)
		for _, a := range row.Answers {
			last[a.Device] = a.State
		}
		for device, state := range last {
			if state == rollcall.Help && row.State != rollcall.Help {
				h.Failf("%s is %v while the call for help of %q stands", row.Name, row.State, device)
			}
		}
	}
}

// checkTable is for the end, when every answer of a living device has arrived.
func (h *households) checkTable() {
	for _, row := range h.table() {
		var anyHelp, anySafe, anyLost bool
		for _, d := range h.Devices {
			help, answered := h.helps[d]
			switch {
			case d.Address() != row.Name:
			case d.Revoked || d.Restored:
				anyLost = anyLost || answered || d.Restored
			case answered:
				anyHelp, anySafe = anyHelp || help, anySafe || !help
			}
		}
		isOnlyByRevoked := row.State == rollcall.Safe && !anySafe && !slices.ContainsFunc(h.DevicesOf(row.Name), func(d *Device) bool { return d.Restored })
		if (anyHelp && row.State != rollcall.Help) || (anySafe && !anyHelp && !anyLost && row.State != rollcall.Safe) || isOnlyByRevoked {
			h.Failf("%s is %v, with answers %+v and the doubt %q", row.Name, row.State, row.Answers, row.Doubt)
		}
	}
}
