package links

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestASourceThatWasGivenUpMaySendWhatItWasAskedForAndNoMore(t *testing.T) {
	for chunks, keepsLink := range map[int]bool{100: true, 200: false} {
		r, a, b, c := atHome(t)
		r.thin()
		a.Send(&wire.Fetch{Handle: 1, Until: 100})
		a.Send(&wire.Fetch{Handle: 1}) // the download turns to another relay
		a.Send(&wire.Fetch{Handle: 1, Stop: true})
		r.bring(a, chunks*wire.ChunkSize)
		r.keep(4*second, b, c)
		r.Expect(a.closed != keepsLink, "after %d chunks, closed is %v", chunks, a.closed)
	}
}

// A busy device reads far ahead of the frames that it has looked at, so the lead is always in debt just after a read.
func TestARelayThatPaysForEachReadIsNeverBanned(t *testing.T) {
	r, a, _, _ := atHome(t)
	for range 1000 {
		linkOf(a).Read += 1 << 20
		r.Heard(a)
		r.Run(milli)
		a.Account(&wire.Deliver{}, NewLetter)
	}
	r.Expect(!a.closed, "the relay has lost its link")
}

// Another relay's chunks can move the download on by many grants while this one's are all still on their way.
func TestASourceThatWasOvertakenMaySendEveryGrantThatItHadNotFilled(t *testing.T) {
	for brought, keepsLink := range map[int]bool{0: true, 150: false} {
		r, a, b, c := atHome(t)
		r.thin()
		for from := 0; from < 200; from += 20 {
			a.Send(&wire.Fetch{Handle: 1, From: from, Until: from + 20})
		}
		a.NoteChunks(&wire.Chunks{Handle: 1, First: brought})
		a.Send(&wire.Fetch{Handle: 1, Stop: true})
		r.bring(a, 200*wire.ChunkSize)
		r.keep(4*second, b, c)
		r.Expect(a.closed != keepsLink, "with %d chunks brought before, closed is %v", brought, a.closed)
	}
}

// After a break, the chunks of an open download come ahead of those of one that has stopped.
func TestWantedChunksDoNotUseUpWhatIsAllowedForUnwantedOnes(t *testing.T) {
	for unwanted, keepsLink := range map[int]bool{100: true, 200: false} {
		r, a, b, c := atHome(t)
		r.thin()
		a.Send(&wire.Fetch{Handle: 1, Until: 100})
		a.Send(&wire.Fetch{Handle: 2, Until: 100})
		a.Send(&wire.Fetch{Handle: 1, Stop: true})
		for range 5 {
			r.bring(a, 20*wire.ChunkSize)
			a.Earned()
		}
		r.bring(a, unwanted*wire.ChunkSize)
		r.keep(4*second, b, c)
		r.Expect(a.closed != keepsLink, "after %d unwanted chunks, closed is %v", unwanted, a.closed)
	}
}
