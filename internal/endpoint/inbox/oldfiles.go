package inbox

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A message of release 2 that has files can come from a former phone's backup, and from its sender under a new id. The backup
// has neither that id nor, for certain, the sender's key. So such a message is also known by a hash of what it says.

// oldSum is that hash, which is never sent. It covers the text, so a thief who knows the old id can suppress nothing.
func (in *Inbox) oldSum(m *rows.Message) (id wire.ID, applies bool) {
	oldID, isOld, files := m.ID, m.LongID == wire.ID{}, m.Fields.Attachments()
	if len(files) == 0 {
		return id, false
	}
	if !isOld && in.legacy != nil {
		oldID, isOld = in.legacy.OldID(m)
	}
	if !isOld {
		return id, false
	}
	body := sha256.Sum256(m.Body)
	said := binary.BigEndian.AppendUint64(slices.Concat([]byte("driftwood/3 old message\x00"), oldID[:], body[:]), uint64(m.SentMs))
	for _, file := range files {
		said = wire.Marshal(said, &file.Blob)
	}
	sum := sha256.Sum256(said)
	return wire.ID(sum[:]), true
}

func (in *Inbox) noteOld(m *rows.Message) {
	if id, applies := in.oldSum(m); applies {
		in.ledger.note(m.Peer, id)
	}
}

// hasShownOld is for a message whose body has come.
func (in *Inbox) hasShownOld(m *rows.Message) bool {
	id, applies := in.oldSum(m)
	return applies && in.Took(m.Peer, id)
}
