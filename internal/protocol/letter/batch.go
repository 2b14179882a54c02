package letter

import (
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// EachSigned is Signed for each of some letters, with its sender's key, at less cost.
func EachSigned(senders []roster.Key, letters []*wire.Letter) []bool {
	good := make([]bool, len(letters))
	batch, places := make([]curve.Signed, 0, len(letters)), make([]int, 0, len(letters))
	for i, l := range letters {
		if l.Form == wire.Converted {
			good[i] = Signed(senders[i], l)
		} else if text := signedTextOf(l); text != nil {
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
