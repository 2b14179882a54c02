package links

import (
	"testing"
	"time"

	"tideline.example/driftwood/roster"
)

func TestARestIsLongOnlyOnceTheStormHasBeen(t *testing.T) {
	r, _, _, _ := atHome(t)
	longestRest := func() (longest time.Duration) {
		for relay := range byte(40) {
			r.noteTurnedAway(roster.Key{1 + relay})
			longest = max(longest, r.turnedAway.restUntil-r.Env.Now())
		}
		return longest
	}
	first := longestRest()
	r.Run(time.Minute)
	later := longestRest()
	r.Expect(first <= 30*second && later > 30*second, "it rests for %v at first, and for %v after a minute", first, later)
}
