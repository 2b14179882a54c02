package rollcall

import (
	"cmp"
	"crypto/sha256"
	"slices"
)

// Every answer repeats its call's topic and warrant, for a caller that has lost both. In a large call that would be half of all
// that the caller's link carries. So its question invites brief notes, which lack them. Only a first "seen" or a plain "safe"
// is brief. An answer for the user to read keeps its topic, and a few phones always say all. A caller that learns of its call
// from any other note asks again, as after any loss, and is then told all.

const (
	// leastForBrief is enough people for several to be answering in full.
	leastForBrief = 512
	// oneInFull is how many phones there are for each that does.
	oneInFull = 64
)

// invitesBrief reports whether a caller's note does.
func (s *Set) invitesBrief(c *call, n *note) bool {
	return n.opens && !n.again && c.era == 0 && c.asked >= cmp.Or(s.LeastForBrief, leastForBrief)
}

// answersInFull draws lots by the call, so that the same people do not pay each time.
func answersInFull(salt [16]byte, name string) bool {
	return sha256.Sum256(slices.Concat([]byte("driftwood/5 in full\x00"), salt[:], []byte(name)))[0]%oneInFull == 0
}

// abridge makes an answerer's note brief, if it may be.
func (s *Set) abridge(c *call, p *peer, n *note, v voice) {
	switch {
	case !p.invited || p.unsure || n.replies || answersInFull(c.salt, s.Env.Identity.Name):
	case v == aloud: // it says what it is about, and lists its call even if that is unconfirmed
		n.warrant = warrant{}
	case len(p.answers) == 0:
		n.brief, n.topic, n.team, n.warrant = true, "", "", warrant{}
	}
}

// isSound reports whether an answerer's note has its call's own words, or none. Nothing confirms a call without those.
func (n *note) isSound() bool {
	if n.brief {
		return n.topic == "" && n.team == "" && len(n.warrant.signature) == 0 && !n.answer.help
	}
	return n.salt == n.boundSalt()
}

// takeWords gives a call that was recovered from brief notes its topic and its team.
func (c *call) takeWords(n *note) {
	if c.recovered && !n.brief && c.salt != c.boundSalt() {
		c.topic, c.question, c.team = n.topic, n.topic, n.team
	}
}
