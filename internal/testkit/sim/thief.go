package sim

import (
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Thief has a device's keys, and a link to one of its home relays.
type Thief struct {
	*Rogue
	device *Device
	pairs  *proof.Pairs
}

// Steal destroys a device, and gives its keys to a thief.
func Steal(n *Network, d *Device) Thief {
	d.Destroy()
	return CopyKey(n, d)
}

// CopyKey is a theft that leaves the device with its user.
func CopyKey(n *Network, d *Device) Thief {
	d.stolen = true
	t := Thief{DialAs(n, d.Key, d.Home()[0]), d, proof.NewPairs(d.Identity.Key, 16)}
	t.Say(&wire.Hello{Card: d.Card.Bytes()})
	return t
}

// Write seals a text that is dated now, or just after the letter that it follows if that is later. After may be zero.
func (t Thief) Write(to *Device, after wire.Ref, text []byte) *wire.Upload {
	l := wire.Letter{Date: max(wire.DateOf(t.Net.Time()), after.Date+1), After: after}
	return t.Seal(to, l, (&label.Label{Sent: t.Net.Time().UnixMilli(), Data: text}).Bytes())
}

// Seal takes a letter's flags, Date and After, and seals any bytes as its label.
func (t Thief) Seal(to *Device, l wire.Letter, label []byte) *wire.Upload {
	var ephemeral [32]byte
	var salt letter.Salt
	_, _ = t.Net.Read(ephemeral[:])
	_, _ = t.Net.Read(salt[:])
	box, err := letter.NewBox(t.device.Identity, to.Card, ephemeral)
	t.Net.Must(err)
	box.Seal(&l, salt, label)
	return t.Sign(l)
}

// Rival is a letter with the id and the date of a true one, which does not open.
func (t Thief) Rival(of *Letter) *wire.Upload {
	l := of.Sent
	l.Seal = make([]byte, len(l.Seal))
	_, _ = t.Net.Read(l.Seal)
	return t.Sign(l)
}

// Sign signs a letter as it is, and tags it for every owner.
func (t Thief) Sign(l wire.Letter) *wire.Upload {
	f := &wire.Upload{Letter: l}
	letter.Sign(t.device.Identity.Key, &f.Letter)
	t.Tag(f)
	t.Net.thievesRoutes = append(t.Net.thievesRoutes, l.Route)
	return f
}

// Tag tags an upload afresh, whether or not its signature is true.
func (t Thief) Tag(f *wire.Upload) {
	ref := letter.RefOf(&f.Letter)
	for seat, owner := range t.Net.Bearers[f.Letter.To].Home() {
		f.Tags[seat] = t.pairs.With(owner.Key).LetterTag(ref)
	}
}

// Ack acknowledges a letter with the stolen key, under that key's name.
func (t Thief) Ack(from string, ref wire.Ref) *wire.Acknowledge {
	now, own := t.Net.Time(), t.device.Card
	return t.SignAnswer(&wire.Acknowledge{Date: ref.Date, Answer: wire.Answer{
		From: from, To: own.Name, ToKey: own.KeyID(), Ref: wire.Ref{ID: ref.ID}, Serial: wire.Serial(wire.DateOf(now)), Day: wire.DayOf(now),
	}})
}

// SignAnswer signs an answer as it is, and tags it for every owner.
func (t Thief) SignAnswer(f *wire.Acknowledge) *wire.Acknowledge {
	letter.SignAnswer(t.device.Identity.Key, &f.Answer)
	for seat, owner := range t.device.Home() {
		f.Tags[seat] = t.pairs.With(owner.Key).AnswerTag(&f.Answer)
	}
	return f
}
