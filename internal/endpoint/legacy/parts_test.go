package legacy

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
)

const beginning, ending, long = "The safe house is ", "the mill", "The safe house is the mill"

func (p *phone) diskHas(text string) (found bool) {
	p.Store.Scan(nil, nil, func(_, value []byte) bool {
		found = bytes.Contains(value, []byte(text))
		return !found
	})
	return found
}

func beginABody(t *testing.T) (*phone, *segment) {
	p := newPhone(t)
	s := p.segment(bare, old.Header{})
	p.gets(s.part(1, long, 0, 2, beginning))
	if p.expectShown(0); !p.diskHas(beginning) {
		t.Fatal("the first part has not been kept")
	}
	return p, s
}

func TestPartsAreJoinedAndLeaveNothing(t *testing.T) {
	p, s := beginABody(t)
	p.gets(s.part(1, long, 0, 2, "A rival in that place"))
	p.gets(s.part(2, long, 1, 2, ending))
	p.getsAgain(s.resent(2, long))
	if p.expectShown(0, long); p.diskHas(beginning) {
		t.Error("its first part is still there")
	}
}

func TestABodyThatComesWholeLeavesNoPartOfAnEarlierSealing(t *testing.T) {
	p, s := beginABody(t)
	p.getsAgain(s.resent(2, "The safe word, from a thief who knows the id"))
	if !p.diskHas(beginning) {
		t.Error("another text has erased the part")
	}
	p.getsAgain(s.resent(2, long))
	if p.diskHas(beginning) {
		t.Error("its first part is still there")
	}
}

func TestTheBeginningOfABodyThatNeverEndsCanBeDeleted(t *testing.T) {
	p, s := beginABody(t)
	owners := p.owners
	p.owners = nil
	if p.Run(2 * stalledAfter); p.lastPos != 0 {
		t.Fatal("it was listed while the rest could not have come")
	}
	p.owners = owners
	p.Run(time.Hour)
	var listed rows.Message
	record.Get(p.Store, rows.PositionKey(rows.InboxTable, 1), &listed)
	if shown := listed.Incoming(1); p.lastPos != 1 || listed.Fate != label.Incomplete || shown.From != "bilal" || shown.Body != nil {
		t.Fatalf("%d are listed, the first as %+v", p.lastPos, shown)
	}
	p.hooks.Remove(1)
	if p.diskHas(beginning) {
		t.Error("its first part outlasts the deletion")
	}
	p.gets(s.part(2, long, 1, 2, ending))
	p.expectShown(1)
}

func TestTheRestOfAListedBodyStillCompletesIt(t *testing.T) {
	p, s := beginABody(t)
	p.Run(2 * stalledAfter)
	p.gets(s.part(2, long, 1, 2, ending))
	if p.expectShown(0, long); p.lastPos != 1 || p.diskHas(beginning) {
		t.Error("it was never listed, or is still")
	}
}

func TestAPhoneThatWasRestoredBetweenPartsShowsNoHalfOfABody(t *testing.T) {
	p := newPhone(t)
	s := p.segment(bare, old.Header{})
	p.allReply = true
	p.gets(s.part(2, long, 1, 2, ending))
	p.gets(s.part(3, "Take the south road", 0, 2, "Take the "))
	p.gets(s.part(4, "Take the south road", 1, 2, "south road"))
	if !slices.Equal(p.shown, []string{"Take the south road"}) || p.gaps == 0 {
		t.Errorf("it has shown %q, with %d gaps", p.shown, p.gaps)
	}
}
