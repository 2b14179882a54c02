package relay_test

import (
	"errors"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim"
)

// leftMail was saved for a phone that has since been replaced, by a sender that is gone. The first message was delivered.
type leftMail struct {
	*sim.Network
	from, lost, next *sim.Device
	backup           sim.Backup
	delivered, photo *sim.Message
	messages         []*sim.Message
}

// leaveMail calls meanwhile, which may be nil, before the phone is replaced.
func leaveMail(t *testing.T, meanwhile func(leftMail)) leftMail {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	l := leftMail{Network: n, from: from, lost: to, backup: to.Backup()} // so it has only the seed of the sender's keys
	n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
	l.delivered = from.Send(to, 100)
	sim.AwaitDelivered(n, l.delivered)
	to.Kill()
	l.photo = from.SendFile(to, 20_000)
	l.messages = append([]*sim.Message{l.photo, from.Send(to, 20_000)}, sim.SendSome(from, to, 40, 100)...)
	n.AwaitSaved(minute, l.messages...)
	n.Run(sim.Soon)
	from.Kill()
	if meanwhile != nil {
		meanwhile(l)
	}
	l.next = replaced(n, to)
	return l
}

func (l leftMail) expect(t *testing.T, want report.Recovered, wantErr error) {
	t.Helper()
	l.next.Start()
	if got, err := l.next.Recover(l.lost, l.backup); got != want || !errors.Is(err, wantErr) {
		t.Fatalf("the recovery gave %+v and %v, want %+v and %v", got, err, want, wantErr)
	}
}

func (l leftMail) meddle(change func(*wire.Leftovers)) {
	sim.Meddle(l.next.Home()[0], func(link host.Link, f wire.Frame) {
		if page, is := f.(*wire.Leftovers); is {
			change(page)
		}
		link.Send(f)
	})
}

func TestANewPhoneOpensItsPredecessorsMailWithTheBackup(t *testing.T) {
	for name, fault := range map[string]func(leftMail){
		"no fault":    func(leftMail) {},
		"a thin link": func(l leftMail) { l.next.Rate = 250 },
		"a relay's death": func(l leftMail) {
			l.next.Home()[1].Destroy()
		},
		"three burns": func(l leftMail) {
			for _, old := range l.next.Home() {
				l.Burn(old)
				l.Publish()
				sim.AwaitSettled(l.Network)
				old.Destroy()
			}
		},
		"a move": func(l leftMail) {
			former := l.next.Home()
			l.ReplaceCell(former[0].Cell)
			l.Publish()
			sim.AwaitSettled(l.Network)
			sim.DestroyAll(former)
		},
		"a liar that has none": func(l leftMail) {
			l.meddle(func(f *wire.Leftovers) { f.Letters, f.Last = nil, true })
		},
		"a liar whose list has no end": func(l leftMail) {
			l.meddle(func(f *wire.Leftovers) {
				f.Letters, f.Last, f.Through = nil, false, wire.Bookmark{Ref: wire.Ref{Date: f.After.Ref.Date + 1}}
			})
		},
	} {
		t.Run("despite "+name, func(t *testing.T) {
			l := leaveMail(t, nil)
			l.PublishCards(l.from.Revoke())
			fault(l)
			l.expect(t, report.Recovered{Taken: len(l.messages)}, nil)
			sim.WantInbox(t, l.next, l.messages...)
			if slices.ContainsFunc(l.next.Endpoint.Inbox(0, 100), func(in report.Incoming) bool { return in.Late }) {
				t.Error("some is marked late")
			}
			sim.AwaitFiles(l.Network, 5*minute, l.photo)
			l.expect(t, report.Recovered{}, nil)
		})
	}
}

func TestMailThatTheLostPhoneHadRefusedIsRecoveredToo(t *testing.T) {
	var emptied sim.Backup
	l := leaveMail(t, func(l leftMail) {
		l.lost.LoseKeys()
		l.Run(minute)
		emptied = l.lost.Backup()
	})
	sound := l.backup
	l.backup = emptied
	l.expect(t, report.Recovered{Unopened: len(l.messages)}, nil)
	l.backup = sound
	l.expect(t, report.Recovered{Taken: len(l.messages)}, nil)
}

func TestRecoveredMailDoesNotComeAgainWhenItsSenderReturns(t *testing.T) {
	l := leaveMail(t, nil)
	l.expect(t, report.Recovered{Taken: len(l.messages)}, nil)
	l.from.Start()
	last := l.from.Send(l.next, 100)
	l.Settle()
	sim.WantInbox(t, l.next, append(l.messages, last)...)
}

func TestALiarCannotHaveDeliveredMailRecovered(t *testing.T) {
	l := leaveMail(t, nil)
	l.meddle(func(f *wire.Leftovers) {
		if f.After == (wire.Bookmark{}) {
			f.Letters = slices.Insert(f.Letters, 0, wire.Deliver{Letter: l.delivered.Letters[0].Sent, Card: l.from.Card.Bytes()})
		}
	})
	l.expect(t, report.Recovered{Taken: len(l.messages), Unconfirmed: 1}, nil)
}

func TestARecoveryThatReachesOneOwnerSaysThatItIsUnfinished(t *testing.T) {
	l := leaveMail(t, nil)
	l.next.Home()[0].Kill()
	l.next.Home()[1].Kill()
	l.expect(t, report.Recovered{}, report.ErrUnfinished)
}

func TestOnlyANamesPresentPhoneIsGivenItsLeftovers(t *testing.T) {
	l := leaveMail(t, nil)
	for _, d := range l.Devices {
		if d == l.next {
			continue
		}
		rogue := sim.DialAs(l.Network, d.Key, l.next.Home()[0])
		rogue.Say(&wire.Hello{Card: d.Card.Bytes()}, &wire.Leftovers{Key: l.lost.Card.KeyID()})
		if slices.ContainsFunc(rogue.Heard, func(f wire.Frame) bool { page, is := f.(*wire.Leftovers); return is && len(page.Letters) > 0 }) {
			t.Errorf("%s was given some", d)
		}
	}
}

func TestACellIsNotSafeUntilItHasRoomForALostPhonesMail(t *testing.T) {
	for _, room := range []int64{50 << 20, 300 << 20} { // it refuses the letters, or only the blobs
		l := leaveMail(t, nil)
		added := l.Burn(l.next.Home()[0])
		ample := added.Disk.Capacity
		added.Disk.Capacity = room
		l.Publish()
		l.Never("the cell was called safe", minute, l.Settled)
		added.Disk.Capacity = ample
		sim.AwaitSettled(l.Network)
	}
}

func TestALostPhonesMailOutlivesFullDisks(t *testing.T) {
	l := leaveMail(t, nil)
	ample := l.next.Home()[0].Disk.Capacity
	for _, owner := range l.next.Home() {
		owner.Disk.Capacity = 200 << 20
	}
	sim.Bystander(l.Network, l.from, l.next).SendFile(l.next, sim.PhotoSize) // for which they try to make room
	l.Run(minute)
	for _, owner := range l.next.Home() {
		owner.Disk.Capacity = ample
	}
	l.expect(t, report.Recovered{Taken: len(l.messages)}, nil)
	sim.AwaitFiles(l.Network, minute, l.photo)
}

func TestStrandedMailIsReportedThoughItsOwnersHaveRestarted(t *testing.T) {
	l := leaveMail(t, nil)
	for _, owner := range l.next.Home() {
		owner.Kill()
		owner.Start()
	}
	l.next.Start()
	awaitGap(l.Network, l.next)
}

func TestARecoveryNeedsNoWordFromADeadRelay(t *testing.T) {
	l := leaveMail(t, nil)
	l.next.Home()[1].Destroy()
	l.Renew()
	l.Publish()
	l.Run(sim.Soon)
	l.expect(t, report.Recovered{Taken: len(l.messages)}, nil)
}

func TestARecoveryIsUnsureWhileTheFormerOwnersAreDown(t *testing.T) {
	l := leaveMail(t, nil)
	former := l.next.Home()
	for _, r := range former {
		r.Kill()
	}
	l.ReplaceCell(former[0].Cell)
	l.Publish()
	l.Run(5 * minute)
	l.expect(t, report.Recovered{Unsure: true}, nil)
	for _, r := range former {
		r.Start()
	}
	sim.AwaitSettled(l.Network)
	l.expect(t, report.Recovered{Taken: len(l.messages)}, nil)
}

// The thief's acks do not count, so they must not end the only claims on a file that the backup can open.
func TestAThiefsAcksEndNoClaimOfALostPhoneWhoseMailboxMoves(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.SetFetchLimit(1000)
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitReceived(sim.Soon, photo)
	n.AwaitSaved(sim.Soon, photo)
	n.Run(sim.Soon)
	from.Destroy()
	th, former := sim.Steal(n, to), to.Home()
	n.PublishCards(to.Revoke())
	n.Run(sim.Soon)
	sim.AddHomeFor(n, to)
	var acks []wire.KeptAnswer
	liar := &sim.Meddler{
		Hear: func(_ host.Link, f wire.Frame) {
			if manifest, ok := f.(*wire.ClaimManifest); ok {
				ofFile := th.Ack(from.Name, letter.ClaimRef(from.Key, &manifest.Items[0].Claim))
				ofFile.Answer.Kind = wire.FileCame
				acks = []wire.KeptAnswer{{Answer: th.Ack(from.Name, photo.Letters[0].Ref).Answer}, {Answer: th.SignAnswer(ofFile).Answer}}
			}
		},
		Speak: func(l host.Link, f wire.Frame) {
			if holdings, ok := f.(*wire.ClaimHoldings); ok {
				holdings.Items[0] = wire.ClaimHolding{State: wire.ClaimAcked, Acks: acks}
			}
			l.Send(f)
		},
	}
	for _, r := range to.Home() {
		r.Kill()
	}
	to.Home()[0].Modes, to.Home()[0].Layer = []string{}, liar.Layer
	to.Home()[0].Start()
	n.Publish(former...)
	n.Run(sim.Soon)
	for _, r := range former {
		if acks == nil || rowsOf(r, node.ClaimTable) != 1 {
			t.Errorf("%s has %d claims, after a liar showed %d acks", r, rowsOf(r, node.ClaimTable), len(acks))
		}
	}
}

func TestARecoveryIsUnsureWhileTwoOwnersLackTheirStores(t *testing.T) {
	l := leaveMail(t, nil)
	for _, r := range l.next.Home()[1:] {
		r.LoseDisk()
	}
	startAll(l.next.Home()[1:])
	l.Run(minute)
	l.next.Start()
	if got, err := l.next.Recover(l.lost, l.backup); !got.Unsure || err != nil {
		t.Errorf("the recovery gave %+v and %v", got, err)
	}
}

// The operator does not wait between the burns, so the new relays settle with none of the mail.
func TestARecoveryIsUnsureUntilBurnedRelaysHaveHandedIn(t *testing.T) {
	l := leaveMail(t, nil)
	l.Lossy = true
	old := l.next.Home()
	for _, r := range old {
		r.Kill()
		l.Burn(r)
	}
	l.Publish()
	l.Run(2 * minute)
	l.expect(t, report.Recovered{Unsure: true}, nil)
	startAll(old)
	l.Run(minute)
	l.expect(t, report.Recovered{Taken: len(l.messages)}, nil)
}
