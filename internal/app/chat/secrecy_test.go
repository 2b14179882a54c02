package chat_test

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestThePageShowsWhenAConversationBecomesProtected(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		amina, bilal := n.Device("amina"), n.Device("bilal")
		say(t, bilal, "amina", "Lunch?")
		p := open(t, bilal, width)
		p.click("#conversations a", "Lunch?")
		p.shows("#peer", "not yet protected")
		say(t, bilal, "amina", "At one")
		p.shows("#peer", "Protected when you send")
		say(t, amina, "bilal", "Yes")
		p.click("#peer", "Protected")
		p.shows(".fact", "after their first few messages")
		p.look("secrecy")
	})
}
