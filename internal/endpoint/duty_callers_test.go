package endpoint_test

import "testing"

func TestADeskFindsOutThatACallersPhoneIsRevoked(t *testing.T) {
	w := startWatch(t)
	w.press(w.a, "")
	w.Await("a ring", minute, ring(w.first...))
	w.Run(minute)
	w.PublishCards(w.a.Revoke())
	w.a.Destroy()
	w.Await("the mark", 2*minute, func() bool { return callAt(w.first[0]).Revoked && callAt(w.first[2]).Revoked })
}
