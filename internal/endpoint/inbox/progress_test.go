package inbox

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// hoards writes letters that each could be taken at once.
func (w *writer) hoards(texts ...string) (letters []*wire.Deliver) {
	for _, text := range texts {
		letters = append(letters, w.writes(text))
	}
	return letters
}

func TestOldLettersDoNotProlongTheWaitForANewSealing(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	hoard := bilal.hoards("a", "b", "c")
	spoilt := bilal.spoils(bilal.writes("refused"))
	r.b.says(spoilt, bilal.writes("new", after(spoilt)))
	for _, f := range hoard {
		r.a.says(f)
		r.wait(timers.LongestHold/3+second, r.owners()...)
	}
	r.has("a", "b", "c", "new")
}

func TestNewSealingsAreWaitedForWhileTheyCome(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	sound := bilal.hoards("a", "b", "c", "d")
	for _, f := range sound {
		r.a.says(bilal.spoils(f))
	}
	r.a.says(bilal.writes("new", after(bilal.spoils(sound[3]))))
	for _, f := range sound {
		r.wait(timers.LongestHold/2, r.owners()...)
		r.a.says(f)
	}
	r.has("a", "b", "c", "d", "new")
}

func TestOldLettersDoNotProlongAWaitWhileTheOwnersAreAskedAgain(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	unopenable := bilal.hoards("x", "y", "z")
	hoard := bilal.hoards("a", "b", "c")
	r.a.says(bilal.writes("stuck", after(bilal.writes("withheld"))), bilal.writes("new", broken))
	r.wait(second, r.owners()...)
	for i, f := range hoard {
		r.a.says(bilal.spoils(unopenable[i])) // a refusal has the owners list afresh
		r.a.says(f)
		r.wait(timers.LongestHold/3+second, r.owners()...)
	}
	r.has("a", "b", "c", "new")
}

func TestAnOldLetterAtEachWakeDoesNotProlongTheWait(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	hoard := bilal.hoards("a", "b", "c")
	stuck, saved := bilal.writes("stuck", after(bilal.writes("withheld"))), bilal.writes("new", broken)
	for _, f := range hoard {
		r.restart()
		f.Behind = true
		r.a.says(f)
		r.wait(second, r.owners()...)
		r.a.says(stuck)
		r.b.says(saved)
		r.wait(timers.LongestHold/3+second, r.owners()...)
	}
	r.has("a", "b", "c", "new")
}

func TestSavedMailThatComesOverManyWakesIsWaitedFor(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	saved := bilal.hoards("a", "b", "c", "d", "e")
	last := bilal.writes("new", broken)
	for i, f := range saved {
		var list wire.Reply
		for _, f := range saved[i:] {
			list.Earlier = append(list.Earlier, refOf(f))
		}
		r.restart()
		r.a.says(last)
		r.a.replies(list)
		r.b.replies(list)
		r.wait(timers.LongestHold/3, r.c)
		r.a.says(f)
		r.wait(timers.LongestHold/3, r.c)
	}
	r.has("a", "b", "c", "d", "e", "new")
}
