package outbox

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A recipient whose backup has only the first message could otherwise not tell that it lacks the second.
func TestALetterFollowsAMessageThatWasAcknowledgedOutOfTurn(t *testing.T) {
	r := start(t)
	letters := r.write("one", "two")
	r.answer(r.bilal, wire.Acked, letters[1])
	next := r.write("three", "four")
	three, four := next[0].Letter, next[1].Letter
	r.Expect(three.After == refOf(letters[0]) && three.Follows == letters[1].Letter.ID.Short(), "the next letter follows %x", three.Follows)
	r.Expect(four.Follows == wire.ShortID{}, "the one after that follows %x", four.Follows)
}

func TestNoMessageIsWrittenBeforeOneThatIsDelivered(t *testing.T) {
	r := start(t)
	r.tellTime(3, time.Hour)
	first := r.write("one")[0]
	r.answer(r.bilal, wire.Acked, first)
	r.crash()
	r.tellTime(3, time.Hour-90*time.Second)
	next := r.write("two")[0].Letter
	r.Expect(next.Written() >= first.Letter.Written(), "the second was written %v before the first", first.Letter.Written().Time().Sub(next.Written().Time()))
}
