package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// recoverAll loses both phones, and gives the next one a backup that is older than the text.
func recoverAll(t *testing.T, n *sim.Network, from, to *sim.Device, backup sim.Backup) *sim.Device {
	t.Helper()
	n.Run(sim.Soon) // The text's ack reaches the owners.
	from.Destroy()
	to.Destroy()
	next := to.Replace()
	next.Unwatched = to.Unwatched
	n.PublishCards(next.Card)
	n.Run(sim.Soon)
	if found, err := next.Recover(to, backup); err != nil || found != (report.Recovered{Taken: 1}) {
		t.Fatalf("the recovery reports %+v, %v", found, err)
	}
	return next
}

func TestASavedFileOutlivesThePhoneThatTookItsText(t *testing.T) {
	// withhold stands for claims that come after the text's ack. It spoils them until the sender has that ack.
	withhold := func(n *sim.Network, alsoTheFirstCover bool) {
		sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
			if offer, is := f.(*wire.OfferClaim); is && offer.Ack == nil {
				offer.Claim.Sig[0]++
			} else if is && offer.Cover != nil && alsoTheFirstCover {
				offer.Cover, alsoTheFirstCover = nil, false
			}
			return 0
		})
	}
	// lie has the relay that is first given a claim alter what is not signed.
	lie := func(n *sim.Network, afterAck bool, alter func(*wire.OfferClaim)) {
		var liar *world.Node
		sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
			if offer, is := f.(*wire.OfferClaim); is && (offer.Ack != nil || !afterAck) && (liar == nil || liar == to) {
				liar = to
				alter(offer)
			}
			return 0
		})
	}
	strip := func(f *wire.OfferClaim) { f.HasCover, f.Cover = false, nil }
	for name, c := range map[string]struct {
		before, after func(*sim.Network, *sim.Device)
	}{
		"the claim came first":        {},
		"the ack came first":          {before: func(n *sim.Network, _ *sim.Device) { withhold(n, false) }},
		"the letter is lost at first": {before: func(n *sim.Network, _ *sim.Device) { withhold(n, true) }},
		"a relay calls it a body":     {before: func(n *sim.Network, _ *sim.Device) { lie(n, false, func(f *wire.OfferClaim) { f.Body = true }) }},
		"a relay strips the letter": {before: func(n *sim.Network, _ *sim.Device) {
			withhold(n, false)
			lie(n, true, strip)
		}},
		"the owners restart": {after: func(n *sim.Network, to *sim.Device) {
			for _, r := range to.Home() {
				r.Kill()
				r.Start()
			}
		}},
		"the owners are burned in turn": {after: func(n *sim.Network, to *sim.Device) {
			for _, r := range to.Home() {
				n.Burn(r)
				n.Publish()
				n.Await("the cell to settle", 10*minute, n.Settled)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			backup := to.Backup()
			to.SetFetchLimit(1)
			if c.before != nil {
				c.before(n, to)
			}
			photo := from.SendFile(to, sim.PhotoSize)
			n.AwaitSaved(5*minute, photo)
			from.Kill()
			n.AwaitReceived(sim.Soon, photo)
			if c.after != nil {
				n.Run(sim.Soon)
				c.after(n, to)
			}
			if to.HasFiles(photo) {
				t.Fatal("the phone fetched the file before it was lost")
			}
			next := recoverAll(t, n, from, to, backup)
			n.Await("the saved file to reach the new phone", 10*minute, func() bool { return next.HasFiles(photo) })
			if !next.Endpoint.Inbox(0, 1)[0].MayRepeat {
				t.Error("its text is not marked as a possible repeat")
			}
		})
	}
}

func TestTheOwnersKeepAnAcknowledgedLetterOnlyUntilItsFilesAreAnswered(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.SetFetchLimit(1)
	m := from.SendFiles([]int{5000, 6000}, to)[0]
	n.AwaitSaved(sim.Soon, m)
	n.AwaitReceived(sim.Soon, m)
	for file, want := range []int{3, 0} {
		to.Decline(m, file)
		n.Run(minute)
		if kept := len(m.Letters[0].On); kept != want {
			t.Errorf("%d owners have the letter after %d answers", kept, file+1)
		}
	}
}

func TestAFileIsRecoveredWithoutTheLongTextThatTheLostPhoneHad(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := to.Backup()
	to.SetFetchLimit(1)
	m := from.SendLongWithFile(to, 3*wire.MaxPart, sim.PhotoSize)
	n.AwaitSaved(minute, m)
	n.AwaitReceived(minute, m)
	to.Unwatched = true
	next := recoverAll(t, n, from, to, backup)
	n.Await("the saved file to reach the new phone", 10*minute, func() bool {
		return next.Endpoint.Inbox(0, 1)[0].Attachments[0].State == report.Complete
	})
	if in := next.Endpoint.Inbox(0, 1)[0]; in.Unreadable != report.Incomplete || !in.MayRepeat {
		t.Errorf("it is shown as %+v", in)
	}
}

// Release 4.0.0 never shows the letter again.
func TestAFileIsSavedWithoutItsLetterIfItsSenderHasNone(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.SetFetchLimit(1)
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if offer, is := f.(*wire.OfferClaim); is {
			if offer.HasCover, offer.Cover = false, nil; offer.Ack == nil {
				offer.Claim.Sig[0]++
			}
		}
		return 0
	})
	m := from.SendFile(to, sim.PhotoSize)
	n.Await("it to be saved", minute, func() bool { return m.Outgoing().State == report.Saved })
	t.Logf("that took %v", n.Elapsed())
}

func TestARecoveryTakesAMessageThatItsBackupKnowsOnlyAsLost(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	m, backup := takeTextOnly(n, to, func() *sim.Message { return from.SendFile(to, sim.PhotoSize) })
	n.ByCommand = true
	to.Restore(backup)
	n.Await("the gap", sim.Soon, func() bool { return len(to.Gaps()) > 0 })
	backup = sim.BackUpAndRestart(to)
	to.Kill()
	next := recoverAll(t, n, from, to, backup)
	n.Await("the saved file", 2*minute, func() bool { return next.HasFiles(m) })
}

func TestARestoredPhoneRecoversAgainTheFileThatItsLostStoreHadPutOff(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := sim.BackUpAndRestart(to)
	to.Destroy()
	m := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(minute, m)
	from.Destroy()
	next := to.Replace()
	n.PublishCards(next.Card)
	n.Run(minute)
	own := sim.BackUpAndRestart(next)
	next.SetFetchLimit(1)
	for round := range 2 {
		if found, err := next.Recover(to, backup); err != nil || found != (report.Recovered{Taken: 1}) {
			t.Fatalf("recovery %d reports %+v, %v", round+1, found, err)
		}
		if n.Run(sim.Soon); round == 0 {
			next.Restore(own)
			n.Run(minute)
		}
	}
	n.Await("the saved file", minute, func() bool { return next.HasFiles(m) })
	if found, err := next.Recover(to, backup); err != nil || found != (report.Recovered{}) {
		t.Errorf("one more recovery reports %+v, %v", found, err)
	}
}

// The first send's file never left, so the backup awaits only a repeat's, which has no entry of its own.
func TestARecoveryBringsTheFileOfASendThatWasRepeated(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand, from.Unwatched, to.Unwatched = true, true, true
	hers, withheld := sim.BackUpAndRestart(from), true
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if offer, is := f.(*wire.OfferClaim); is && withheld {
			offer.Claim.Sig[0]++
		}
		return 0
	})
	to.SetFetchLimit(1)
	sendFileWith(n, from, to, report.Terms{Key: "map"})
	n.Run(minute)
	from.Restore(hers)
	withheld = false
	sendFileWith(n, from, to, report.Terms{Key: "map"})
	n.Run(minute)
	next := recoverAll(t, n, from, to, to.Snapshot())
	n.Await("the saved file", 2*minute, func() bool { return next.Endpoint.Inbox(0, 1)[0].Attachments[0].State == report.Complete })
}
