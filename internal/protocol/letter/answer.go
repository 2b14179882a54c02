package letter

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

type unsignedAnswer wire.Answer

func (a *unsignedAnswer) Code(c *wire.Coder) { (*wire.Answer)(a).CodeUnsigned(c) }

func answerText(a *wire.Answer) []byte {
	return wire.Marshal(append(make([]byte, 0, 128), answerPrefix...), (*unsignedAnswer)(a))
}

// SignAnswer completes an answer. Store its serial before it leaves, or a crash will look like a rollback.
func SignAnswer(key ed25519.PrivateKey, a *wire.Answer) { a.Sig = curve.Sign(key, answerText(a)) }

// AnswerSigned reports whether the key signed the answer. The caller must know that it is the key which ToKey names.
func AnswerSigned(recipient roster.Key, a *wire.Answer) bool {
	return curve.Verify(recipient, answerText(a), a.Sig[:])
}

// ExtendRun returns the sum of a run of ids, given that of all but the last. The sum of one id is that id.
//
// A recipient signs the sum of the ids that it has taken in a row. So a sender that comes to the same sum has
// the recipient's signature on every id that it put in.
func ExtendRun(sum, next wire.ID) wire.ID {
	hash := sha256.Sum256(slices.Concat([]byte("driftwood/3 run\x00"), sum[:], next[:]))
	return wire.ID(hash[:])
}

// CountedAcks lists the true acks that an owner counts in its reply to a question. WasRecipients must know from elsewhere
// that a card's key has been the recipient's, or a seized cell could acknowledge mail with a key of its own.
func CountedAcks(ask *wire.Ask, f *wire.Reply, wasRecipients func(*card.Card) bool) (acks []wire.Answer) {
	keys := make(map[wire.KeyID]roster.Key)
	for _, data := range f.Cards {
		if c, err := card.Parse(data); err == nil && c.HasKey() && wasRecipients(c) {
			keys[c.KeyID()] = c.Key
		}
	}
	for _, kept := range f.Answers {
		a := kept.Answer
		key, known := keys[a.ToKey]
		relevant := a.Kind != wire.Refused && a.From == ask.From && a.To == ask.To && slices.Contains(ask.IDs, a.Ref.ID)
		if kept.Counts && known && relevant && AnswerSigned(key, &a) {
			acks = append(acks, a)
		}
	}
	return acks
}

// GivenUpMark is the id that a replacement acknowledges once it has word that a long text was given up. The ack's RunSum is
// the id of the message that told it: the notice, or the text itself.
func GivenUpMark(from wire.KeyID, text wire.ID) wire.ID {
	sum := sha256.Sum256(slices.Concat([]byte("driftwood/3 given up\x00"), from[:], text[:]))
	return wire.MarkOf(wire.StartID(sum[:]))
}
