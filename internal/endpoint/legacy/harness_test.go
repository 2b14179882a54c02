package legacy

import (
	"crypto/rand"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster/rostertest"
)

// These tests seal old letters themselves. Those of package formats open what the releases really sealed.

// A phone is a Reader with as much of an inbox as it needs.
type phone struct {
	*envtest.Rig
	*Reader
	t      *testing.T
	sender *card.Card
	owners []inbox.Way

	known, formers map[wire.ID]bool
	allReply       bool

	shown   []string
	gaps    int
	lastPos uint64
}

func newPhone(t *testing.T) *phone {
	p := &phone{Rig: envtest.New(t, 1), t: t, known: make(map[wire.ID]bool), formers: make(map[wire.ID]bool)}
	identity, err := card.NewIdentity("bilal", rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	p.sender = card.Issue("test", rostertest.NewKey(rand.Reader), identity.Public(), 1)
	p.owners = make([]inbox.Way, len(p.Home().Relays))
	p.Reader = NewReader(p.Env, Hooks{
		Owners: func() []inbox.Way { return p.owners },
		Gap:    func(string) { p.gaps++ },
		Add:    p.list,
		Remove: func(pos uint64) { p.Store.Delete(rows.PositionKey(rows.InboxTable, pos)) },
	})
	return p
}

func (p *phone) list(m *rows.Message) (pos uint64) {
	p.lastPos++
	record.Put(p.Store, rows.PositionKey(rows.InboxTable, p.lastPos), m)
	return p.lastPos
}

// A segment is an old one from the sender to the phone.
type segment struct {
	header old.Header
	id     old.Segment
	secret secret
	from   old.Sender
}

func (p *phone) segment(form sealForm, header old.Header) *segment {
	s := &segment{header: header, from: old.SenderOn(p.sender)}
	s.header.To, s.header.ToKey, s.header.Index = p.Card.Name, p.Card.KeyID(), max(header.Index, uint64(p.Keeper.Now().Unix()))
	to, _ := p.Card.SealPublicKey()
	encapsulate, suffix := curve.EncapsulateMarked, []byte(nil)
	if form == bare {
		encapsulate = curve.Encapsulate
	} else if form == synthetic {
		suffix = []byte{byte(synthetic)}
	}
	var ephemeral [32]byte
	rand.Read(ephemeral[:])
	enc, shared, err := encapsulate(ephemeral, to, append(s.header.Terms([]byte("driftwood/1 box\x00"), s.from.Name, s.from.Key), suffix...))
	if err != nil {
		p.t.Fatal(err)
	}
	s.header.Box, s.secret = append(enc[:], suffix...), secret(shared)
	s.id = s.header.Segment(s.from.Name, s.from.Key)
	return s
}

// An oldText is a message as its old sender had it. Its id is the start of its text.
type oldText string

func (t oldText) id() (id messageID) { copy(id[:], t); return id }

func (t oldText) salt() salt { return salt{1, byte(len(t))} }

func (s *segment) message(text oldText) *rows.Message {
	return &rows.Message{ID: text.id(), SentMs: int64(s.header.Index) * 1000, Body: []byte(text)}
}

func (s *segment) letter(number int, text oldText) *wire.Letter {
	return s.seal(formOf(s.header.Box), number, slices.Concat([]byte{1}, new(text.id())[:], []byte{0, byte(len(text))}, []byte(text)), text.salt())
}

func (s *segment) part(number int, of oldText, part, parts int, data string) *wire.Letter {
	return s.seal(bare, number, slices.Concat([]byte{3}, new(of.id())[:], []byte{byte(parts), byte(part), 0, byte(len(data))}, []byte(data)), salt{})
}

// unguarded is a letter by someone who has the segment's key, and not its secret.
func (s *segment) unguarded(number int, text oldText) *wire.Letter {
	return s.seal(bare, number, slices.Concat([]byte{1}, new(text.id())[:], []byte{0, byte(len(text))}, []byte(text)), salt{})
}

func (s *segment) seal(form sealForm, number int, text []byte, salt salt) *wire.Letter {
	aead, nonce, salted := s.secret.key().cipher(), []byte{11: byte(number)}, slices.Concat(text, salt[:])
	guard := s.secret.guard(number, salted)
	body := map[sealForm][]byte{
		bare:      aead.Seal(nil, nonce, text, nil),
		guarded:   aead.Seal(nil, nonce, slices.Concat(salted, guard), nil),
		synthetic: append(aead.Seal(nil, guard, salted, nil), guard...),
	}[form]
	return (&old.Envelope{Header: s.header, Letter: old.Letter{Number: number, Body: body}}).Wrap(s.from)
}

func (s *segment) place(number int) old.Place { return old.Place{Segment: s.id, Number: number} }

// resent is the message as its converted sender would send it, having once put it in a place.
func (s *segment) resent(number int, text oldText, fields ...label.Field) *rows.Message {
	m := s.message(text)
	m.Fields = fields
	f := former{id: m.ID, salt: text.salt(), fingerprint: fingerprintOf(s.from.Key, m), sealings: []sealing{{place: s.place(number), run: s.header.RunThrough(s.place(number))}}}
	m.Fields = append(m.Fields, label.Field{Kind: label.Former, Value: wire.Marshal(nil, &f)})
	rand.Read(m.LongID[:])
	m.ID = messageID(m.LongID[:])
	return m
}

// tookBefore writes the row that an old program had once it had taken so many of a segment's letters. It had
// true guards for the first few of them.
func (p *phone) tookBefore(s *segment, count, guarded int) {
	record.Put(p.Store, record.Key(inSegmentTable, s.id[:]), &inSegmentRow{count, s.from.Name, s.from.Key, s.header.Index, guarded})
}

func (p *phone) traceOf(s *segment, text oldText) {
	record.Put(p.Store, saltedKey(s.from.Key, s.message(text), text.salt()), &rows.Trace{})
}

// gets gives the phone a converted letter, in its turn.
func (p *phone) gets(l *wire.Letter) inbox.Verdict {
	m, err := p.Open(l, p.sender)
	if err != nil {
		p.t.Fatal(err)
	}
	return p.decide(l, &m)
}

func (p *phone) getsAgain(m *rows.Message) inbox.Verdict {
	return p.decide(&wire.Letter{Form: wire.Boxed, ID: m.LongID}, new(*m))
}

func (p *phone) decide(l *wire.Letter, m *rows.Message) inbox.Verdict {
	asked := p.AskAbout(l, p.sender, m)
	verdict, alsoAck := p.Take(l, p.sender, m, inbox.Evidence{
		Mine:       func(id wire.ID) bool { return p.known[id] },
		Formers:    func(id wire.ID) bool { return p.formers[id] && slices.Contains(asked, id) },
		AllReplied: p.allReply,
	})
	for _, id := range alsoAck {
		p.known[id] = true
	}
	if verdict == inbox.Show {
		p.shown = append(p.shown, string(m.Body))
		if !m.MayRepeat {
			p.t.Errorf("%q has no mark, though a lost copy of the store may have shown it", m.Body)
		}
		if m.Fields.Has(label.Former) || m.LongID != [16]byte{} || m.ID != oldText(m.Body).id() {
			p.t.Errorf("%q is not shown as the old program would have shown it: %+v", m.Body, m)
		}
	}
	return verdict
}

func (p *phone) expectShown(gaps int, texts ...string) {
	p.t.Helper()
	if !slices.Equal(p.shown, texts) || p.gaps != gaps {
		p.t.Errorf("it has shown %q with %d gaps, and not %q with %d", p.shown, p.gaps, texts, gaps)
	}
}
