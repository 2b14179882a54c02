package ops

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestALiarMovesNoCountBeyondWhatAnHonestRelaySays(t *testing.T) {
	ahead := &wire.Census{Shares: []Share{{Version: 2, Devices: 9}, {Version: 1, Devices: 1}}, Held: 9}
	behind := &wire.Census{Shares: []Share{{Version: 2, Devices: 8}, {Version: 1, Devices: 2}}, Held: 8}
	for lie, want := range map[*wire.Census]*wire.Census{
		{Shares: []Share{{Version: 99, Devices: 500, Connected: 500}}, Held: 500}: ahead,
		{Shares: []Share{{Devices: 500}}}:                                         behind,
		{}:                                                                        behind,
	} {
		var counts Counts
		counts.add([]*wire.Census{ahead, lie, behind})
		if !slices.Equal(counts.Shares, want.Shares) || counts.Devices != 10 || counts.Held != int(want.Held) {
			t.Errorf("beside %+v the counts are %+v", lie, counts)
		}
	}
}
