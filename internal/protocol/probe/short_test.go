package probe

import (
	"testing"

	"tideline.example/driftwood/roster"
)

func TestAShortQuestionBringsTheSizeForItsRank(t *testing.T) {
	key := roster.Key{1}
	for _, rank := range []uint64{0, 47, largestShortNumber} {
		for _, size := range []int{0, 1, 300, largestUpdate, 4 * largestUpdate} {
			request, read := newShortSealer(key).question(rank, random)
			answer := Answerer(key, func(asked uint64) []byte {
				if asked != rank {
					t.Errorf("rank %d came as %d", rank, asked)
				}
				return make([]byte, size)
			}, random)(request)
			if got, ok := read(answer); !ok || got != min(size, largestUpdate+1) || len(answer) > len(request) {
				t.Errorf("%d bytes came as %d (%v), in %d bytes for %d", size, got, ok, len(answer), len(request))
			}
		}
	}
}

func TestAShortAnswerServesOnlyItsOwnQuestion(t *testing.T) {
	key := roster.Key{1}
	answerer := Answerer(key, serving(nil), random)
	request, read := newShortSealer(key).question(47, random)
	earlier, _ := newShortSealer(key).question(47, random)
	foreign, _ := newShortSealer(roster.Key{2}).question(47, random)
	for name, datagram := range map[string][]byte{"an echo": request, "an earlier answer": answerer(earlier), "a cut one": answerer(request)[1:]} {
		if _, ok := read(datagram); ok {
			t.Errorf("%s passed for the answer", name)
		}
	}
	if answerer(foreign) != nil || answerer(answerer(request)) != nil {
		t.Error("another relay's question, or an answer, was answered")
	}
}
