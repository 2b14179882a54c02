package blobstore

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func TestAllSendersStagesTogetherHaveABound(t *testing.T) {
	greedy, modest := roster.Key{1}, roster.Key{2}
	s := new(Store)
	for range mostStages - stagesAssured {
		s.stages.Add(roster.Key{3}, new(stage))
	}
	for size := range int64(stagesAssured) {
		s.stages.Add(greedy, &stage{blob: wire.Blob{Size: 1 + size}})
	}
	staged, another := wire.Blob{Size: 1}, wire.Blob{Size: 1000}
	if s.mayStage(greedy, another) {
		t.Error("a sender adds to its stages without end")
	}
	if !s.mayStage(greedy, staged) || !s.mayStage(modest, another) {
		t.Error("a sender cannot go on with an upload, or is kept out by others")
	}
}
