package bridges

import "testing"

func TestEveryDealIsMadeAgainOnceAfterANewRoot(t *testing.T) {
	l, wishes := pool(t, 3, 6, 0), staffOf(2, 2)
	dealTo(t, l, wishes...)
	for i, want := range []int{0, len(wishes), 0} {
		l.FollowRoot(uint64(min(i, 1)))
		if changed := dealTo(t, l, wishes...); changed != want {
			t.Errorf("run %d has made %d deals, want %d", i, changed, want)
		}
	}
}

func TestAModeThatADeviceHasRefusedIsDealtAgain(t *testing.T) {
	l, amina := pool(t, 3, 6, 0), phone("amina")
	dealTo(t, l, Wish{Recipient: amina, Only: new(true)})
	p := l.People["amina"]
	p.Latest().State = Unheeded
	if changed := dealTo(t, l, Wish{Recipient: amina}); changed != 1 || !p.Latest().Only || !p.ChangesMode() {
		t.Errorf("%d deals were made, and the latest is %+v", changed, p.Latest())
	}
	p.Latest().State = Delivered
	dealTo(t, l, Wish{Recipient: amina, Fresh: true})
	if p.ChangesMode() {
		t.Error("other bridges count as a change of mode")
	}
}
