package sim

import (
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A send to a list is a Message for each name, held to every promise as any other is. They have one body, which bears the
// mark of the first. Under Config.LeastCrowd their letters share a signature, and go up in bundles.

// listing keeps a device's sends in order while it enters a list, which takes several turns of its loop.
type listing struct {
	busy   bool
	behind []*Message
	// current says of each row that the list has added to the outbox whether the roster allowed that, at that very moment.
	current map[string]bool
}

// enteredLate is P4's question about a list's message. It is true too of one that was never seen to be entered.
func (l *listing) enteredLate(pos uint64) bool {
	return !l.current[string(rows.PositionKey(rows.OutboxTable, pos))]
}

// A listingStore sees when each of a list's messages is entered.
type listingStore struct {
	host.Store
	device *Device
}

func (s listingStore) Put(key, value []byte) {
	if l := &s.device.listing; l.busy && key[0] == rows.OutboxTable {
		if _, seen := l.current[string(key)]; !seen {
			l.current[string(key)] = !s.device.pastExpiry()
		}
	}
	s.Store.Put(key, value)
}

// SendToAll hands the device one text for several others, who must have different names.
func (d *Device) SendToAll(to []*Device, size int, fileSizes ...int) (list []*Message) {
	files := d.newFiles(fileSizes)
	for _, each := range to {
		list = append(list, d.newMessage(each, size, files))
	}
	for _, m := range list {
		m.list, m.Life = list, list[0].Life
	}
	d.handOver(list[0])
	return list
}

// handOverList sends the names that have had no answer, if m is the first of them.
func (d *Device) handOverList(m *Message) {
	rest := slices.DeleteFunc(slices.Clone(m.list), func(m *Message) bool { return !slices.Contains(d.pending, m) })
	if len(rest) == 0 || rest[0] != m {
		return
	}
	var names []string
	answers := make(map[string]func(report.Outgoing, error))
	for _, m := range rest {
		names, answers[m.To] = append(names, m.To), d.noteHanded(m)
	}
	files, drafts := d.storeFiles(m)
	terms := report.Terms{Key: fmt.Sprint(m.list[0].Number), Attachments: files, ExpiresIn: m.Life}
	post, err := d.Endpoint.PostFor(names, m.Body(), terms)
	d.Net.Must(err)
	d.listing.busy, d.listing.current = true, make(map[string]bool)
	d.Endpoint.SendListed(post, names, len(m.list), m.Body(), terms, func(name string, out report.Outgoing, err error) { answers[name](out, err) }, func() {
		for _, draft := range drafts {
			draft.Close()
		}
		behind := d.listing.behind
		d.listing = listing{}
		for _, m := range behind {
			d.handOverNow(m)
		}
	})
}

// forName finds the message of a list that is for a name. Any other stands for itself.
func (m *Message) forName(name string) *Message {
	if m != nil {
		if at := slices.IndexFunc(m.list, func(m *Message) bool { return m.To == name }); at >= 0 {
			return m.list[at]
		}
	}
	return m
}

// Shared reports whether a letter of the message has left in the form of a letter to many.
func (m *Message) Shared() bool {
	return slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.Sent.Form == wire.Shared })
}

// unpack gives the uploads that a device's bundle stands for.
func (d *Device) unpack(f *wire.Bundle) (uploads []*wire.Upload) {
	if !d.Endpoint.Bundle().Roster.LettersToMany {
		d.Net.Failf("%s sent a bundle, which its roster does not allow", d)
	}
	letters := letter.Unpack(f, d.Identity.Name, d.Card.KeyID())
	if letters == nil || slices.ContainsFunc(letters, func(l *wire.Letter) bool { return !letter.Signed(d.Key, l) }) {
		d.Net.Failf("%s sent a bundle whose letters do not prove themselves", d)
	}
	d.Net.Bundled += len(letters)
	for _, l := range letters {
		uploads = append(uploads, &wire.Upload{Letter: *l})
	}
	return uploads
}

// alert sends a text to most of the living, and at times another behind it.
func (s *storm) alert(from *Device) {
	if s.mute || from.Destroyed {
		return
	}
	for range 1 + s.IntN(2) {
		var to []*Device
		for _, d := range s.living() {
			if !s.OneIn(8) && !slices.ContainsFunc(to, func(other *Device) bool { return other.Identity.Name == d.Identity.Name }) {
				to = append(to, d)
			}
		}
		if len(to) > 0 {
			from.SendToAll(to, 16+s.IntN(300)<<(3*s.IntN(2)))
		}
	}
}
