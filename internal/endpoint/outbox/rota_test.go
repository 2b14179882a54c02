package outbox

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// writeToMany enters a parcel for each of so many new names, and returns the letters that fit the window.
func (r *rig) writeToMany(names int, p parcel) []*wire.Upload {
	for i := range names {
		name := fmt.Sprint("staff", i)
		r.parts.Cards.Check(r.issue(name, 1, r.enroller).card)
		r.enter(name, p)
	}
	for r.settle(); len(r.sealing.line) > 0; {
		r.settle()
	}
	return r.uploads()
}

func TestTheWorkForOneReceiptDoesNotGrowWithTheRecipients(t *testing.T) {
	const receipts = 100
	for _, names := range []int{1000, 40_000} {
		r := start(t)
		flying := r.writeToMany(names, parcel{body: make([]byte, 1100)})
		before := r.transmitter.looks
		for range receipts {
			r.vouchFor(flying[0], 0, 1)
			flying = append(flying[1:], r.uploads()...)
		}
		looks := r.transmitter.looks - before
		r.Expect(looks < 10*receipts && before < 4*names, "among %d names, filling the window took %d looks, and %d receipts %d", names, before, receipts, looks)
	}
}

func TestACallForHelpIsUploadedBeforeARollCall(t *testing.T) {
	r := start(t)
	flying := r.writeToMany(100, rollCall)
	r.enter("bilal", parcel{body: make([]byte, 500), fields: label.Fields{{Kind: label.Duty}}})
	r.settle()
	r.vouchFor(flying[0], 0, 1)
	next := r.uploads()[0].Letter.To
	r.Expect(next == "bilal", "the next letter is to %s", next)
}

func TestTheCardsForACallAndForALoneTextAreLookedUpBeforeAList(t *testing.T) {
	for name, c := range map[string]struct{ many, one parcel }{
		"a call behind a roll call": {rollCall, parcel{fields: label.Fields{{Kind: label.Duty}}}},
		"a text behind a list":      {parcel{post: proof.MessageID{1}}, parcel{}},
	} {
		r := start(t)
		for i := range 500 {
			r.enter(fmt.Sprint("staff", i), c.many)
		}
		r.enter("chen", c.one)
		r.sent()
		r.enrolAs("staff0", 1)
		next := await[*wire.Lookup](r, 30*second).Name
		r.Expect(next == "chen", "%s: the next look-up is of %s", name, next)
	}
}
