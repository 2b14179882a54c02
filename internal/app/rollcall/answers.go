package rollcall

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Neither a phone's clock nor the order of arrival is enough to tell which of a person's answers is the latest, since she may
// have been restored in between. So an answer names those that her device knew of, and a call for help stands until
// some answer is shown to be later.

type answerID [6]byte

const (
	mostNamed    = 16 // earlier answers that one names, and calls for help that a question names
	mostRepeated = 4  // when a device is asked to say its answers again
	mostKept     = 64 // of one person
)

type answer struct {
	id      answerID
	help    bool
	follows []answerID
	atMs    int64
	timed   bool // atMs is by the relays' time; otherwise the caller puts the time of arrival there

	tag   tag
	text  string
	place label.Fields // empty, or a location

	by        wire.KeyID // the phone that gave it
	corrected bool       // a later one is known
	phoneMs   int64      // at the caller, the time of an untimed one by that phone's clock; zero if it cannot be right
	pos       uint64     // at the answerer, of its first message; zero if release 3.0.0 sent that
}

func codeIDs(c *wire.Coder, ids *[]answerID) {
	wire.List(c, ids, 2*mostNamed, func(id *answerID, c *wire.Coder) { c.Fixed(id[:]) })
}

// codeGiven lists what travels in a note.
func (a *answer) codeGiven(c *wire.Coder) {
	c.Fixed(a.id[:])
	c.Flags(&a.help, &a.timed)
	codeIDs(c, &a.follows)
	wire.Int(c, &a.atMs, lastMs)
}

func (a *answer) Code(c *wire.Coder) {
	a.codeGiven(c)
	c.String(&a.text, MaxText)
	a.place.Code(c)
	c.Fixed(a.by[:])
	extended := a.phoneMs != 0 || a.pos != 0 // it is in a list, so More cannot tell
	tagged := a.tag != tag{}
	c.Flags(&a.corrected, &extended, &tagged)
	if extended {
		wire.Int(c, &a.phoneMs, lastMs)
		c.Uint(&a.pos)
	}
	if tagged {
		c.Fixed(a.tag[:])
	}
}

func (a answer) standingHelp() bool { return a.help && !a.corrected }

func (a answer) standingSafe() bool { return !a.help && !a.corrected }

// answers are one person's, the oldest first as far as that is known.
type answers []answer

func (all answers) has(id answerID) bool {
	return slices.ContainsFunc(all, func(a answer) bool { return a.id == id })
}

// add takes an answer that is new. One that has come in its turn, from the phone that holds her name, also corrects
// those that the relays' time shows to be older.
func (all *answers) add(a answer, inTurn bool) {
	place := len(*all)
	for i := range *all {
		held := &(*all)[i]
		switch {
		case slices.Contains(a.follows, held.id), inTurn && a.timed && a.atMs > held.atMs && !slices.Contains(held.follows, a.id):
			held.corrected, place = true, len(*all)
		case slices.Contains(held.follows, a.id):
			a.corrected, place = true, min(place, i)
		case held.atMs > a.atMs && (held.timed || !inTurn): // an untimed one may have been given long before it arrived
			place = min(place, i)
		}
	}
	*all = slices.Insert(*all, place, a)
	if len(*all) > mostKept {
		oldest := max(0, slices.IndexFunc(*all, func(a answer) bool { return !a.standingHelp() }))
		*all = slices.Delete(*all, oldest, oldest+1)
	}
}

// counting is the answer that gives a person her state, or nil.
func (all answers) counting() (latest *answer) {
	for i, a := range slices.Backward(all) {
		if a.standingHelp() {
			return &all[i]
		}
		if latest == nil && !a.corrected {
			latest = &all[i]
		}
	}
	return latest
}

// contested reports whether a call for help and a "safe" both stand, so that only she can say which holds.
func (all answers) contested() bool {
	return slices.ContainsFunc(all, answer.standingHelp) && slices.ContainsFunc(all, answer.standingSafe)
}

// ids lists the newest of the answers that pass a test.
func (all answers) ids(passes func(answer) bool) (ids []answerID) {
	for _, a := range slices.Backward(all) {
		if passes(a) && len(ids) < mostNamed {
			ids = append(ids, a.id)
		}
	}
	return ids
}

// unsettled lists those that her next answer must name to end all doubt.
func (all answers) unsettled() []answerID {
	ids := all.ids(answer.standingHelp)
	if len(ids) > 0 {
		ids = append(ids, all.ids(answer.standingSafe)...)
	}
	return ids[:min(len(ids), mostNamed)]
}

// repeated is those that a device says again.
func (all answers) repeated() answers { return all[max(len(all)-mostRepeated, 0):] }
