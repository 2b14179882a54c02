package outbox

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

var rollCall = parcel{body: make([]byte, 500), fields: label.Fields{{Kind: label.RollCall}}}

func TestUrgentMailIsUploadedBeforeOtherNamesMail(t *testing.T) {
	r := start(t)
	for i := range 100 {
		r.enrolAs(fmt.Sprint("staff", i), 1)
	}
	for i := range 100 {
		r.enter(fmt.Sprint("staff", i), parcel{body: make([]byte, 500)})
	}
	r.enter("bilal", rollCall)
	first := r.uploads()
	r.Expect(len(first) < 50, "%d letters fit the window", len(first))
	r.vouchFor(first[0], 0, 1)
	next := r.uploads()[0].Letter.To
	r.Expect(next == "bilal", "the next letter is to %s", next)
}

func TestTheCardForUrgentMailIsLookedUpFirst(t *testing.T) {
	r := start(t)
	for i := range 500 {
		r.enter(fmt.Sprint("staff", i), parcel{})
	}
	r.enter("staff499", rollCall)
	r.Expect(len(only[*wire.Lookup](r.sent())) < 250, "all the look-ups fit the window")
	r.enrolAs("staff0", 1)
	next := only[*wire.Lookup](r.sent())[0].Name
	r.Expect(next == "staff499", "the next look-up is of %s", next)
}
