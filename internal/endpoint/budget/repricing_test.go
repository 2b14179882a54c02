package budget

import (
	"testing"
	"time"
)

// Two replies to a restored device's survey come just after a break, before the link is measured again.
func TestADebtShrinksWhenTheLinkProvesQuick(t *testing.T) {
	b := New(at(time.Hour), func() {})
	b.Charge(Background, 2*554)
	var polls Place
	if wait := b.WaitInLine(&polls); wait == 0 || wait > lookAgain || b.Wait(Background) < 2*time.Minute {
		t.Errorf("on what seems the thinnest link, polls look again in %v, and wait %v", wait, b.Wait(Background))
	}
	b.SetRoundTrip(20 * time.Millisecond)
	b.ObserveHandshake(22 * time.Millisecond)
	if wait := b.WaitInLine(&polls); wait > 0 {
		t.Errorf("at %d bytes a second, polls for acks wait %v", b.Rate(), wait)
	}
}
