package inbox

import (
	"errors"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// oldAcks is the Legacy of a store that has no old mail under way.
type oldAcks struct {
	Legacy
	listedBy []roster.Key
	suspect  string
}

func (*oldAcks) AskAbout(*wire.Letter, *card.Card, *rows.Message) []wire.ID { return nil }
func (o *oldAcks) Surveys(owner roster.Key) bool                            { return !slices.Contains(o.listedBy, owner) }

func (*oldAcks) OldID(*rows.Message) (id proof.MessageID, resent bool) { return id, false }

func (o *oldAcks) Suspects(from string) (bool, bool) { return o.suspect != "", o.suspect == from }

// startConverted gives a store that had reached position 1 before the upgrade.
func startConverted(t *testing.T) (*rig, *oldAcks) {
	r, acks := newRig(t), new(oldAcks)
	r.legacy = acks
	r.do(func() { rows.LoadCounts(r.Store).NextInbox() })
	r.restart()
	return r, acks
}

func TestAConvertedStoreLearnsThatItWasPutBackBeforeItUsesAPosition(t *testing.T) {
	r, acks := startConverted(t)
	acks.listedBy = []roster.Key{r.a.path.Relay().Key, r.b.path.Relay().Key}
	r.a.says(r.writer("carmen").writes("new"))
	r.wait(second)
	r.has()
	r.do(func() {
		r.in.WentBack()
		r.in.ReportGap("bilal")
		acks.listedBy = append(acks.listedBy, r.c.path.Relay().Key)
	})
	r.wait(second, r.owners()...)
	r.has("new")
	r.Expect(r.in.Last() > 1<<32 && r.in.Gaps()[0].After == 1, "it is at %d, with the gaps %v", r.in.Last(), r.in.Gaps())
	r.Expect(r.in.CheckPosition(4, "") == nil, "a script at a lost position would miss nothing, and may not go on")
}

func TestSilenceDelaysAConvertedStoreOnceAndALateSignVoidsTheLostPositions(t *testing.T) {
	r, _ := startConverted(t)
	carmen := r.writer("carmen")
	r.a.says(carmen.writes("one"))
	r.wait(6 * second)
	r.has("one")
	r.wait(70 * second)
	r.a.says(carmen.writes("two"))
	r.has("one", "two")
	r.restart()
	r.do(r.in.WentBack)
	r.Expect(errors.Is(r.in.CheckPosition(4, ""), report.ErrVoidPosition), "a script at a lost position would skip two messages")
}

func TestOneOwnersOldAckMovesThePositionsAndPutsAGapBeforeTheMail(t *testing.T) {
	r, acks := startConverted(t)
	acks.suspect = "bilal"
	r.a.says(r.writer("bilal").writes("new"))
	r.wait(6 * second)
	gaps := r.in.Gaps()
	r.Expect(len(gaps) == 1 && gaps[0].After == 1 && gaps[0].Unsure, "the gaps are %v", gaps)
	r.Expect(len(r.in.List(4, 9)) == 1, "a script at one of the lost copy's positions skips the message")
}

// oldMail is the Legacy of a store that takes each letter for old mail which was sealed anew.
type oldMail struct{ oldAcks }

var fingerprint = wire.ID{15: 1, 0: 1}

func (*oldMail) AskAbout(*wire.Letter, *card.Card, *rows.Message) []wire.ID {
	return []wire.ID{fingerprint}
}
func (*oldMail) AwaitsOrder(*wire.Letter, *card.Card, Evidence) bool             { return false }
func (*oldMail) IsRepeat(*wire.Letter, *card.Card, *rows.Message, Evidence) bool { return false }
func (*oldMail) Surveys(roster.Key) bool                                         { return false }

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
