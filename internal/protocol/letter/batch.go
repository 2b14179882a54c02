package letter

import (
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Hashed letter gives both its ref and the check of its signature for one pass over its bytes.
type Hashed struct {
	*wire.Letter
	digest digest
}

// Hash returns nil for nil. The letter must not change afterwards.
func Hash(l *wire.Letter) *Hashed {
	if l == nil {
		return nil
	}
	return &Hashed{l, digestOf(l)}
}

// Ref is RefOf the letter.
func (h *Hashed) Ref() wire.Ref { return h.digest.ref(h.Letter) }

func (h *Hashed) signedText() []byte {
	if h.Form == wire.Shared {
		return signedTextOf(h.Letter)
	}
	return h.digest.signedText()
}

// EachSigned is Signed for each of some letters, with its sender's key, at less cost.
func EachSigned(senders []roster.Key, letters []*Hashed) []bool {
	good := make([]bool, len(letters))
	batch, places := make([]curve.Signed, 0, len(letters)), make([]int, 0, len(letters))
	for i, l := range letters {
		if l.Form == wire.Converted {
			good[i] = Signed(senders[i], l.Letter)
		} else if text := l.signedText(); text != nil {
			batch, places = append(batch, curve.Signed{Key: senders[i], Text: text, Sig: l.Sig}), append(places, i)
		}
	}
	for i, signed := range curve.VerifyEach(batch) {
		good[places[i]] = signed
	}
	return good
}

// EachAnswerSigned is AnswerSigned for each of some answers, with its recipient's key, at less cost.
func EachAnswerSigned(recipients []roster.Key, answers []*wire.Answer) []bool {
	batch := make([]curve.Signed, len(answers))
	for i, a := range answers {
		batch[i] = curve.Signed{Key: recipients[i], Text: answerText(a), Sig: a.Sig}
	}
	return curve.VerifyEach(batch)
}
