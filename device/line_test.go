package device

import "testing"

func TestACallWaitsOnlyForEarlierOnesThatShareARecipient(t *testing.T) {
	var l line
	text, other, list, post, later := l.join("amina"), l.join("bilal"), l.join("chen", "amina"), l.join(), l.join("dara")
	want := func(clear string) {
		t.Helper()
		got := ""
		for _, p := range []*place{text, other, list, post, later} {
			select {
			case <-p.clear:
				got += "y"
			default:
				got += "n"
			}
		}
		if got != clear {
			t.Errorf("the calls that may store are %s, want %s", got, clear)
		}
	}
	want("yynnn")
	post.leave() // it gives up
	want("yynnn")
	text.leave()
	list.leave()
	want("yyynn")
	other.leave()
	want("yyyyy")
	later.leave()
	if len(l.byName) > 0 || l.toAll != nil {
		t.Error("an empty line keeps places")
	}
}
