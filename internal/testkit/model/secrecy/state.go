// Package secrecy models the keys of package endpoint/grants for one pair. It asks whether they can cost saved mail, and
// what the thief of both phones can open.
//
//   - A tree is the set of leaves that it can still derive. A leaf is a tick and a message, since no two ids start alike.
//   - Receipts and custody are left to the model of letters. An uploaded letter is saved, which is the worst case. A liar
//     records every letter, brings any at any time, loses answers, and brings old grants again.
//   - A restore is silent: no rule of erasing is told of it.
//   - Time has instants that are a month apart, with three ticks each.
//   - In a month of days on which it has two home relays, a recipient answers every saved letter whose turn has come.
package secrecy

import "tideline.example/driftwood/internal/testkit/model/search"

// The promises.
const (
	lost      search.Fault = "a saved letter does not open"
	abandoned search.Fault = "a message is given up that was not damaged twice"
	onePhone  search.Fault = "the recipient's thief opens a letter that was taken"
	bothEnds  search.Fault = "the thief of both phones opens a delivered letter"
	secondKey search.Fault = "the recipient's thief opens a sealing, under another key, of a message that was taken"
	pruned    search.Fault = "a letter is protected, and skipped keys are pruned" // shows that the search is not empty
)

// A world says what may happen.
type world struct {
	messages, months int8
	granted          bool // the pair starts with a grant

	sealsAgain, garbles, couriers bool

	senderBack, twoSenders, senderStolen bool
	fastClock, slowClock                 bool // the sender's, by a month; it is slow only once it has gone back

	recipientBack, twoRecipients, replaced, seedLost bool
	upgraded                                         bool // a copy of the recipient is from before its seed
	oldBackups                                       bool // that copy may be put in after a month
}

// changes each take one clause away, or put a rival in its place.
type changes struct {
	drawGrants, grantToCard, keepAskKey, grantOutlivesPhone bool
	leafIgnoresID, keepGrant, keepMessageKey, keyPerSealing bool
	keepStaleKeys, keepRefusedKey, refusalCounts            bool
	eraseNothing, eraseFirst, eraseBelow                    bool
	calendarDays, pruneAhead, pruneFarAhead                 bool
	youngSeedGrants, waitIgnoresTwin                        bool
}

const (
	ticksAMonth  = 3
	mostMessages = 3
	mostLetters  = 5
	none         = -1
)

type set uint8

func only(i int8) set         { return 1 << i }
func (s set) has(i int8) bool { return i >= 0 && s&only(i) != 0 }

// leaves has a bit for each tick and message.
type leaves uint64

const allLeaves = ^leaves(0)

func below(tick int8) leaves { return 1<<(tick*mostMessages) - 1 }

// A key is a message's. Its tick is none if the message has no key.
type key struct{ tick, seed int8 }

var noKey = key{tick: none}

type letter struct {
	message, after, to int8 // after is a message too, and to is a phone
	key
	garbled bool
}

// A draft is what a sender holds of one message.
type draft struct {
	key
	letter             int8
	spoilt, lastChance bool
}

// A grant is the ticks from one on. Without any, from is none.
type grant struct{ from, seed, phone int8 }

type sender struct {
	grant
	to               int8
	asking           bool // it holds the private key of an ask
	waiting, wasDone set  // of messages
	sealed           set  // the letters that this store made
	drafts           [mostMessages]draft
}

type recipient struct {
	tree       leaves
	seed, top  int8 // the highest tick taken
	young      bool
	known      set // of messages
	taken      set // of letters
	hasGranted bool
}

type state struct {
	now, phone                int8
	messages, sealed, damages int8
	letters                   [mostLetters]letter
	left, saved, refused      set // of letters
	acked, forged             set // of messages
	asked                     bool
	grants                    [2]grant

	s, sCopy sender
	r, rCopy recipient
	rCopyAt  int8

	sCopied, sBack, rCopied, rBack, resealed bool
}

type model struct {
	world
	changes
}

func newRecipient(seed int8, young bool) recipient {
	return recipient{tree: allLeaves, seed: seed, top: none, young: young}
}

func (m model) start() state {
	s := state{s: sender{grant: grant{from: none}}, r: newRecipient(0, m.upgraded), grants: [2]grant{{from: none}, {from: none}}}
	if m.granted {
		s.s.from, s.r.hasGranted = 0, true
	}
	if m.upgraded {
		s.rCopied, s.rCopy = true, newRecipient(9, true)
	}
	return s
}

func (m model) leafOf(l letter) leaves {
	if m.leafIgnoresID {
		return 1 << (l.tick * mostMessages)
	}
	return 1 << (l.tick*mostMessages + l.message)
}

func (m model) hasKey(r recipient, l letter) bool {
	return l.tick == none || (l.seed == r.seed && r.tree&m.leafOf(l) != 0)
}

// due reports whether a letter's turn has come. A restored recipient learns what it had acknowledged.
func (s *state) due(i int8) bool {
	l, past := s.letters[i], s.r.known|s.acked
	return s.left.has(i) && !s.refused.has(i) && l.to == s.phone && !past.has(l.message) && (l.after == none || past.has(l.after))
}

func (m model) test(s *state) search.Fault {
	for i, l := range s.letters[:s.sealed] {
		i := int8(i)
		switch {
		case s.forged.has(l.message) || l.garbled || !s.left.has(i):
		case s.saved.has(i) && s.due(i) && !m.hasKey(s.r, l):
			return lost
		case l.tick == none || !s.r.taken.has(i):
		case m.hasKey(s.r, l):
			return onePhone
		case s.s.sealed.has(i) && s.s.wasDone.has(l.message) && m.senderHasKey(s, l):
			return bothEnds
		}
	}
	for i, l := range s.letters[:s.sealed] {
		if s.left.has(int8(i)) && l.tick != none && s.r.known.has(l.message) && m.hasKey(s.r, l) && !s.wentWithoutKey(l.message) {
			return secondKey
		}
	}
	return ""
}

func (s *state) wentWithoutKey(message int8) bool {
	for _, l := range s.letters[:s.sealed] {
		if l.message == message && l.tick == none {
			return true
		}
	}
	return false
}

func (g grant) gives(l letter) bool { return g.from != none && g.seed == l.seed && g.from <= l.tick }

func (m model) senderHasKey(s *state, l letter) bool {
	for _, recorded := range s.grants {
		if (m.grantToCard || (s.s.asking && m.keepAskKey)) && recorded.gives(l) {
			return true
		}
	}
	return m.keepMessageKey || s.s.gives(l)
}
