package ingress

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
)

// A device's link repeats all that it has sent by datagram, so a relay may drop any of those. They change nothing here but
// the owners' mail, and a letter gets no answer.

const (
	// earlyASecond take the loop about 3% of its time.
	earlyASecond = 200
	// earlyLetterLife is how long after the answer to a greeting a letter may come. A thin link can queue each for half of that.
	earlyLetterLife = time.Minute
	// earlyLettersAMinute is each name's, since these pass by the lines in which its uploads would wait.
	earlyLettersAMinute = 12
)

// An EarlyDoor takes the datagrams of the cell's own devices that have no link yet. See probe.Early.
type EarlyDoor struct {
	*Ingress
	opener  probe.EarlyOpener
	pairs   *proof.Pairs
	opened  pace.Ration
	letters *recent.Map[string, *pace.Ration]
}

// EarlyDoor takes the relay's key.
func (in *Ingress) EarlyDoor(key ed25519.PrivateKey) *EarlyDoor {
	const remembered = 1 << 10
	return &EarlyDoor{Ingress: in, opener: probe.NewEarlyOpener(key), pairs: proof.NewPairs(key, remembered), letters: recent.New[string, *pace.Ration](remembered)}
}

// Take returns a datagram's answer, or nil.
func (d *EarlyDoor) Take(datagram []byte) []byte {
	h := d.node.Host
	if !probe.MayBeEarly(datagram) || d.node.Overloaded() || !d.opened.Take(h.Now(), time.Second/earlyASecond, earlyASecond/4) {
		return nil
	}
	early, answer := d.opener.Open(datagram, h.Random)
	if early == nil {
		return nil
	}
	device, now := d.senderOf(early), h.Clock().Wall
	if early.Upload == nil {
		clear := device != nil && early.Version == d.node.Roster().Version && !d.showsAnotherStore(device, early)
		return answer(probe.EarlyAnswer{Clear: clear, Now: wire.DateOf(now)})
	}
	if device != nil && now.Sub(early.Greeted.Time()).Abs() < earlyLetterLife && d.hasRation(device.Name) {
		d.passOn(device, early.Upload)
	}
	return nil
}

// senderOf returns nil unless the relay serves the name, and the key that holds it has made the tag.
func (d *EarlyDoor) senderOf(early *probe.Early) *card.Card {
	if !d.owner.Serving(early.From()) {
		return nil
	}
	device := d.cards.View(early.From()).Holder
	if device == nil || d.cards.MayUpload(device) != wire.None {
		return nil
	}
	if pair := d.pairs.With(device.Key); pair == nil || !pair.CheckEarlyTag(early.Tagged(), early.Tag) {
		return nil
	}
	return device
}

// showsAnotherStore reports whether answerGreeting would show the device an answer.
func (d *EarlyDoor) showsAnotherStore(device *card.Card, g *probe.Early) bool {
	to := mailbox.Address{Name: device.Name, Key: device.KeyID()}
	newest := d.mail.Newest(to)
	inside := func(leap wire.Leap) bool { return newest.Serial >= leap.First && d.mail.Within(to, leap) != nil }
	return newest != nil && (newest.Serial > g.Serial || slices.ContainsFunc(g.Leaps, inside))
}

func (d *EarlyDoor) hasRation(name string) bool {
	ration, known := d.letters.Get(name)
	if !known {
		ration = new(pace.Ration)
		d.letters.Put(name, ration)
	}
	return ration.Take(d.node.Host.Now(), time.Minute/earlyLettersAMinute, earlyLettersAMinute)
}

// passOn uses the ticket 0, which no link has, so the owners' answers end here.
func (d *EarlyDoor) passOn(device *card.Card, f *wire.Upload) {
	f.Card = device.Bytes()
	cell := d.node.Roster().Home(f.Letter.To)
	for _, p := range d.mesh.Cell(cell) {
		if p != nil && !p.Swamped() {
			p.Send(&wire.Forward{Device: device.Key, Frame: f})
		}
	}
	if cell == d.node.Cell() {
		d.owner.Serve(node.Origin{}, device.Key, f)
	}
}
