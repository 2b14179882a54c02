package proof

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Form is how a segment's letters are sealed. The header's box names it, and the secret depends on it,
// so nobody can pass a segment off as one of another form. Relays treat all forms alike.
type Form uint8

const (
	// Bare letters are those of release 2.0.0. The nonce is the letter's number.
	Bare Form = iota
	// Guarded letters have a salt and a guard behind the label, where 2.0.0 ignores them.
	Guarded
	// Synthetic letters have the guard for a nonce, so two texts under one number share no keystream.
	// Release 2.0.0 cannot open their header, and so leaves them with the owners.
	Synthetic
)

// FormOf is Bare for a header that is not sealed.
func FormOf(h *wire.Header) Form {
	switch {
	case len(h.Box) == curve.EncSize+1 && Form(h.Box[curve.EncSize]) == Synthetic:
		return Synthetic
	case len(h.Box) == curve.EncSize && curve.Marked([curve.EncSize]byte(h.Box)):
		return Guarded
	}
	return Bare
}

// suffix follows the encapsulation in the box, and ends HPKE's info.
func (f Form) suffix() []byte {
	if f == Synthetic {
		return []byte{byte(f)}
	}
	return nil
}

// A Salt is drawn for each message, and is the same however often that is sealed. It is erased with the
// message, so a hash that covers it confirms no guess. It is zero for a message that 2.0.0 stored.
type Salt [8]byte

// MessageID is the id of a message whose label gives none. A garbled letter has no salt.
func (f Form) MessageID(k Key, seq int, salt Salt) MessageID {
	if f != Synthetic || salt == (Salt{}) {
		return k.MessageID(seq)
	}
	sum := sha256.Sum256(append([]byte("driftwood/3 message\x00"), salt[:]...))
	return MessageID(sum[:])
}

// A Guard is an HMAC of a letter's text, under a key that the sender has erased. So it shows that the
// letter was written before its phone was stolen, which a signature does not.
type Guard [12]byte

// A Ratchet is the key of one letter's guard. The next is a hash of it, as in Bellare and Yee's
// forward-secure MAC.
type Ratchet [sha256.Size]byte

// Ratchet is that of the letter with a number.
func (s Secret) Ratchet(seq int) *Ratchet {
	r := Ratchet(expand(s[:], "guards", len(Ratchet{})))
	for range seq - 1 {
		r.turn()
	}
	return &r
}

func (r *Ratchet) turn() { *r = sha256.Sum256(append([]byte("driftwood/3 ratchet\x00"), r[:]...)) }

// Next guards a letter, and forgets how.
func (r *Ratchet) Next(label []byte, salt Salt) Guard {
	mac := hmac.New(sha256.New, r[:])
	mac.Write(label)
	mac.Write(salt[:])
	r.turn()
	return Guard(mac.Sum(nil))
}

// An Inside is what a letter's body holds. That of a Bare letter is only its label.
type Inside struct {
	Label []byte
	Salt  Salt
	Guard Guard
}

// Seal makes a letter's body.
func (f Form) Seal(k Key, seq int, in Inside) []byte {
	switch f {
	case Guarded:
		return k.Cipher().Seal(seq, slices.Concat(in.Label, in.Salt[:], in.Guard[:]))
	case Synthetic:
		return append(k.Cipher().aead.Seal(nil, in.Guard[:], slices.Concat(in.Label, in.Salt[:]), nil), in.Guard[:]...)
	}
	return k.Cipher().Seal(seq, in.Label)
}

// Open undoes Seal. It reports false if the seal does not open, or the guard is not the sender's.
func (f Form) Open(s Secret, seq int, body []byte) (in Inside, ok bool) {
	cipher := s.Key().Cipher()
	var text []byte
	var err error
	if at := len(body) - len(Guard{}); f == Synthetic && at >= 0 {
		text, err = cipher.aead.Open(nil, body[at:], body[:at], nil)
		text = append(text, body[at:]...)
	} else {
		text, err = cipher.Open(seq, body)
	}
	if f == Bare {
		return Inside{Label: text}, err == nil
	}
	end := len(text) - len(Salt{}) - len(Guard{})
	if err != nil || end < 0 {
		return Inside{}, false
	}
	in = Inside{text[:end:end], Salt(text[end:]), Guard(text[end+len(Salt{}):])}
	if guard := s.Ratchet(seq).Next(in.Label, in.Salt); !hmac.Equal(guard[:], in.Guard[:]) {
		return Inside{}, false
	}
	return in, true
}
