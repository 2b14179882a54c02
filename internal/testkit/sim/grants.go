package sim

import (
	"crypto"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/mlkem/mlkemtest"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A keyLedger has every grant that was ever given, and erases nothing. So the ledger can read protected letters too.
type keyLedger struct {
	Asks, Grants int // that have been uploaded
	granted      map[wire.Route][]keytree.Span
	latestGrant  letter.Exporter
}

// seedMark is a row that no device reads. It shows which copies of a store have the seed that the device began with.
const seedMark = "\xdfseed"

func (d *Device) plantSeed() {
	seed := sha256.Sum256(d.Identity.Key) // nobody is seized here, so it need not be drawn
	grants.FirstRows(keytree.Key(seed[:]), d.Disk.Fill)
	d.Disk.Fill(record.FormatKey, []byte{rows.Format})
	d.Disk.Fill([]byte(seedMark), []byte{1})
}

// LoseTrees restarts the device without the rows that hold its senders' unused keys.
func (d *Device) LoseTrees() {
	d.Kill()
	maps.DeleteFunc(d.Disk.Table(), func(key string, _ []byte) bool { return key[0] == rows.TreeTable || key == seedMark })
	d.Start()
}

// noteKeyless allows a folder that has lost both copies of its seed to refuse a protected letter. Any other may refuse
// only what it has received before, since it then erased the key.
func (d *Device) noteKeyless(sent *wire.Letter) {
	if !letter.IsTicked(sent) {
		return
	}
	if l := d.Net.Letters[letter.RefOf(sent)]; l != nil && d.lacksKeyOf(l) {
		l.keyless, l.Message.damaged = true, true
		if l.Message.garbledAt == nil {
			l.Message.garbledAt = make(map[*Device]time.Duration)
		}
	}
}

func (d *Device) lacksKeyOf(l *Letter) bool {
	return letter.IsTicked(&l.Sent) && l.To.Key == d.Key && (d.Disk.Table()[seedMark] == nil || d.emptiedOf[l.Message])
}

func (n *Network) enterKeyLetter(from *Device, l *wire.Letter) {
	if l.Form == wire.KeyAsk {
		n.Asks++
		return
	}
	to := n.Devices[slices.IndexFunc(n.Devices, func(d *Device) bool { return d.Card.KeyID() == l.ToKey })]
	box, err := letter.OpenBox(l, from.Card, to.Identity)
	n.Must(err)
	keys, err := box.OpenGrantAt(n.latestGrant, l)
	n.Must(err)
	if n.granted == nil {
		n.granted = make(map[wire.Route][]keytree.Span)
	}
	back := wire.Route{From: l.To, FromKey: l.ToKey, To: l.From, ToKey: l.FromKey}
	n.Grants, n.granted[back] = n.Grants+1, append(n.granted[back], keys)
}

func (n *Network) openWithAnyGrant(box *letter.Box, l *wire.Letter) (letter.Salt, []byte, error) {
	tick := letter.TickIn(l)
	for _, keys := range n.granted[l.Route] {
		if !letter.IsTicked(l) || !keys.Has(tick.Leaf(l.ID)) {
			continue
		}
		_, leaf, _ := keys.Split(tick.Leaf(l.ID))
		if salt, text, err := box.OpenUnder(letter.NewMessageKey(tick, l.ID, leaf), l); err == nil {
			return salt, text, nil
		}
	}
	return box.Open(l)
}

// OfKeyLetter reports whether a frame carries or answers an ask or a grant, and so is no part of any message's way.
func OfKeyLetter(f wire.Frame) bool {
	switch f := f.(type) {
	case *wire.Upload:
		return f.Letter.Date == wire.MaxDate
	case *wire.Deliver:
		return f.Letter.Date == wire.MaxDate
	case *wire.Receipts:
		return f.Ref.IsKeyLetter()
	case *wire.Acknowledge:
		return f.Answer.Ref.IsKeyLetter()
	case *wire.Delivered:
		return f.Answer.Ref.IsKeyLetter()
	}
	return false
}

// Protects reports whether the device shows that its next message to another would be protected.
func (d *Device) Protects(to *Device) bool {
	return d.Endpoint.Conversation(to.Identity.Name).Protected.Sending
}

// Protected reports whether the message has left, and only ever under a key of its own.
func (m *Message) Protected() bool {
	return len(m.Letters) > 0 && !slices.ContainsFunc(m.Letters, func(l *Letter) bool { return !letter.IsTicked(&l.Sent) })
}

// Acquaint has each of some devices write to each of some others until it has their grants.
func (n *Network) Acquaint(senders, recipients []*Device) {
	for _, from := range senders {
		for _, to := range recipients {
			from.Send(to, 16)
			from.Send(to, 16)
		}
	}
	for _, from := range senders {
		for _, to := range recipients {
			n.Await("a grant", 20*time.Minute, func() bool { return from.Protects(to) })
		}
	}
	n.Run(time.Second) // until the last is on disk
}

// encapsulate is letter.Encapsulate with the seed's randomness. Package hpke sends only with its own, but its recipient's side derives
// what a sender would, given the two shared secrets. A device then opens the result with the library alone.
func (n *Network) encapsulate(to hpke.PublicKey, info []byte) ([]byte, letter.Exporter, error) {
	var random [64]byte
	n.Read(random[:])
	lattice, err := mlkem.NewEncapsulationKey768(to.Bytes()[:mlkem.EncapsulationKeySize768])
	n.Must(err)
	point, err := ecdh.X25519().NewPublicKey(to.Bytes()[mlkem.EncapsulationKeySize768:])
	n.Must(err)
	shared, ciphertext, err := mlkemtest.Encapsulate768(lattice, random[:32])
	n.Must(err)
	ephemeral, err := ecdh.X25519().NewPrivateKey(random[32:])
	n.Must(err)
	mirror, err := hpke.NewHybridPrivateKey(knownSecret{lattice, shared}, sendersEnd{ephemeral, point})
	n.Must(err)
	encapsulated := append(ciphertext, ephemeral.PublicKey().Bytes()...)
	n.latestGrant, err = hpke.NewRecipient(encapsulated, mirror, hpke.HKDFSHA256(), hpke.ExportOnly(), info)
	return encapsulated, n.latestGrant, err
}

// A knownSecret stands in for the private key of one encapsulation.
type knownSecret struct {
	public *mlkem.EncapsulationKey768
	shared []byte
}

func (k knownSecret) Encapsulator() crypto.Encapsulator  { return k.public }
func (k knownSecret) Decapsulate([]byte) ([]byte, error) { return k.shared, nil }

// A sendersEnd stands in for the recipient's private key in one X25519.
type sendersEnd struct {
	*ecdh.PrivateKey
	recipient *ecdh.PublicKey
}

func (e sendersEnd) PublicKey() *ecdh.PublicKey           { return e.recipient }
func (e sendersEnd) ECDH(*ecdh.PublicKey) ([]byte, error) { return e.PrivateKey.ECDH(e.recipient) }
