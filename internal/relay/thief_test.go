package relay_test

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A thief can open a segment that follows the phone's last, and acknowledge it itself.
func TestAThiefCannotRecallSavedMail(t *testing.T) {
	for name, recall := range map[string]func(sim.Thief, *sim.Device, *sim.Message){
		"by acknowledging a successor": func(th sim.Thief, to *sim.Device, m *sim.Message) {
			c := th.Open(to, sim.Successor(th.Net, m, false))
			th.Say(c.Upload(1, 0, nil), c.Upload(2, 0, nil), c.Ack(1))
		},
		"by calling it delivered in a later segment": func(th sim.Thief, to *sim.Device, m *sim.Message) {
			th.Say(th.Open(to, sim.Successor(th.Net, m, true)).Upload(1, 0, nil))
		},
		"by calling it delivered": func(th sim.Thief, to *sim.Device, m *sim.Message) {
			header := sim.Successor(th.Net, m, true)
			header.Index = 1 // so that it is pushed first
			th.Say(th.Open(to, header).Upload(1, 0, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.AwaitReceived(sim.Soon, from.Send(to, 100))
			n.Run(second)
			to.Kill()
			saved := sim.SendSome(from, to, 3, 100)
			n.AwaitSaved(sim.Soon, saved...)
			recall(sim.Steal(n, from), to, saved[2])
			to.Restored = true // it can't tell this from a gap
			to.Start()
			n.AwaitReceived(minute, saved...)
		})
	}
}

// The recipient has only a standby's notices to go by, and asks about the thief's first.
func TestAThiefCannotRecallSavedMailWhileTheLeadIsSilent(t *testing.T) {
	for _, acknowledged := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.Kill()
		saved := sim.SendSome(from, to, 3, 1000)
		n.AwaitSaved(minute, saved...)
		th := sim.Steal(n, from)
		c := th.Open(to, sim.Successor(n, saved[2], true))
		th.Say(c.Upload(1, 0, nil), c.Upload(2, 0, nil))
		if acknowledged {
			th.Say(c.Ack(1))
		}
		// It tells every relay that it is a standby, and takes the notices of saved mail late.
		late := n.Elapsed() + sim.Soon
		to.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
			if prefer, ok := f.(*wire.Prefer); ok {
				f = &wire.Prefer{Rank: 2, RetryTimeout: prefer.RetryTimeout}
			}
			if want, ok := f.(*wire.OldWant); !ok || want.Segment == c.ID || n.Elapsed() > late {
				l.Send(f)
			}
		}}).Layer
		to.Restored = true
		to.Start()
		n.AwaitReceived(2*minute, saved...)
	}
}

// A replacement remembers the ids of messages, which the thief of their sender knows.
func TestAThiefCannotUseUpAMessagesID(t *testing.T) {
	n, from, old := sim.Script(t, sim.Config{Cells: 2})
	old.Destroy()
	to := old.Replace()
	n.PublishCards(to.Card)
	n.Run(sim.Soon)
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, m)
	id, err := hex.DecodeString(m.Outgoing().ID)
	n.Must(err)

	decoy := &sim.Message{Number: len(n.Messages), From: from, To: m.To, Size: 100}
	n.Messages = append(n.Messages, decoy)
	th := sim.Steal(n, from)
	th.Say(th.Open(to, wire.Header{Index: 1}).Upload(1, 0, slices.Concat([]byte{1}, id, []byte{0, 100}, decoy.Body())))
	to.Start()
	n.AwaitReceived(minute, decoy, m)
}

// The thief knows the id of a saved message, and its mail is pushed first.
func TestAThiefCannotSpoilAMessageOfSeveralLetters(t *testing.T) {
	part := func(id []byte, part, parts byte, data []byte) []byte {
		return slices.Concat([]byte{3}, id, []byte{parts, part, 0, byte(len(data))}, data)
	}
	for name, spoil := range map[string]func(th sim.Thief, to *sim.Device, id []byte, decoy *sim.Message){
		"with a part too many": func(th sim.Thief, to *sim.Device, id []byte, _ *sim.Message) {
			th.Say(th.Open(to, wire.Header{Index: 1}).Upload(1, 0, part(id, 30, 40, []byte("x"))))
		},
		"with another message under its id": func(th sim.Thief, to *sim.Device, id []byte, decoy *sim.Message) {
			c := th.Open(to, wire.Header{Index: 1})
			th.Say(c.Upload(1, 0, part(id, 0, 2, decoy.Body()[:50])), c.Upload(2, 0, part(id, 1, 2, decoy.Body()[50:])))
		},
		"by crowding it out": func(th sim.Thief, to *sim.Device, _ []byte, _ *sim.Message) {
			sim.Thin(to)
			to.Start()
			th.Net.Await("a part to be acknowledged", minute, th.Net.Messages[0].Begun)
			for i := range byte(12) {
				th.Link.Send(th.Open(to, wire.Header{Index: 1}).Upload(1, 0, part([]byte{7: i}, 0, 2, []byte("x"))))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			m := from.Send(to, 20*wire.MaxPart)
			n.AwaitSaved(sim.Soon, m)
			id, err := hex.DecodeString(m.Outgoing().ID)
			n.Must(err)
			decoy := &sim.Message{Number: len(n.Messages), From: from, To: m.To, Size: 100}
			n.Messages = append(n.Messages, decoy)
			spoil(sim.Steal(n, from), to, id, decoy)
			to.Restored = true // it can't tell this from a gap
			to.Start()
			n.AwaitReceived(2*minute, m)
		})
	}
}

// Rule 10: an acknowledgement gives back only as much of the reserve as it has freed.
func TestTheReserveIsNoWayRoundAQuota(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Limits: relay.Limits{SenderBytes: 1000}})
	n.Confine(to)
	th := sim.Steal(n, from)
	for i := range uint64(100) {
		c := th.Open(to, wire.Header{Index: i})
		th.Say(c.Upload(1, 0, make([]byte, 1000)))
		if i%3 == 0 {
			th.Say(c.Ack(1))
		}
	}
	if queued := to.Home()[0].Status().Queued; queued > 8 {
		t.Errorf("%d letters of 1,000 bytes wait under a quota of 1,000 bytes", queued)
	}
}

// A relay knows only the average size of a segment's letters, and of those that it once had.
func TestMailThatIsLargerThanItSeemsIsHandedOn(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	th := sim.Steal(n, from)
	for i := range uint64(256) {
		c := th.Open(to, wire.Header{Index: i})
		for seq := 1; seq < 20; seq++ {
			th.Link.Send(c.Upload(seq, 0, nil))
		}
		th.Say(c.Upload(20, 0, make([]byte, 5000)), c.Ack(19))
	}
	n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitSettled(n)
	if queued := to.Home()[0].Status().Queued; queued != 256 {
		t.Errorf("the replacement has %d letters of 256", queued)
	}
}

// The fifth finished segment of a pair is about to be dropped, unless a letter needs it.
func TestALetterIsHandedOnWithTheOldAckThatItNeeds(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	th := sim.Steal(n, from)
	for i := range uint64(4) {
		th.Say(th.Open(to, wire.Header{Index: 10 + i}).Ack(1))
	}
	old := th.Open(to, wire.Header{Index: 1})
	th.Say(old.Ack(1), th.Open(to, wire.Header{Index: 2, Prev: old.ID, PrevLast: 1}).Upload(1, 1, nil))
	n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitSettled(n)
	if queued := to.Home()[0].Status().Queued; queued != 1 {
		t.Errorf("the replacement has %d letters, not one", queued)
	}
}

// Parts are acknowledged as they come, so no quota counts them, and no user sees them.
func TestMessagesThatNeverEndDoNotFillTheirRecipient(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	th := sim.Steal(n, from)
	for i := range uint64(4) {
		c := th.Open(to, wire.Header{Index: i})
		for seq := 1; seq <= wire.MaxSeq; seq++ {
			label := binary.BigEndian.AppendUint64([]byte{3}, i<<8|uint64(seq))
			th.Say(c.Upload(seq, 0, slices.Concat(label, []byte{2, 0, 0, 0x80, 0x20}, make([]byte, wire.MaxPart))))
		}
	}
	n.Run(sim.Soon)
	if to.Home()[0].Status().Queued > 0 || to.Disk.Used() > 100<<10 {
		t.Errorf("%d letters wait, and the recipient's disk has %d bytes", to.Home()[0].Status().Queued, to.Disk.Used())
	}
}

// Nothing stops a device from redeeming two invitations with one key.
func TestOneKeyUnderTwoNamesDoesNotHoldUpAHandOff(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	other := n.Devices[slices.IndexFunc(n.Devices, func(d *sim.Device) bool { return d != from && d.Home()[0] == from.Home()[0] })]
	n.Confine(to)
	n.Confine(other)
	n.AwaitSaved(sim.Soon, from.Send(to, 100))

	identity := *from.Identity
	identity.Name = "twin"
	from.Identity, from.Card = &identity, card.Issue(sim.NetworkName, n.Enroller, identity.Public(), 1)
	th := sim.Steal(n, from)
	th.Say(th.Open(other, wire.Header{Index: 1}).Upload(1, 0, nil))
	n.RetireCell(to.Home()[0].Cell)
	n.Publish()
	sim.AwaitSettled(n)
	for _, r := range to.Home() {
		r.Kill()
		r.Start()
	}
	sim.AwaitSettled(n)
	if queued := to.Home()[0].Status().Queued; queued != 2 {
		t.Errorf("%d letters wait, not two", queued)
	}
}

// Mail that its recipient cannot open is never acknowledged, and outlasts its sender's revocation.
func TestMailThatCannotBeOpenedCostsLittleToKeepRefusing(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	th := sim.Steal(n, from)
	for i := range uint64(200) {
		c := th.OpenGarbled(to, wire.Header{Index: i})
		th.Say(c.Upload(1, 0, make([]byte, wire.MaxPart)))
	}
	n.PublishCards(from.Revoke())
	n.Run(10 * minute)
	pushed := sim.Tally(n, func(_, receiver *world.Node, f wire.Frame) int {
		if letter, ok := f.(*wire.OldDeliver); ok && receiver == to.Node {
			return len(letter.Body)
		}
		return 0
	})
	to.NetworkChanged()
	n.AwaitReceived(sim.Soon, sim.Bystander(n, from, to).Send(to, 100))
	n.Run(30 * minute)
	if *pushed > 100<<10 {
		t.Errorf("%d bytes were pushed in half an hour", *pushed)
	}
}
