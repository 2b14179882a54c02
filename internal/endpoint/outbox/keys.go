package outbox

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A send's key leaves a trace, which outlasts its messages. The hash that tells a repeat from another
// message under the same key goes with each message, since a guess could be tested against it. After
// that, only what the trace notes can be compared.
//
// A send to a list leaves a trace for each name, and one for the list. A key serves one text, whichever
// way it is sent.

// These take the hash's place when a message that was not delivered is deleted.
var cancelledSum, abandonedSum = []byte{0}, []byte{1}

const erasedReason = "the message that was first sent under this id has been erased, so its text could not be compared with this one; nothing new was sent"

func namedKey(key, name string) string { return key + "\x00" + name }

func listKey(key string) string { return namedKey(key, "") }

// onceField lets a recipient know a repeat that another copy of this device sends. Mail to itself only says that it has a key,
// since this device would otherwise hold all that it takes to test a guess at a deleted text.
func (o *Outbox) onceField(to string, terms report.Terms) label.Fields {
	if terms.Key == "" {
		return nil
	}
	if to == o.env.Identity.Name {
		return label.Fields{{Kind: label.Forgetful}}
	}
	mac := hmac.New(sha256.New, o.env.Identity.Key.Seed())
	mac.Write([]byte("driftwood/3 send tag\x00" + to + "\x00" + terms.Key))
	var sums [][sha256.Size]byte
	for _, file := range terms.Attachments {
		sums = append(sums, file.Sum)
	}
	fields := label.Fields{label.SentOnce(label.SendTag(mac.Sum(nil)), sums)}
	if o.parts.Breaks() > 0 {
		fields = append(fields, label.Field{Kind: label.Forgetful})
	}
	return fields
}

// A keyUse is what a key was first used for.
type keyUse struct {
	first uint64 // the position of its first message

	// Release 2.0.0 noted none of these.
	count     uint64 // of its messages, which lie side by side; zero if nothing is noted
	to, shape [4]byte
	id        []byte
	post      proof.MessageID
}

func (u *keyUse) Code(c *wire.Coder) {
	c.Uint(&u.count)
	c.Fixed(u.to[:])
	c.Fixed(u.shape[:])
	c.Bytes(&u.id)
	c.Fixed(u.post[:])
}

func tag(parts ...any) [4]byte {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return [4]byte(sum[:])
}

// shapeOf tells most other messages from this one, and has nothing of what it says.
func shapeOf(body []byte, terms report.Terms) [4]byte {
	return tag(terms.Key, len(body)%64, lifeOf(terms), terms.ReplyTo != "", terms.Location != nil, len(terms.Attachments))
}

func lifeOf(terms report.Terms) time.Duration { return fieldsOf(terms).Life() }

// sumOf reads a large body only once, however many names it goes to.
func (o *Outbox) sumOf(to string, body []byte, terms report.Terms) []byte {
	if len(body) > wire.MaxPart {
		return plainSum(to+"\x01", o.bodies.digest(body), terms)
	}
	return plainSum(to, body, terms)
}

// plainSum is also what the first release stored, for a body of any size.
func plainSum(to string, body []byte, terms report.Terms) []byte {
	sum := sha256.New()
	sum.Write(append([]byte(to), 0))
	sum.Write(body)
	if terms.Location != nil {
		sum.Write(terms.Location.Field().Value)
	}
	for _, file := range terms.Attachments {
		sum.Write(append(file.Sum[:], file.Name...))
	}
	return sum.Sum(nil)
}

func sumKey(pos uint64) []byte { return rows.PositionKey(rows.SentSumTable, pos) }

// forgetSum follows the deletion of a message.
func (o *Outbox) forgetSum(pos uint64, row *rows.Message, isReached bool) {
	switch keyed := !isReached && o.env.Store.Get(sumKey(pos)) != nil; {
	case keyed && row.Lost:
		o.env.Store.Put(sumKey(pos), abandonedSum)
	case keyed && row.Cancelled:
		o.env.Store.Put(sumKey(pos), cancelledSum)
	default:
		o.env.Store.Delete(sumKey(pos))
	}
}

// remember notes that the newest messages, from first on, were sent under some keys.
func (o *Outbox) remember(first uint64, row *rows.Message, to string, body []byte, terms report.Terms, keys ...string) {
	use := keyUse{count: o.parts.Counts.Outbox() + 1 - first, to: tag(terms.Key, to), shape: shapeOf(body, terms), id: row.ShownID(), post: row.Post}
	sum := o.sumOf(to, body, terms)
	for i := range use.count {
		o.env.Store.Put(sumKey(first+i), sum)
	}
	for _, key := range keys {
		trace := rows.Trace{Positions: []uint64{first}, Note: wire.Marshal(nil, &use)}
		o.env.PutTrace(rows.SendKey(key), trace, func(old *rows.Trace) bool {
			return o.env.Store.Get(sumKey(old.Positions[0])) != nil || o.parts.Index.HasPost(useOf(old).post)
		})
	}
}

func useOf(trace *rows.Trace) (use keyUse) {
	if len(trace.Note) > 0 {
		record.Read(trace.Note, &use)
	}
	use.first = trace.Positions[0]
	return use
}

func (o *Outbox) use(key string) (use keyUse, found bool) {
	var trace rows.Trace
	if key == "" || !record.Get(o.env.Store, rows.SendKey(key), &trace) {
		return use, false
	}
	return useOf(&trace), true
}

// useFor finds the earlier use of a key that a send to a name or a team would repeat, or clash with.
func (o *Outbox) useFor(key, to string, listed bool) (use keyUse, found bool) {
	if key == "" {
		return use, false
	}
	if use, found = o.use(namedKey(key, to)); found {
		return use, true
	}
	use, found = o.use(key)
	if !found || !listed {
		return use, found
	}
	m, held := o.survivor(use)
	return use, (held && m.Conversation() == to) || (!held && use.to == tag(key, to))
}

// SentUnder reports whether a send to a name or a team would store nothing, because its key has been used.
func (o *Outbox) SentUnder(key, to string, listed bool) bool {
	_, found := o.useFor(key, to, listed)
	return found
}

// KeyUsed reports whether a message to one name or team was sent under the key.
func (o *Outbox) KeyUsed(key string) bool {
	_, found := o.use(key)
	return found
}

// An entry is a row of the outbox, with its position.
type entry struct {
	pos uint64
	rows.Message
}

func (o *Outbox) entryAt(pos uint64) (entry, bool) {
	row, found := o.rowAt(pos)
	return entry{pos, row}, found
}

// survivor finds a message of a use that is still in the outbox.
func (o *Outbox) survivor(use keyUse) (entry, bool) {
	if m, found := o.entryAt(use.first); found || use.count == 1 {
		return m, found
	}
	return o.entryAt(o.parts.Index.NextOfPost(use.first))
}

// isText reports whether a message has this text and these terms.
func (o *Outbox) isText(m *entry, body []byte, terms report.Terms) bool {
	sent, to := m.Outgoing(m.pos, report.Queued), m.Conversation()
	replyTo, _ := rows.ParseShownID(terms.ReplyTo)
	if sent.Size != len(body) || m.Fields.AskedLife() != lifeOf(terms) || sent.ReplyTo != hex.EncodeToString(replyTo) {
		return false
	}
	sum := o.env.Store.Get(sumKey(m.pos))
	return len(sum) != sha256.Size || bytes.Equal(sum, o.sumOf(to, body, terms)) || bytes.Equal(sum, plainSum(to, body, terms))
}

// mayServe reports whether nothing shows a key's use to have been for another text.
func (o *Outbox) mayServe(use keyUse, body []byte, terms report.Terms) bool {
	m, held := o.survivor(use)
	if !held && use.post != noPost {
		m, held = o.entryAt(o.parts.Index.FirstOfPost(use.post))
	}
	if held && !m.Erased {
		return o.isText(&m, body, terms)
	}
	return use.count == 0 || use.shape == shapeOf(body, terms)
}

// PostFor returns the id for the messages of a send to a list. A key keeps its post, so that a list may
// be sent again with more names.
func (o *Outbox) PostFor(names []string, body []byte, terms report.Terms) (proof.MessageID, error) {
	if terms.Key == "" {
		return o.newPost(), nil
	}
	list, repeated := o.use(listKey(terms.Key))
	// Release 2.0.0 left a trace only for each name.
	for i := 0; i < len(names) && !repeated; i++ {
		if use, found := o.use(namedKey(terms.Key, names[i])); found {
			m, held := o.survivor(use)
			use.post = m.Post
			list, repeated = use, held
		}
	}
	single, sent := o.use(terms.Key)
	switch {
	case repeated && !o.mayServe(list, body, terms), sent && !o.mayServe(single, body, terms):
		return proof.MessageID{}, report.ErrKeyReused
	case repeated:
		return list.post, nil
	}
	return o.newPost(), nil
}

// keysFor lists the keys under which a new message to one name is remembered.
func (o *Outbox) keysFor(to string, listed bool, body []byte, terms report.Terms) ([]string, error) {
	if terms.Key == "" {
		return nil, nil
	}
	list, served := o.use(listKey(terms.Key))
	switch {
	case served && !listed && !o.mayServe(list, body, terms):
		return nil, report.ErrKeyReused
	case served:
		return []string{namedKey(terms.Key, to)}, nil
	case listed:
		return []string{namedKey(terms.Key, to), listKey(terms.Key)}, nil
	}
	return []string{terms.Key}, nil
}

// repeat answers a send whose key is known, with a message of its first use as that is on disk.
func (o *Outbox) repeat(use keyUse, to string, body []byte, terms report.Terms, done func(report.Outgoing, error)) {
	m, held := o.survivor(use)
	toAnother := (held && m.Conversation() != to) || (!held && use.count > 0 && use.to != tag(terms.Key, to))
	if toAnother || !o.mayServe(use, body, terms) {
		done(report.Outgoing{}, report.ErrKeyReused)
		return
	}
	o.parts.Index.EndDraft(to, terms)
	o.env.Store.Sync(func() {
		if m, held := o.survivor(use); held {
			done(o.describeRow(m.pos, &m.Message), nil)
			return
		}
		sent := report.Outgoing{Pos: use.first, ID: hex.EncodeToString(use.id), To: to, State: report.Delivered, Size: len(body), Erased: true, Reason: erasedReason}
		for i := range max(use.count, 1) {
			switch sum := o.env.Store.Get(sumKey(use.first + i)); {
			case bytes.Equal(sum, cancelledSum):
				sent.State = max(sent.State, report.Cancelled)
			case bytes.Equal(sum, abandonedSum), !o.ledger().has(use.first + i):
				sent.State = report.Abandoned
			}
		}
		done(sent, nil)
	})
}
