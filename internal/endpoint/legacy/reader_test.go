package legacy

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestAMessageIsShownOnceWhicheverFormComesFirst(t *testing.T) {
	for _, form := range []sealForm{bare, guarded, synthetic} {
		p := newPhone(t)
		s := p.segment(form, old.Header{})
		p.gets(s.letter(1, "first"))
		p.getsAgain(s.resent(1, "first"))
		p.getsAgain(s.resent(2, "second"))
		p.gets(s.letter(2, "second"))
		p.gets(s.letter(3, "third"))
		p.getsAgain(s.resent(2, "second")) // from another backup of its sender
		p.expectShown(0, "first", "second", "third")
	}
}

func TestWhatWasTakenBeforeTheUpgradeIsNotShownAgain(t *testing.T) {
	p := newPhone(t)
	s, untraced := p.segment(guarded, old.Header{}), p.segment(bare, old.Header{})
	p.tookBefore(s, 1, 1)
	p.traceOf(s, "traced")
	p.tookBefore(untraced, 1, 0)
	p.gets(s.letter(1, "traced"))
	p.getsAgain(s.resent(1, "traced"))
	p.gets(untraced.letter(1, "counted"))
	p.getsAgain(untraced.resent(1, "counted"))
	p.gets(s.letter(2, "new"))
	p.expectShown(0, "new")
}

func TestACountStandsInForATraceThatMayHaveExpired(t *testing.T) {
	p := newPhone(t)
	s := p.segment(guarded, old.Header{})
	p.tookBefore(s, 1, 1)
	p.Run(181 * 24 * time.Hour)
	p.getsAgain(s.resent(1, "long ago"))
	p.expectShown(0)
}

func TestTwoTextsInOnePlaceAreBothShown(t *testing.T) {
	p := newPhone(t)
	s := p.segment(synthetic, old.Header{})
	p.tookBefore(s, 1, 1)
	p.traceOf(s, "the copy's")
	p.gets(s.letter(1, "the original's"))
	p.gets(s.letter(2, "one"))
	p.gets(s.letter(2, "another"))
	p.expectShown(0, "the original's", "one", "another")
}

func TestAThiefSuppressesNoOldLetter(t *testing.T) {
	p := newPhone(t)
	s, taken := p.segment(guarded, old.Header{}), p.segment(bare, old.Header{})
	p.tookBefore(taken, 1, 0)
	p.gets(s.unguarded(1, "forged"))
	if p.Knows("bilal", s.place(1).ID()) || p.known[s.place(1).ID()] || p.gets(s.letter(2, "second")) != inbox.Wait {
		t.Error("a letter without a guard has taken the true one's place")
	}
	taken.header.Index = s.header.Index
	p.getsAgain(taken.resent(1, "first")) // the true message, with a place that was taken
	p.gets(s.letter(1, "first"))
	p.gets(s.unguarded(2, "second one, says a thief")) // it has the true one's id
	p.gets(s.letter(2, "second one"))
	p.expectShown(0, "forged", "first", "second one, says a thief", "second one")
}

func TestAThiefsHeaderSkipsNoOldLetter(t *testing.T) {
	p := newPhone(t)
	s := p.segment(guarded, old.Header{})
	p.gets(p.segment(bare, old.Header{Prev: s.id, PrevLast: 1, PrevDone: true}).letter(1, "it was delivered, says a thief"))
	p.gets(s.letter(1, "saved"))
	p.expectShown(1, "it was delivered, says a thief", "saved")
}

func TestTheLettersOfASenderThatWentBackArrive(t *testing.T) {
	p := newPhone(t)
	s := p.segment(synthetic, old.Header{})
	p.gets(s.unguarded(1, "first"))
	p.gets(s.unguarded(2, "second"))
	p.expectShown(0, "first", "second") // beside a dead relay
	p.allReply = true
	p.gets(p.segment(synthetic, old.Header{Prev: s.id, PrevLast: 2}).letter(1, "upgraded again"))
	p.expectShown(0, "first", "second", "upgraded again")
}

// Release 2.0.0 passed over salts and guards, also in a segment that had them.
func TestATextThatHadNoSaltDoesNotComeAgainOnceDeleted(t *testing.T) {
	p := newPhone(t)
	s := p.segment(guarded, old.Header{})
	p.tookBefore(s, 1, 0)
	p.getsAgain(s.resent(1, "deleted"))
	p.gets(s.letter(1, "deleted"))
	p.expectShown(0)
}

func TestALetterThatDoesNotOpenIsRefused(t *testing.T) {
	p := newPhone(t)
	s := p.segment(guarded, old.Header{})
	garbled := (&old.Envelope{Header: s.header, Letter: old.Letter{Number: 1, Body: []byte("not sealed under the segment's key")}}).Wrap(s.from)
	for _, l := range []*wire.Letter{garbled, s.part(1, "a thief's", 0, 2, "part")} {
		if _, err := p.Open(l, p.sender); err == nil {
			t.Errorf("%q opens", l.Seal)
		}
	}
}

func TestALetterWaitsUntilItsPredecessorHasComeOrCannot(t *testing.T) {
	p := newPhone(t)
	s := p.segment(guarded, old.Header{})
	next := p.segment(guarded, old.Header{Prev: s.id, PrevLast: 1})
	if p.gets(next.letter(1, "second")) != inbox.Wait || p.gets(s.letter(2, "a fork")) != inbox.Wait {
		t.Error("a letter has passed the one before it")
	}
	p.gets(s.letter(1, "first"))
	p.gets(next.letter(1, "second"))
	p.allReply = true
	p.gets(next.letter(3, "fourth"))
	p.expectShown(1, "first", "second", "fourth")
}

func TestOnlyTheClaimsOfPlacesThatWereTakenFromThatNameAreAnswered(t *testing.T) {
	p := newPhone(t)
	s := p.segment(guarded, old.Header{})
	p.tookBefore(s, 2, 0)
	if !p.Knows("bilal", s.place(2).ID()) || p.Knows("bilal", s.place(3).ID()) || p.Knows("mallory", s.place(1).ID()) {
		t.Error("it answers the wrong claims")
	}
}

func TestAReplacementIsShownAllButWhatItsPredecessorTookSinceTheUpgrade(t *testing.T) {
	p := newPhone(t)
	s := p.segment(guarded, old.Header{})
	file := label.Attachment{Name: "map", Secret: blob.Secret{Blob: wire.Blob{Size: 5}}}
	written := s.message("its file never came")
	written.Fields = label.Fields{label.Attach([]label.Attachment{file})}
	p.formers[fingerprintOf(s.from.Key, written)] = true
	p.getsAgain(s.resent(3, "its file never came", label.Attach([]label.Attachment{file})))
	p.formers[fingerprintOf(s.from.Key, s.message("taken since"))] = true
	p.getsAgain(s.resent(4, "taken since"))
	p.getsAgain(s.resent(5, "never taken"))
	written = s.message("taken since under another id")
	written.Fields = label.Fields{label.Attach([]label.Attachment{file})}
	withFile := fingerprintOf(s.from.Key, written)
	p.formers[withFile], p.formers[letter.ClaimID(s.from.Key, withFile, file.Blob)] = true, true
	p.getsAgain(s.resent(6, "taken since under another id", label.Attach([]label.Attachment{file})))
	p.expectShown(0, "its file never came", "never taken")
}

func TestNewMailIsNoneOfTheReadersBusiness(t *testing.T) {
	p := newPhone(t)
	if ids := p.AskAbout(&wire.Letter{Form: wire.Boxed}, p.sender, &rows.Message{Body: []byte("new")}); ids != nil {
		t.Errorf("it asks about %x", ids)
	}
}
