package probe

import (
	"crypto/ed25519"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A device that has mail and no link yet greets one home relay by datagram. If that shows no other copy of its store, its first
// letters follow in the same way. These name the device, so they are sealed to the relay's own key, by HPKE.

const earlyLabel = "driftwood/5 early\x00"

// An Early is a greeting, or a letter if it has an Upload.
type Early struct {
	Name    string
	Version uint64      // of the device's roster
	Serial  wire.Serial // see wire.Greeting
	Leaps   []wire.Leap

	Upload  *wire.Upload
	Greeted wire.Date // as in the answer to the greeting, so that a recorded letter is soon of no use

	Tag wire.Tag // of the rest, under the key that the device shares with the relay
}

type untagged Early

func (e *untagged) Code(c *wire.Coder) {
	isLetter := e.Upload != nil
	c.Flags(&isLetter)
	if !isLetter {
		c.Name(&e.Name)
		c.Uint(&e.Version)
		e.Serial.Code(c)
		wire.List(c, &e.Leaps, wire.MaxLeaps, (*wire.Leap).Code)
		return
	}
	if e.Upload == nil {
		e.Upload = new(wire.Upload)
	}
	e.Greeted.Code(c)
	e.Upload.Code(c)
}

func (e *Early) Code(c *wire.Coder) {
	(*untagged)(e).Code(c)
	c.Fixed(e.Tag[:])
}

// Tagged is what the tag covers.
func (e *Early) Tagged() []byte { return wire.Marshal(nil, (*untagged)(e)) }

// From is the name of the device.
func (e *Early) From() string {
	if e.Upload != nil {
		return e.Upload.Letter.From
	}
	return e.Name
}

// An EarlyAnswer follows a greeting. Yes and no have one length, so that whoever replays a greeting learns nothing.
type EarlyAnswer struct {
	Clear bool // the relay serves the device, holds its roster, and has no answer that another store made
	Now   wire.Date
}

func (a *EarlyAnswer) Code(c *wire.Coder) { c.Flags(&a.Clear); a.Now.Code(c) }

// Seal returns the datagram, or nil if it would be too long. Read takes an answer, and reports false if that is not the relay's.
func (e *Early) Seal(relay roster.Key, random func([]byte)) (datagram []byte, read func([]byte) (EarlyAnswer, bool)) {
	var ephemeral [32]byte
	random(ephemeral[:])
	public, _ := curve.PublicOf(relay) // a key that is not sound fails the next call
	enc, secret, err := curve.Encapsulate(ephemeral, public, []byte(earlyLabel))
	s := sealerUnder(secret[:])
	if datagram = append(enc[:], s.seal(wire.Marshal(nil, e), nil, random)...); err != nil || len(datagram) > MaxDatagram {
		return nil, nil
	}
	return datagram, func(sealed []byte) (answer EarlyAnswer, ok bool) {
		ok = s.open(sealed, datagram, &answer)
		return answer, ok
	}
}

// An EarlyOpener is a relay's side.
type EarlyOpener struct{ private, public [32]byte }

// NewEarlyOpener takes the relay's key.
func NewEarlyOpener(key ed25519.PrivateKey) EarlyOpener {
	public, _ := curve.PublicOf(roster.KeyOf(key))
	return EarlyOpener{curve.PrivateOf(key), public}
}

// MayBeEarly is a cheap test that comes before Open.
func MayBeEarly(datagram []byte) bool {
	return len(datagram) > curve.EncSize+saltSize+tagSize+len(wire.Tag{}) && len(datagram) <= MaxDatagram
}

// Open returns nil for any other datagram. It costs an X25519, so the caller must ration it. No answer is longer than its request.
func (o EarlyOpener) Open(datagram []byte, random func([]byte)) (_ *Early, answer func(EarlyAnswer) []byte) {
	if !MayBeEarly(datagram) {
		return nil, nil
	}
	secret, err := curve.Decapsulate([curve.EncSize]byte(datagram), o.private, o.public, []byte(earlyLabel))
	s, e := sealerUnder(secret[:]), new(Early)
	if err != nil || !s.open(datagram[curve.EncSize:], nil, e) {
		return nil, nil
	}
	return e, func(a EarlyAnswer) []byte { return s.seal(wire.Marshal(nil, &a), datagram, random) }
}
