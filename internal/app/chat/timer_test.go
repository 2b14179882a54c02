package chat_test

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestATimerOutlastsItsConversationAndShowsWhoEndedIt(t *testing.T) {
	_, amina, bilal, p := pair(t)
	p.click("#peer", "")
	p.choose("Disappearing messages")
	p.choose("1 hour")
	p.shows("#extras", "Disappears 1 hour after")
	p.write("bilal", "Gate code 4471")
	p.shows("#messages .tick", "Delivered")
	p.click("#peer", "")
	p.choose("Delete conversation")
	p.choose("Delete")
	p.lacks("#peer", "")

	p.write("bilal", "The new code is 5582")
	again := dt.Next(t, bilal, 1)
	say(t, bilal, "amina", "The address")
	if reply := dt.Next(t, amina, 0); again.Expires.IsZero() || reply.Expires.IsZero() {
		t.Fatalf("the next text expires at %v, and its reply at %v", again.Expires, reply.Expires)
	}
	p.shows("#extras", "Disappears 1 hour after")

	dt.Must(bilal.Conversations().SetTimer(dt.Context(t), "amina", 0))
	p.shows("#extras", "bilal has turned off disappearing messages")
}
