package inbox

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// oldMail is the Legacy of a store that takes each letter for old mail which was sealed anew.
type oldMail struct{ Legacy }

var fingerprint = wire.ID{15: 1, 0: 1}

func (*oldMail) AskAbout(*wire.Letter, *card.Card, *rows.Message) []wire.ID {
	return []wire.ID{fingerprint}
}
func (*oldMail) IsRepeat(*wire.Letter, *card.Card, *rows.Message, Evidence) bool { return false }
func (*oldMail) OldID(*rows.Message) (id proof.MessageID, resent bool)           { return id, false }

func (*oldMail) Take(*wire.Letter, *card.Card, *rows.Message, Evidence) (Verdict, []wire.ID) {
	return Show, []wire.ID{fingerprint}
}

func startWithOldMail(t *testing.T) *rig {
	r := newRig(t)
	r.legacy = new(oldMail)
	r.restart()
	return r
}

func TestAnOldMessagesFileIsAlsoAcknowledgedUnderItsFingerprint(t *testing.T) {
	r := startWithOldMail(t)
	var file label.Attachment
	r.do(func() {
		sealed, _ := r.in.files.shelf.Seal([]byte("map"))
		file.Secret = sealed.Secret
	})
	bilal := r.writer("bilal")
	r.comes(bilal.seals(label.Label{Fields: label.Fields{label.Attach([]label.Attachment{file})}}))
	claim := letter.ClaimID(bilal.card.Key, fingerprint, file.Blob)
	r.Expect(slices.Contains(append(r.a.answers(claim), r.b.answers(claim)...), wire.FileCame), "the owners have no such ack")
}

func TestAnOldBackupsTextIsNotLateBehindAConvertedLetter(t *testing.T) {
	r := startWithOldMail(t)
	r.do(func() {
		r.in.ledger.putCorrespondent("bilal", correspondent{highest: old.LastDate, last: wire.ID{1}, tip: wire.ID{1}})
	})
	r.comes(r.writer("bilal").writes("correction", broken, func(l *wire.Letter) { letter.SetWriting(l, 2, letter.Timed, 0) }))
	r.has("correction")
}
