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

// Clocks within a minute of each other agree, and the earlier counts. That would date a restored sender's mail before its lost store's.
func TestOneSlowRelayOfTwoDoesNotDateALetterBack(t *testing.T) {
	r := connect(t)
	r.tellTime(1, -40*time.Second)
	second := r.parts.Links.Find(r.Dials[1])
	r.parts.Links.Heard(second)
	r.parts.Links.TakeWelcome(second, &wire.Welcome{Ready: true, Clock: r.Host.Clock().Wall})
	r.bilal = r.enrol(1)
	written := r.write("one")[0].Letter.Written().Time()
	r.Expect(r.Host.Clock().Wall.Sub(written) < 5*time.Second, "it is dated %v back", r.Host.Clock().Wall.Sub(written))
}

// With equal times, one that came after the others would not be marked late.
func TestMessagesThatAreDatedTogetherHaveRisingTimesOfWriting(t *testing.T) {
	r := connect(t)
	r.breaks, r.undated = 1, true
	r.bilal = r.enrol(1)
	r.write("one", "two")
	r.tellTime(3, 0)
	r.settle()
	letters := r.uploads()
	r.Expect(letters[0].Letter.Written() < letters[1].Letter.Written(), "both were written at %v", letters[0].Letter.Written().Time())
}
