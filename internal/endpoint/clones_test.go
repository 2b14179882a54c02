package endpoint_test

import (
	"bytes"
	"crypto/subtle"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A process that is resumed from a snapshot finds its links broken, since its original went on with them.
func TestATextAfterALostLinkTakesANewKey(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	first, next := from.Send(to, 100), from.Send(to, 100)
	sim.AwaitDelivered(n, next)
	from.Home()[0].Kill()
	n.Run(second)
	later := from.Send(to, 100)
	sim.AwaitDelivered(n, later)
	if segment := first.Letters[0].Segment; next.Letters[0].Segment != segment || later.Letters[0].Segment == segment {
		t.Error("only the text after the loss should begin a segment")
	}
}

// Before it finds that out, it seals its next text as the original sealed another.
func TestKnownTwoTextsUnderOneNumberStaySecret(t *testing.T) {
	known.Bug(t, "A resumed snapshot can use a letter's number twice", "a relay can work out")
	cipher, one, other := proof.Key{1}.Cipher(), []byte("take the bridge"), []byte("go by the river")
	shown, texts := make([]byte, len(one)), make([]byte, len(one))
	subtle.XORBytes(shown, cipher.Seal(2, one)[:len(one)], cipher.Seal(2, other))
	subtle.XORBytes(texts, one, other)
	if bytes.Equal(shown, texts) {
		t.Error("a relay can work out either text from the other")
	}
}

func TestKnownAThiefAndALiarCannotSpoilASavedLetter(t *testing.T) {
	known.Bug(t, "A sender's thief can spoil saved mail", "the saved text never came")
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	saved := from.Send(to, 100)
	n.AwaitSaved(minute, saved)
	from.Destroy()
	liar := to.Home()[0]
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if push, ok := f.(*wire.Deliver); ok {
			forged := wire.Letter{Seq: push.Seq, Body: make([]byte, len(push.Body))}
			proof.SignLetter(from.Identity.Key, push.Segment, proof.ContentOf(push.Segment, &forged), &forged)
			push.Body, push.Unconfirmed, push.Link, push.Sig = forged.Body, 0, wire.Link{}, forged.Sig
		}
		l.Send(f)
	})
	cut := n.Confine(to, liar)
	to.Unwatched = true
	to.Start()
	n.Run(sim.Soon)
	cut.Heal()
	n.Run(2 * minute)
	for _, m := range to.Endpoint.Inbox(0, 10) {
		if bytes.Equal(m.Body, saved.Body()) {
			return
		}
	}
	t.Error("the saved text never came")
}
