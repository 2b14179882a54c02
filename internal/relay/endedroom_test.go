package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

// One kind has a header that does not open, and the other follows a letter that never comes.
func TestMailThatNobodyWillTakeLeavesItsMailboxWhenItsSenderIsRevoked(t *testing.T) {
	const quota = 40_000
	for _, restart := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{MailboxBytes: quota}})
		other, thief := sim.Bystander(n, from, to), sim.Steal(n, from)
		for i := range uint64(6) {
			thief.Say(thief.OpenGarbled(to, wire.Header{Index: i}).Upload(1, 0, make([]byte, wire.MaxPart)))
			thief.Say(thief.Open(to, wire.Header{Index: i, Prev: wire.SegmentID{1}, PrevLast: 1}).Upload(1, 0, make([]byte, wire.MaxPart)))
		}
		n.Run(minute)
		to.Kill()
		texts := sim.SendSome(other, to, 50, 500)
		sim.AwaitReason(n, wire.MailboxFull, texts...)
		n.PublishCards(from.Revoke())
		n.Run(sim.Soon)
		for _, r := range to.Home() {
			if restart {
				r.Kill()
				r.Start()
			}
		}
		n.AwaitSaved(10*minute, texts...)
		sim.AwaitReason(n, wire.MailboxFull, sim.SendSome(other, to, 50, 500)...)
	}
}
