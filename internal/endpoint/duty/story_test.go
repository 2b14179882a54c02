package duty

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestStoriesComeOutTheSameInAnyOrder(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var hers story
		var notes []story
		for at := range moment(1 + chance.IntN(mostParts-mostOwnParts)) {
			said := saidAt(at+1, fmt.Sprint("text ", chance.IntN(4)), nil)
			hers.merge(said, mostOwnParts)
			if notes = append(notes, said); chance.IntN(3) == 0 {
				notes = append(notes, hers)
			}
		}
		chance.Shuffle(len(notes), func(i, j int) { notes[i], notes[j] = notes[j], notes[i] })
		var heard story
		for _, n := range slices.Concat(notes, notes) {
			heard.merge(n, mostParts)
		}
		if heard.shown() != hers.shown() {
			t.Fatalf("she has said %q, and a seat shows %q", hers.shown(), heard.shown())
		}
	}
}

func TestAStoryStaysWithinItsBoundsWhateverSpansAStrangerSends(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 2))
	var held story
	for range 5000 {
		sent := story{text: strings.Repeat("é\n", chance.IntN(MaxText/3)>>chance.IntN(10)) + "!"}
		for rest := len(sent.text); rest > 0 && len(sent.spans) < mostParts; rest -= sent.spans[len(sent.spans)-1].bytes + 1 {
			first := moment(chance.IntN(1000))
			sent.spans = append(sent.spans, span{first, first + moment(chance.IntN(3)), min(chance.IntN(6), rest)})
		}
		sent.date(moment(chance.IntN(1000)))
		held.merge(sent, mostParts)
		if err := wire.Unmarshal(wire.Marshal(nil, &held), new(story)); err != nil || held.parts() == nil {
			t.Fatalf("%+v gives %v", held, err)
		}
		if chance.IntN(10) == 0 {
			held.dropUpTo(moment(chance.IntN(1000)))
		}
	}
}

func TestNoHandoverBringsAnotherAddressIntoThePairThatHasHerWords(t *testing.T) {
	c := &call{desks: []string{"security", "hq"}, story: saidAt(1, "at the bridge", nil)}
	for _, said := range []story{{}, saidAt(2, "made up", nil)} {
		c.followPair(telling{note: &note{desks: []string{"security", "rescue"}}, said: said, handed: true}, nil)
		if slices.Contains(c.desks, "rescue") || !slices.Contains(c.desks, "security") {
			t.Errorf("her words would be handed to %v", c.desks)
		}
	}
}
