package report

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"time"
)

// MaxDraft is the most bytes in a draft.
const MaxDraft = 1 << 20

// Errors for what a caller has given.
var (
	ErrBadID        = errors.New("a message's id is 32 hexadecimal digits, or 16 if it is from an older release")
	ErrLongDraft    = errors.New("a draft may have at most 1 MiB")
	ErrDraftChanged = errors.New("the draft has been changed or sent since it was read")
	ErrLongKey      = fmt.Errorf("the id is longer than %d bytes", MaxKey)
)

// A Conversation is the mail with one name, or in one team.
type Conversation struct {
	ID          string // the name, or the team's id
	Order       uint64 // its place in the list, the highest first; 0 if it is not there
	DisplayName string // of a person, as in Contact
	DeskName    string // the same if the desk signed it, and otherwise empty
	KeyChanged  bool
	Request     bool // it is a stranger's, and should be shown apart and in silence
	Blocked     bool // likewise
	Protected   Secrecy
	Team        Team // without an ID if it is with a person
	Unread      int
	Read        uint64  // the Order of the last message that has been read
	Last        Message // with no Order if there is none
	Draft       Draft
	Unsent      int           // how many messages wait for their user's word
	Timer       time.Duration // the longest ExpiresIn of what the user writes here, or zero
	SharedTimer time.Duration // the same for everybody's messages; it differs only if she has a shorter one in a team that she does not manage
	TimerBy     string        // who last set or ended that one
}

// A Draft is what the user has begun to write.
type Draft struct {
	Text    string
	ReplyTo string // a message's id
	Unkept  int    // how many more parts it has, such as files, that only the app which wrote it holds
	// Key, if it is not empty, is the one to send this very text under. Storing that message erases the draft,
	// and it goes once, however many windows send it.
	Key string
}

// Empty reports whether a draft has nothing to keep.
func (d Draft) Empty() bool { return d == Draft{Key: d.Key} }

// NoDraft is the Tag of an empty draft.
const NoDraft = "none"

// Tag differs for each draft.
func (d Draft) Tag() string {
	if d.Empty() {
		return NoDraft
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %q", d.Text, d.ReplyTo, d.Unkept, d.Key))
	return hex.EncodeToString(sum[:16])
}

// A Message is an entry of a conversation.
type Message struct {
	Order        uint64 // rises as messages reach or leave this device
	Conversation string

	// One of these has a Pos. For a post to a team, Outgoing is its first recipient's.
	Incoming Incoming
	Outgoing Outgoing

	Body  []byte // nil if the device has none
	Post  Post   // of a post that this device sent
	Quote Quote

	RollCall RollCallMark // zero unless it is part of one, whoever sent it
}

// A Quote is the start of the message that another answers, if the conversation still has it.
type Quote struct {
	Order uint64
	From  string
	Text  string

	FileName, FileType string // of its first attachment
	HasLocation        bool
	RollCall           RollCallMark
}

// A Filter chooses sent messages. Its zero value chooses all.
type Filter struct {
	States []State
	To     string
	Post   string // an id
}
