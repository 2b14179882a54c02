package inbox

import (
	"cmp"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A restored sender does not know which keys its lost store had used, so a send that is repeated there is a message
// with another id. The recipient knows such a resend by its gist, and acknowledges it without showing it.
//
// The first message's files may never have left the lost store, so those of a resend become its stand-ins (standins.go).

const (
	// resendsWithin is less than the time for which a sender remembers a key. After that the key may serve again.
	resendsWithin = 150 * 24 * time.Hour
	// mostStandIns bounds how often a sender can have one message's files hashed.
	mostStandIns = 4
)

// A firstSend is the note in a gist's trace.
type firstSend struct {
	sentMs   int64
	standIns uint64
	by       wire.Date // it was written no later
	timed    bool      // its letter says that relays timed it then
	came     wire.Date // when it was taken
}

func (v *firstSend) Code(c *wire.Coder) {
	c.Count(&v.sentMs)
	c.Uint(&v.standIns)
	if c.More() {
		v.by.Code(c)
		c.Flags(&v.timed)
	}
	if c.More() {
		v.came.Code(c)
	}
}

func (in *Inbox) sendOf(m *rows.Message) firstSend {
	return firstSend{sentMs: m.SentMs, by: cmp.Or(m.WrittenAt, in.now()), timed: m.WrittenAt != 0, came: in.now()}
}

// mayBeResentAs reports whether a message is soon enough after this one to be its resend. The senders' clocks count only where the relays' time
// proves nothing, and the answer is then sure only if the two agree.
func (v *firstSend) mayBeResentAs(next firstSend) (soon, sure bool) {
	byClocks := next.sentMs-v.sentMs <= resendsWithin.Milliseconds()
	if v.by == 0 {
		return byClocks, true
	}
	soon = next.by <= v.by.Add(resendsWithin)
	if !soon && next.by <= v.came.Add(resendsWithin) {
		return false, false // a clock that was set while the first waited to leave makes it seem older
	}
	return soon, soon == byClocks || (soon && v.timed) || (!soon && next.timed)
}

// gistKey is nil for a message that cannot have a resend.
func gistKey(m *rows.Message) []byte {
	if gist := label.Gist(m.Fields, m.Body); gist != nil && readable(m) {
		return rows.GistKey(m.Peer, gist)
	}
	return nil
}

func (in *Inbox) noteGist(key []byte, pos uint64, first firstSend) {
	if key != nil {
		in.env.PutTrace(key, rows.Trace{Positions: []uint64{pos}, Note: wire.Marshal(nil, &first)}, nil)
	}
}

// NoteLostGists leaves an empty trace for each gist among some rows that damage has taken, since the store's report of that ends after a week.
// If the report cannot name them all, its date is kept.
func (in *Inbox) NoteLostGists(keys [][]byte) {
	if now := in.now(); in.index.MayHaveLost(nil) && in.env.Store.Take(forSending) {
		record.Put(in.env.Store, lostUnnamedGists.Key(), &now)
	}
	for _, key := range keys {
		if key[0] == rows.GistTable && in.env.Store.Get(key) == nil && in.env.Store.Take(forSending) {
			in.env.PutTrace(key, rows.Trace{}, nil)
		}
	}
}

const lostUnnamedGists rows.Rewind = 'g'

func (in *Inbox) mayHaveLostGist(key []byte) bool {
	var at wire.Date
	return in.index.MayHaveLost(key) || (record.Get(in.env.Store, lostUnnamedGists.Key(), &at) && in.now() < at.Add(resendsWithin))
}

// isResend is absorbResend for a letter that comes outside its sender's order, and so is not put to Legacy.
func (in *Inbox) isResend(h *held) bool { return in.hasShownOld(&h.message) || in.absorbResend(h) }

// absorbResend reports whether a message only repeats one that has been shown. One without its text cannot be compared.
func (in *Inbox) absorbResend(h *held) bool {
	var trace rows.Trace
	var note firstSend
	m, key := &h.message, gistKey(&h.message)
	if written, timing := letter.Writing(h.letter); timing == letter.Timed && h.letter.Form != wire.Converted && !in.isDatedAhead(h.letter) {
		m.WrittenAt = written
	}
	if key == nil || m.Fate == label.Incomplete {
		return false
	}
	if found := record.Get(in.env.Store, key, &trace); !found || len(trace.Positions) == 0 {
		m.MayRepeat = m.MayRepeat || (h.keyMark.resent && (found || in.mayHaveLostGist(key)))
		return in.lostStoreShowed(h)
	}
	record.Read(trace.Note, &note)
	if soon, sure := note.mayBeResentAs(in.sendOf(m)); !soon || !sure {
		m.MayRepeat = m.MayRepeat || !sure
		return false
	}
	var first rows.Message
	pos, files := trace.Positions[0], m.Fields.Attachments()
	if len(files) == 0 || !in.find(pos, &first) {
		return true
	}
	if note.standIns++; note.standIns > mostStandIns || in.files.standIns(pos) != nil {
		m.MayRepeat = true
		return false
	}
	in.noteGist(key, pos, note)
	for i, a := range files {
		if first.Skips(i) {
			files[i] = label.Attachment{}
			continue
		}
		in.files.Named(h.from.Key, a.Blob)
		in.files.Hold(a.Blob, m.Peer, pos)
	}
	in.files.putStandIns(pos, files)
	in.reviewLife(pos)
	return true
}
