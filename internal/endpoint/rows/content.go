package rows

import (
	"cmp"
	"encoding/hex"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
)

// ParseID reads a message's id. Of one with 32 digits it gives the first half, by which its sender keeps it.
func ParseID(text string) (id proof.MessageID, err error) {
	shown, err := ParseShownID(text)
	copy(id[:], shown)
	return id, err
}

// ParseShownID reads any message's id as users see it.
func ParseShownID(text string) ([]byte, error) {
	id, err := hex.DecodeString(text)
	if err != nil || !label.IsShownID(id) {
		return nil, report.ErrBadID
	}
	return id, nil
}

// ShownID is what users at both ends call the message.
func (m *Message) ShownID() []byte {
	if m.PostID != (label.PostID{}) {
		return m.PostID[:]
	}
	if note, _ := m.Fields.Copy(); len(note.ID) > 0 {
		return note.ID
	}
	if m.LongID != [16]byte{} {
		return m.LongID[:]
	}
	return m.ID[:]
}

// Conversation is the id of the team that a message was posted to, or else its person. An automatic
// message has none, nor has a further device's copy in the outbox.
func (m *Message) Conversation() string {
	if m.Fields.Automatic() || m.Lead != 0 || (m.Address != "" && m.Post != proof.MessageID{} && m.Fields.Has(label.RollCall)) {
		return ""
	}
	if team := m.team(); team != "" {
		return team
	}
	return cmp.Or(m.To, m.Person())
}

func (m *Message) team() string {
	if ref, isPost := m.Fields.Team(label.Post); isPost && !m.Private {
		return ref.String()
	}
	return ""
}

func (m *Message) replyTo() string {
	return hex.EncodeToString(m.Fields.ReplyTo())
}

func (m *Message) post() string {
	if m.Post == (proof.MessageID{}) {
		return ""
	}
	return hex.EncodeToString(m.Post[:])
}
