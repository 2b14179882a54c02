package sim

import (
	"crypto/ed25519"
	"fmt"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A rogue is a link to a relay on which a script says whatever it likes.
type Rogue struct {
	*world.Node
	Net     *Network
	Link    host.Link
	Dropped bool
	Heard   []wire.Frame
}

func DialAs(n *Network, key roster.Key, to *Relay) *Rogue {
	r := &Rogue{Node: n.Add(fmt.Sprint("rogue", n.Uint32()), key), Net: n}
	r.Start(func(p *world.Process) host.Machine {
		p.Dial(host.Route{Key: to.Key, Addresses: to.Entry.Addresses})
		return r
	})
	n.Await("a link", Soon, func() bool { return r.Link != nil })
	return r
}

func (r *Rogue) Opened(l host.Link) { r.Link = l }

func (r *Rogue) Received(_ host.Link, f wire.Frame) { r.Heard = append(r.Heard, f) }

func (r *Rogue) Closed(host.Link, error) { r.Dropped = true }

// Say returns once the frames have had time to take effect.
func (r *Rogue) Say(frames ...wire.Frame) {
	for _, f := range frames {
		r.Link.Send(f)
	}
	r.Net.Run(second / 2)
}

// A thief has a device's keys, and keeps the secrets of the segments that it opens.
type Thief struct {
	*Rogue
	device *Device
	pairs  *proof.Pairs
}

func Steal(n *Network, d *Device) Thief {
	d.Destroy()
	d.stolen = true
	t := Thief{DialAs(n, d.Key, d.Home()[0]), d, proof.NewPairs(d.Identity.Key, 16)}
	t.Say(&wire.Hello{Card: d.Card.Bytes()})
	return t
}

type forgedSegment struct {
	ID     wire.SegmentID
	Header wire.Header
	Secret proof.Secret
	key    ed25519.PrivateKey
	pairs  *proof.Pairs
	to     *Device
}

func (t Thief) Open(to *Device, header wire.Header) *forgedSegment {
	c := &forgedSegment{Header: header, key: t.device.Identity.Key, pairs: t.pairs, to: to}
	var draft proof.Draft
	_, _ = t.Net.Read(draft[:])
	var err error
	c.ID, c.Secret, err = proof.SealHeader(&c.Header, t.device.Identity, to.Card, draft)
	t.Net.Must(err)
	proof.SignHeader(c.key, c.ID, &c.Header)
	return c
}

// Upload is soundly signed, and tagged for every owner.
func (c *forgedSegment) Upload(seq, back int, text []byte) *wire.OldUpload {
	f := &wire.OldUpload{To: c.Header.To, Segment: c.ID, Opening: &wire.Opening{Header: c.Header}}
	f.Letter = wire.OldLetter{Seq: seq, Unconfirmed: back, Body: c.Secret.Key().Cipher().Seal(seq, text)}
	proof.SignLetter(c.key, c.ID, proof.ContentOf(c.ID, &f.Letter), &f.Letter)
	c.Tag(f)
	return f
}

func (c *forgedSegment) Tag(f *wire.OldUpload) {
	for seat, owner := range c.to.Home() {
		f.Tags[seat] = c.pairs.With(owner.Key).OldUpload(proof.ContentOf(c.ID, &f.Letter), f)
	}
}

// Ack is the sender's own acknowledgement.
func (c *forgedSegment) Ack(seq int) *wire.OldOffer {
	f := &wire.OldOffer{To: c.Header.To, Opening: &wire.Opening{Header: c.Header}}
	f.Ack = wire.Ack{Segment: c.ID, Acked: seq, Token: c.Secret.Token(seq)}
	return f
}

// Meddle restarts a relay as a liar whose every frame goes to speak, in place of the link.
func Meddle(r *Relay, speak func(l host.Link, f wire.Frame)) {
	r.Kill()
	r.Modes = []string{}
	r.Layer = (&Meddler{Speak: speak}).Layer
	r.Start()
	r.Net.Run(5 * second)
}

// Tally adds up what measure says of each frame from now on.
func Tally(n *Network, measure func(from, to *world.Node, f wire.Frame) int) *int {
	total, watch := new(int), n.Watch
	n.Watch = func(from, to *world.Node, f wire.Frame) {
		watch(from, to, f)
		*total += measure(from, to, f)
	}
	return total
}
