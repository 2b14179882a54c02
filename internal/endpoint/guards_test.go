package endpoint_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A theft is of a phone that has one saved text for a recipient that is off.
type theft struct {
	*sim.Network
	from, to *sim.Device
	saved    *sim.Message
}

// eachTheft tries both forms of guarded letter.
func eachTheft(t *testing.T, test func(*testing.T, theft)) {
	for name, prepare := range map[string]func(*sim.Network, *sim.Device, *sim.Device){
		"first": func(*sim.Network, *sim.Device, *sim.Device) {},
		"later": acquainted,
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			prepare(n, from, to)
			to.Kill()
			saved := from.Send(to, 100)
			n.AwaitSaved(minute, saved)
			n.Run(second)
			to.Unwatched = true
			test(t, theft{n, from, to, saved})
		})
	}
}

// forge makes another letter in the saved one's place, with all that the phone holds: its key, salt and guard.
func (th theft) forge(text string) wire.OldLetter {
	real := th.saved.Letters[0]
	form := proof.FormOf(&real.Segment.Header)
	inside, _ := form.Open(real.Segment.Secret, real.Seq, real.Sent.Body)
	inside.Label = (&label.OldLabel{Data: []byte(text)}).Bytes()
	forged := wire.OldLetter{Seq: real.Seq, Body: form.Seal(real.Segment.Secret.Key(), real.Seq, inside)}
	if text == "" {
		clear(forged.Body)
	}
	proof.SignLetter(th.from.Identity.Key, real.Segment.ID, proof.ContentOf(real.Segment.ID, &forged), &forged)
	return forged
}

// swap makes a relay push a forged letter in place of the saved one.
func (th theft) swap(liar *sim.Relay, forged wire.OldLetter) {
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if push, ok := f.(*wire.OldDeliver); ok && push.Segment == th.saved.Letters[0].Segment.ID {
			push.Body, push.Unconfirmed, push.Link, push.Sig = forged.Body, 0, wire.Link{}, forged.Sig
		}
		l.Send(f)
	})
}

// hide makes a relay keep the saved letter from its recipient.
func (th theft) hide() (liar *sim.Relay) {
	liar, hidden := th.to.Home()[0], th.saved.Letters[0].Segment.ID
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		push, isPush := f.(*wire.OldDeliver)
		notice, isNotice := f.(*wire.Have)
		if isPush {
			push.Behind = false
		}
		if (!isPush || push.Segment != hidden) && (!isNotice || notice.Segment != hidden) {
			l.Send(f)
		}
	})
	return liar
}

// hearFirst starts the recipient, which at first reaches only one relay.
func (th theft) hearFirst(r *sim.Relay) {
	cut := th.Confine(th.to, r)
	th.to.Start()
	th.Run(sim.Soon)
	cut.Heal()
	th.Run(2 * minute)
}

func (th theft) wantSaved(t *testing.T) {
	t.Helper()
	inbox := th.to.Endpoint.Inbox(0, 10)
	if !slices.ContainsFunc(inbox, func(m endpoint.Incoming) bool { return bytes.Equal(m.Body, th.saved.Body()) }) {
		t.Errorf("the saved text never came, and the inbox is %+v", inbox)
	}
}

func TestAThiefAndALiarCannotSpoilASavedLetter(t *testing.T) {
	for _, text := range []string{"", "turn back"} {
		eachTheft(t, func(t *testing.T, th theft) {
			th.from.Destroy()
			liar := th.to.Home()[0]
			th.swap(liar, th.forge(text))
			th.hearFirst(liar)
			th.wantSaved(t)
		})
	}
}

// No owner has the true letter, so to wait for it would only block the sender's name.
func TestALetterThatIsFalseAtEveryOwnerIsCounted(t *testing.T) {
	eachTheft(t, func(t *testing.T, th theft) {
		th.Lossy, th.from.Unwatched = true, true
		for _, r := range th.to.Home() {
			th.swap(r, th.forge(""))
		}
		th.to.Start()
		th.Await("the sender to be told", 2*minute, func() bool { return th.from.Status().Undelivered == 0 })
		if inbox := th.to.Endpoint.Inbox(0, 10); inbox[len(inbox)-1].Unreadable != endpoint.Garbled {
			t.Errorf("the inbox is %+v", inbox)
		}
	})
}

// The thief's header says that the saved letter was delivered, and the liar pushes only that.
func TestAThiefAndALiarCannotSkipASavedLetter(t *testing.T) {
	eachTheft(t, func(t *testing.T, th theft) {
		liar := th.hide()
		thief := sim.Steal(th.Network, th.from)
		thief.Say(thief.Open(th.to, sim.Successor(th.Network, th.saved, true)).Upload(1, 0, nil))
		th.hearFirst(liar)
		if len(th.to.Gaps()) == 0 {
			t.Fatal("the header did not come first")
		}
		th.wantSaved(t)
	})
}

// A report takes no place in the inbox, so nothing is left to compare the true message with.
func TestAThiefCannotMakeASavedLetterLookLikeARepeat(t *testing.T) {
	eachTheft(t, func(t *testing.T, th theft) {
		id, err := hex.DecodeString(th.saved.Outgoing().ID)
		th.Must(err)
		report := label.Field{Kind: label.Unread, Value: wire.Marshal(nil, new(label.Report))}
		decoy := label.OldLabel{Named: true, ID: proof.MessageID(id), Fields: label.Fields{report}}
		liar, thief := th.hide(), sim.Steal(th.Network, th.from)
		thief.Say(thief.Open(th.to, wire.Header{Index: 1 << 32}).Upload(1, 0, decoy.Bytes()))
		th.hearFirst(liar)
		th.wantSaved(t)
	})
}

// Owners compare letters by number, and cannot check a guard.
func TestKnownAThiefCannotSpoilALetterThatMoves(t *testing.T) {
	known.Bug(t, "A sender's thief can spoil saved mail", "the saved text never came")
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	th := theft{n, from, to, from.Send(to, 100)}
	n.AwaitSaved(minute, th.saved)
	n.Lossy, to.Unwatched, n.Watch = true, true, func(_, _ *world.Node, _ wire.Frame) {}
	former, thief := to.Home(), sim.Steal(n, from)
	for _, r := range former {
		r.Kill()
	}
	n.RetireCell(former[0].Cell)
	n.Publish()
	n.Run(minute)
	real := th.saved.Letters[0].Segment
	up := &wire.OldUpload{To: real.Header.To, Segment: real.ID, Opening: &wire.Opening{Header: real.Header}, Letter: th.forge("turn back")}
	thief.Say(up)
	for _, r := range former {
		r.Start()
	}
	n.Run(minute)
	to.Start()
	n.Run(5 * minute)
	th.wantSaved(t)
}

func TestAMessageInASegmentThatTheLastReleaseBeganComesOnce(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	first := from.Send(to, 100)
	n.AwaitSaved(minute, first)
	cut := n.Confine(from) // so that the next text shares its segment, and comes later
	text := from.Send(to, 100)
	to.Start()
	n.AwaitReceived(minute, first)
	to.Kill()
	const formAndTally = 10
	for key, row := range to.Disk.Table() {
		if key[0] == rows.InSegmentTable {
			to.Disk.Table()[key] = row[:len(row)-formAndTally]
		}
	}
	cut.Heal()
	n.AwaitSaved(minute, text)
	from.Kill()
	to.Start()
	n.AwaitReceived(minute, text)
	from.Disk.Table()[string(rows.Salvaged.Key())] = []byte{1} // so it seals the text again
	from.Unwatched, to.Unwatched = true, true
	from.Start()
	if n.Run(2 * minute); len(to.Endpoint.Inbox(0, 9)) != 2 {
		t.Errorf("the inbox is %+v", to.Endpoint.Inbox(0, 9))
	}
}

// Release 2.0.0 seals a waiting letter with no guard, and two owners' word could be a liar's and a thief's.
func TestKnownALetterOfASenderThatWentBackComesBesideADeadRelay(t *testing.T) {
	known.Bug(t, "Going back to 2.0.0 can hold up or repeat queued mail", "the saved text never came")
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	th := theft{n, from, to, from.Send(to, 100)}
	n.AwaitSaved(minute, th.saved)
	n.Run(second)
	n.Lossy, from.Unwatched, to.Unwatched = true, true, true
	real := th.saved.Letters[0]
	inside, _ := proof.Guarded.Open(real.Segment.Secret, real.Seq, real.Sent.Body)
	bare := wire.OldLetter{Seq: real.Seq, Body: proof.Bare.Seal(real.Segment.Secret.Key(), real.Seq, inside)}
	proof.SignLetter(from.Identity.Key, real.Segment.ID, proof.ContentOf(real.Segment.ID, &bare), &bare)
	for _, r := range to.Home() {
		th.swap(r, bare)
	}
	to.Home()[2].Kill()
	to.Start()
	n.Run(5 * minute)
	th.wantSaved(t)
}

func TestALetterWhoseGuardTheLastReleaseDroppedArrivesWhole(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	acquainted(n, from, to)
	from.Kill()
	cut := n.Confine(from)
	from.Start()
	n.Run(second)
	text := from.Send(to, 100)
	n.Run(second)
	from.Kill()
	const oneGuard = 1 + len(proof.Guard{})
	for key, row := range from.Disk.Table() {
		if key[0] == rows.OutSegmentTable && row[len(row)-oneGuard] == 1 {
			from.Disk.Table()[key] = row[:len(row)-oneGuard]
		}
	}
	cut.Heal()
	n.Lossy, n.Watch = true, func(_, _ *world.Node, _ wire.Frame) {} // the ledger expects a guard
	from.Unwatched, to.Unwatched = true, true
	from.Start()
	n.Run(2 * minute)
	theft{n, from, to, text}.wantSaved(t)
	if inbox := to.Endpoint.Inbox(1, 9); len(inbox) != 1 || inbox[0].ID != text.Outgoing().ID {
		t.Errorf("it was sent as %s, and the inbox is %+v", text.Outgoing().ID, inbox)
	}
}
