package rollcall

import "testing"

// The caller was off, so the first answer arrived after the second had been given. Her phone was restored between the two.
func TestAnUntimedCallForHelpHidesNoLaterOne(t *testing.T) {
	for inTurn, want := range map[bool]string{true: "school", false: "bridge"} {
		var all answers
		all.add(answer{id: answerID{1}, help: true, atMs: 3000, text: "bridge"}, true)
		all.add(answer{id: answerID{2}, help: true, atMs: 2000, timed: true, text: "school"}, inTurn)
		all.add(answer{id: answerID{3}, atMs: 1000, timed: true, text: "safe"}, inTurn)
		if got := all.counting().text; got != want {
			t.Errorf("in turn: %v; the row shows %q", inTurn, got)
		}
	}
}
