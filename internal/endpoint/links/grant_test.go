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
