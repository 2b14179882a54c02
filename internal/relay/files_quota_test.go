package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestFilesForTheAbsentDoNotLockTheirSenderOut(t *testing.T) {
	const quota = 600_000
	n, from, absent := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{SenderBytes: quota}})
	asleep := sim.Bystander(n, from, absent)
	absent.Kill()
	asleep.Kill()
	n.AwaitSaved(sim.Soon, from.SendFile(absent, quota))
	sim.AwaitReason(n, wire.SenderQuota, from.SendFile(absent, 10_000))
	n.AwaitSaved(sim.Soon, from.SendFile(asleep, 50_000), from.Send(asleep, 5000), from.Send(asleep, 100))
	sim.AwaitReason(n, wire.SenderQuota, from.SendFile(asleep, quota/2))
}

// The owners know neither the letters nor the acks of these claims, as when the mail was delivered long ago.
func TestReplayedClaimsGiveWayToTheirSendersNewMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	liar := from.Home()[0]
	liar.Destroy()
	for _, owner := range to.Home() {
		rogue := sim.DialAs(n, liar.Key, owner)
		for i := range byte(11) {
			route := wire.Route{From: from.Card.Name, FromKey: from.Card.KeyID(), To: to.Card.Name, ToKey: to.Card.KeyID()}
			old := wire.Claim{Route: route, Date: 1, Message: wire.ID{i}, Blob: wire.Blob{ID: [32]byte{i}, Size: wire.MaxBlob}}
			letter.SignClaim(from.Identity.Key, &old)
			rogue.Say(&wire.Forward{Ticket: 1, Device: from.Key, Frame: &wire.OfferClaim{Claim: old, Card: from.Card.Bytes()}})
		}
	}
	n.Run(sim.Soon)
	n.AwaitSaved(minute, from.SendFile(to, sim.PhotoSize))
}

func TestFilesThatArePutOffStopNoText(t *testing.T) {
	const quota = 600_000
	for _, limits := range []relay.Limits{{SenderBytes: quota}, {MailboxBytes: 4 * quota}} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: limits})
		to.SetFetchLimit(1)
		n.AwaitSaved(minute, from.SendFile(to, quota))
		to.Kill()
		n.AwaitSaved(minute, from.Send(to, 5000), from.Send(to, quota/2), from.Send(to, 100))
	}
}

func TestLongTextsHaveAQuotaThatANewOwnerKeepsApartToo(t *testing.T) {
	const quota = 600_000
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{SenderBytes: quota}})
	to.Kill()
	n.AwaitSaved(minute, from.Send(to, quota))
	from.Kill()
	n.ReplaceCell(to.Home()[0].Cell)
	n.Publish()
	sim.AwaitSettled(n)
	from.Start()
	n.AwaitSaved(2*minute, from.SendFile(to, quota/2))
	sim.AwaitReason(n, wire.SenderQuota, from.Send(to, quota/2))
}
