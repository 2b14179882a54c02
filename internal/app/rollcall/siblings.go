package rollcall

import (
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A device tells its user's other devices how she has answered on it. They then stop asking her, and give no "safe" while
// its call for help stands: the caller would go on showing that, and she would believe that she had ended it.

// ErrHelpElsewhere refuses such a "safe".
var ErrHelpElsewhere = fmt.Errorf("%w: you have called for help on another device, and only that one can end the call", ErrInvalid)

// siblingNote is a kind of note that earlier releases ignore.
const siblingNote = answerNote + 1

// A word is one device's latest answer in a call.
type word struct {
	call           id
	answered, help bool
	by             wire.KeyID // only in the row
}

func (w *word) Code(c *wire.Coder) {
	kind := siblingNote
	wire.Int(c, &kind, siblingNote)
	c.Require(kind == siblingNote)
	c.Fixed(w.call[:])
	c.Flags(&w.answered, &w.help)
	c.Fixed(w.by[:])
}

func wordKey(i id, name string) []byte { return append(record.Key(rows.SiblingTable, i[:]), name...) }

func (s *Set) tellSiblings(c *call, p *peer, siblings ...string) {
	if (len(p.answers) == 0 && !p.withdrawn) || s.Outbox.MayKeep(0, max(len(siblings), 1)) != nil {
		return
	}
	w := word{call: c.id, answered: len(p.answers) > 0, help: needsHelp(c, p)}
	for _, name := range siblings {
		s.Outbox.SendFields(proof.MessageID{}, name, nil, label.Fields{{Kind: label.RollCallNote, Value: wire.Marshal(nil, &w)}})
	}
}

// takeWord may come ahead of the question.
func (s *Set) takeWord(m *rows.Message, field *label.Field, by wire.KeyID) {
	var w word
	if m.Person() != s.Persons.Own() || m.Peer == s.Env.Identity.Name || wire.Unmarshal(field.Value, &w) != nil || (m.Late && !w.help) {
		return
	}
	w.by = by
	record.Put(s.Env.Store, wordKey(w.call, m.Peer), &w)
	if c := s.byID[w.call]; c != nil {
		s.touch(c)
	}
}

// elsewhere returns the other device whose answer tells most, if any has one. A revoked one has no say.
func (s *Set) elsewhere(c *call) (name string, help bool) {
	if len(s.Persons.Siblings()) == 0 {
		return "", false
	}
	prefix := wordKey(c.id, "")
	for key, w := range record.Values[word](s.Env.Store, prefix, nil) {
		if from := string(key[len(prefix):]); w.answered && !help && slices.Contains(s.Persons.Siblings(), from) && s.Cards.View(from).Holds(w.by) {
			name, help = from, w.help
		}
	}
	return name, help
}

// forgetWords erases them all, or only those that are no calls for help.
func (s *Set) forgetWords(c *call, all bool) {
	var keys [][]byte
	for key, w := range record.Values[word](s.Env.Store, wordKey(c.id, ""), nil) {
		if all || !w.help {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		s.Env.Store.Delete(key)
	}
}
