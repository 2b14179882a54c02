package inbox

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestTwoSilentOwnersDelayMailOnceAndNotEachLetter(t *testing.T) {
	r := start(t)
	r.goBack()
	bilal := r.writer("bilal")
	var texts []string
	var last wire.Ref
	pushMore := func() {
		for range 20 {
			texts = append(texts, fmt.Sprint(len(texts)))
			f := bilal.writes(texts[len(texts)-1], again, func(l *wire.Letter) { l.After = last })
			r.a.says(f)
			last = refOf(f)
		}
	}
	pushMore()
	r.wait(timers.LongestHold-5*second, r.a)
	r.has()
	r.wait(10*second, r.a)
	r.has(texts...)
	pushMore()
	r.wait(second, r.a)
	r.has(texts...)

	// Once they have replied again, one owner's word is no longer enough.
	r.wait(second, r.owners()...)
	r.wait(timers.LongestHold)
	pushMore()
	r.wait(10*second, r.a)
	r.has(texts[:40]...)
}
