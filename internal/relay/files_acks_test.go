package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A takenPhoto is one whose recipient has been stolen before it heard of it, so that a test can answer in its place.
type takenPhoto struct {
	*sim.Network
	from, to *sim.Device
	photo    *sim.Message
	thief    sim.Thief
}

func takePhoto(t *testing.T) takenPhoto {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Life: 20 * day})
	to.Kill()
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(sim.Soon, photo)
	n.Run(sim.Soon)
	from.Destroy()
	n.Lossy = true
	return takenPhoto{n, from, to, photo, sim.Steal(n, to)}
}

// readPhoto has the recipient itself acknowledge the message, and leave the file for later.
func readPhoto(t *testing.T) takenPhoto {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Life: 20 * day})
	to.SetFetchLimit(1)
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(sim.Soon, photo)
	sim.AwaitDelivered(n, from.Send(to, 100)) // a mailbox's newest ack is kept for good
	n.Run(sim.Soon)
	from.Destroy()
	to.Kill()
	return takenPhoto{Network: n, from: from, to: to, photo: photo}
}

func (p takenPhoto) answer(kind wire.AnswerKind, ref wire.Ref) {
	f := p.thief.Ack(p.from.Card.Name, ref)
	f.Answer.Kind, f.Tags = kind, wire.Tags{}
	if kind == wire.Refused {
		f.Answer.Ref = ref
	}
	letter.SignAnswer(p.to.Identity.Key, &f.Answer)
	p.thief.Say(f)
	p.Run(sim.Soon)
}

func (p takenPhoto) letter() wire.Ref { return p.photo.Letters[0].Ref }

func (p takenPhoto) claim() wire.Ref {
	return wire.Ref{ID: letter.ClaimID(p.from.Key, p.letter().ID, p.photo.Blobs()[0])}
}

// keepers counts the owners that have the file.
func (p takenPhoto) keepers() (count int) {
	for _, r := range p.to.Home() {
		if blobs, _ := r.Machine.Blobs(); blobs > 0 {
			count++
		}
	}
	return count
}

func TestAFileIsKeptUntilItsClaimAndItsMessageAreAcknowledged(t *testing.T) {
	for _, claimFirst := range []bool{false, true} {
		p := takePhoto(t)
		acks := []func(){func() { p.answer(wire.Acked, p.letter()) }, func() { p.answer(wire.FileCame, p.claim()) }}
		if claimFirst {
			slices.Reverse(acks)
		}
		acks[0]()
		if p.keepers() != 3 {
			t.Errorf("%d owners keep the file after one ack", p.keepers())
		}
		acks[1]()
		if p.keepers() != 0 {
			t.Errorf("%d owners keep the file after both acks", p.keepers())
		}
	}
}

func TestARefusedLetterAndItsFileAreKeptUntilTheRefusalExpires(t *testing.T) {
	p := takePhoto(t)
	p.answer(wire.Refused, p.letter())
	pass := func(days time.Duration) {
		p.Skip(days * day)
		p.Renew()
		p.Publish()
		p.Run(minute)
	}
	pass(15)
	p.Burn(p.to.Home()[0]) // its replacement must not begin the 30 days afresh
	p.Publish()
	sim.AwaitSettled(p.Network)
	pass(14)
	if holders := holdersOf(p.to.Home(), p.photo); p.keepers() != 3 || holders != 3 {
		t.Errorf("after 29 days %d owners keep the letter, and %d the file", holders, p.keepers())
	}
	pass(3)
	pass(4)
	if holders := holdersOf(p.to.Home(), p.photo); p.keepers() != 0 || holders != 0 {
		t.Errorf("after 36 days %d owners keep the letter, and %d the file", holders, p.keepers())
	}
}

func TestAFileOutlastsTheLifeOfItsMessagesAck(t *testing.T) {
	p := readPhoto(t)
	for range 4 {
		p.Lossy = true // or the checks would look for the file every second of those days
		p.Skip(10 * day)
		p.Lossy = false
		p.Renew()
		p.Publish()
		p.Run(minute)
	}
	for _, old := range p.to.Home() {
		p.Burn(old)
		p.Publish()
		sim.AwaitSettled(p.Network)
	}
	if p.keepers() != 3 {
		t.Errorf("%d of the new owners have the file", p.keepers())
	}
	p.to.Start()
	sim.AwaitFiles(p.Network, 2*minute, p.photo)
}

func TestAnOwnerThatMissedAFilesAcksIsShownThem(t *testing.T) {
	p := takePhoto(t)
	absent := p.to.Home()[2]
	absent.Kill()
	p.answer(wire.Acked, p.letter())
	p.answer(wire.FileMissed, p.claim())
	withhold[*wire.AnswersRequest](absent, nil)
	p.Await("the owner to drop the file", minute, func() bool { return p.keepers() == 0 })
}

// A lost store may stand in for a volume that is not mounted, whose return hides all that it took.
func TestAFileThatIsHandedOffOnlyToLostStoresIsNotSettled(t *testing.T) {
	p := readPhoto(t)
	old := p.to.Home()
	p.RetireCell(old[0].Cell)
	for _, r := range p.to.Home() {
		r.Unmount()
		r.Start()
	}
	p.Publish()
	p.Await("the file to be handed to the stand-ins", minute, func() bool { return p.keepers() == 3 })
	p.Never("a former owner was settled", minute, func() bool { return old[0].Status().Settled })
	if !old[0].Status().OnLostStores {
		t.Errorf("it says %+v", old[0].Status())
	}
}
