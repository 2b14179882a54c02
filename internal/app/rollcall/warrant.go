package rollcall

import (
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A caller that has lost a call gets it back from the answers, and any phone can make those up. So the caller signs each call,
// and the answers bring that signature back. Phones of release 3.0.0 keep none, and their calls for help must not be lost. A call
// that only such answers tell of is therefore kept, as unconfirmed. Its words go to nobody new until the user has given them herself.

var errUnconfirmed = fmt.Errorf("%w: only other phones say that you started it, so if you did, give its question again with a reminder", ErrInvalid)

// A warrant shows that a name has started a call. It signs the salt, which is bound to the topic and the team.
type warrant struct {
	signature []byte // may be empty
	card      []byte // of the phone that signed, which may be replaced and forgotten before the note is read
}

func (w *warrant) Code(c *wire.Coder) {
	c.Bytes(&w.signature)
	c.Bytes(&w.card)
	w.signature, w.card = slices.Clone(w.signature), slices.Clone(w.card) // they outlast what they were read from
}

func (s *Set) warranted(salt [16]byte) []byte {
	return slices.Concat([]byte("driftwood/3 roll call warrant\x00"+s.Env.Roster().Network+"\x00"+s.Env.Identity.Name+"\x00"), salt[:])
}

// warrantFor returns what a note of a call carries.
func (s *Set) warrantFor(c *call) warrant {
	if c.mine && !c.unconfirmed && len(c.warrant.card) == 0 {
		signature := curve.Sign(s.Env.Identity.Key, s.warranted(c.salt))
		c.warrant = warrant{signature[:], s.Cards.Own().Bytes()}
	}
	return c.warrant
}

// keepWarrant follows a note from one of the caller's phones. Every answer repeats it, so it must be short.
func (c *call) keepWarrant(n *note) {
	const largestCard = 1024
	if len(n.warrant.signature) == len(wire.Signature{}) && len(n.warrant.card) <= largestCard {
		c.warrant = n.warrant
	}
}

// isWarranted reports whether an answerer's note has the signature of a phone that has had this device's name.
func (s *Set) isWarranted(n *note) bool {
	signer, name := s.Cards.Own(), s.Env.Identity.Name
	if former, err := card.Parse(n.warrant.card); err == nil && former.Name == name && former.HasKey() &&
		(former.Verify(s.Env.Roster()) == nil || slices.Contains(s.Cards.View(name).Keys(), former.KeyID())) {
		signer = former
	}
	return len(n.warrant.signature) == len(wire.Signature{}) && curve.Verify(signer.Key, s.warranted(n.salt), n.warrant.signature)
}

// confirm follows a warrant, or the user's own word. It tells the new phones from which the call was kept.
func (s *Set) confirm(c *call) {
	if !c.unconfirmed {
		return
	}
	c.unconfirmed, c.rumoured = false, false
	for _, p := range slices.Collect(s.peers(c, "")) {
		if !p.reached {
			s.owe(duty{c.id, p.name}, quietly)
		}
	}
	s.save(c)
}

// weigh follows an answerer's note. One phone's bare word lists no call, unless it is a call for help.
func (s *Set) weigh(c *call, n *note) {
	if c.unconfirmed && s.isWarranted(n) {
		s.confirm(c)
	}
	if c.rumoured && (c.rows() > 1 || c.counts[Help] > 0) {
		c.rumoured = false
		s.save(c)
	}
}
