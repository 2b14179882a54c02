package rollcall

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"tideline.example/driftwood/internal/protocol/wire"
)

// An id names a call. It is a hash of the caller's name and a salt, which each reader works out for itself. So
// nobody can ask or close under another's id.
type id [8]byte

func idOf(caller string, salt [16]byte) id {
	sum := sha256.Sum256(slices.Concat([]byte("driftwood/3 roll call\x00"+caller+"\x00"), salt[:]))
	return id(sum[:])
}

func (i id) String() string { return hex.EncodeToString(i[:]) }

// A header is in every note of a call, so that any one of them can be shown by a phone that has lost the rest.
type header struct {
	salt             [16]byte
	startMs, untilMs int64 // by the relays' time if the caller knew it; untilMs is zero for no end
	asked            int
	team             string
	topic            string // the start of the question
}

const (
	mostTopic = 120 // bytes; each answer carries it, perhaps on a thin link
	mostTeam  = 256
	lastMs    = 253370764800000 // the start of the year 9999: a peer's nonsense must still print
)

func (h *header) Code(c *wire.Coder) {
	c.Fixed(h.salt[:])
	wire.Int(c, &h.startMs, lastMs)
	wire.Int(c, &h.untilMs, lastMs)
	wire.Int(c, &h.asked, math.MaxInt32)
	c.String(&h.team, mostTeam)
	c.String(&h.topic, mostTopic)
}

// boundSalt keeps the first half of the salt, and makes the other half a hash of the topic and the team. A caller that has
// lost a call takes those from an answer, and so nobody can put other words under its id.
func (h *header) boundSalt() [16]byte {
	const half = len(h.salt) / 2
	bound := header{team: h.team, topic: h.topic}
	copy(bound.salt[:half], h.salt[:])
	sum := sha256.Sum256(wire.Marshal(nil, &bound))
	copy(bound.salt[half:], sum[:])
	return bound.salt
}

type noteKind uint8

const (
	lostNote     noteKind = iota // of no call: its sender lacks some of the recipient's mail
	questionNote                 // from the caller
	closeNote                    // from the caller
	silenceNote                  // from a device that has the question, and no answer
	answerNote
)

// A note is the field that makes a message part of a roll call. Any text is the message's body.
type note struct {
	kind noteKind
	header
	guessed bool // the header's times are by the caller's own clock
	census  census
	warrant warrant
	tag     tag // of a reminder or an answer
	era     era // the caller's, as far as the sender knows

	// brief invites brief notes if it is from the caller, and otherwise says that this is one; see brief.go.
	brief bool

	// From the caller:
	opens bool       // it is the question of a start, and no reminder
	again bool       // the recipient's device should repeat what it has said
	helps []answerID // the recipient's calls for help that stand, and any answers that contest them

	// To the caller:
	answer    answer // without its text and place
	seen      bool   // its user has been shown the question
	current   bool   // its device is sure that its user has given no later one
	replies   bool   // it was written after a note that asked for it again
	overtaken bool   // its device has a later one
	unalarmed bool   // its device raises no alarm for this caller
}

func (n *note) fromCaller() bool { return n.kind == questionNote || n.kind == closeNote }

func (n *note) Code(c *wire.Coder) {
	wire.Int(c, &n.kind, answerNote)
	if n.kind == lostNote {
		return
	}
	n.header.Code(c)
	c.Flags(&n.again, &n.seen, &n.current, &n.guessed, &n.overtaken, &n.replies, &n.opens, &n.brief, &n.unalarmed)
	codeIDs(c, &n.helps)
	if n.kind == answerNote {
		n.answer.codeGiven(c)
	}
	if c.More() {
		n.census.Code(c)
	}
	if c.More() {
		n.warrant.Code(c)
		n.tag.Code(c)
	}
	if c.More() {
		n.era.Code(c)
	}
}

// An answer's body starts with a word, so that it reads rightly in any inbox, notification or script.
func wordFor(help bool) string {
	if help {
		return "HELP"
	}
	return "SAFE"
}

func (a *answer) body() string {
	if a.text == "" {
		return wordFor(a.help)
	}
	return wordFor(a.help) + ": " + a.text
}

func answerText(help bool, body string) string {
	return strings.TrimPrefix(strings.TrimPrefix(body, wordFor(help)), ": ")
}

// cutMark follows a question of which its caller has only the start, since the rest may change its meaning.
const cutMark = " [The rest of this message is lost. Ask before you act on it.]"

// isCut reports whether a caller has only the start of its question.
func (c *call) isCut() bool {
	return c.recovered && c.question == c.topic && len(c.topic) > mostTopic-utf8.UTFMax && strings.HasSuffix(c.topic, "…")
}

// wording is the question as its caller sends it.
func (c *call) wording() string {
	if c.isCut() {
		return c.question + cutMark
	}
	return c.question
}

// shorten makes a text valid UTF-8 of at most so many bytes, and marks a cut.
func shorten(text string, most int) string {
	text = strings.ToValidUTF8(text, "\uFFFD")
	if len(text) <= most {
		return text
	}
	return strings.ToValidUTF8(text[:most-len("…")], "") + "…"
}
