package legacy

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A former is the field label.Former. A message that was not delivered before the conversion is sent again as an
// ordinary one, while its old letter may still wait at the owners or have been taken. The field lets the
// recipient tell.
type former struct {
	id          messageID
	salt        salt
	fingerprint wire.ID
	joined      bool      // the body had several letters, and the conversion has made a blob of it
	sealings    []sealing // the latest first
}

// A sealing is where a message's last letter once was, or may have been.
type sealing struct {
	place  old.Place
	toKey  wire.KeyID
	index  uint64    // of its segment
	run    old.Run   // up to and including that letter
	claims []wire.ID // only releases 3.0.0 and 4.0.0 give these
}

func (s *sealing) Code(c *wire.Coder) {
	s.place.Code(c)
	c.Fixed(s.toKey[:])
	c.Uint(&s.index)
	s.run.Code(c)
	wire.List(c, &s.claims, label.MaxAttachments+1, func(id *wire.ID, c *wire.Coder) { c.Fixed(id[:]) })
}

// mostSealings bounds the field. A message has more than one only after a replacement or damage.
const mostSealings = 5

func (f *former) Code(c *wire.Coder) {
	c.Fixed(f.id[:])
	c.Fixed(f.salt[:])
	c.Fixed(f.fingerprint[:])
	c.Flags(&f.joined)
	wire.List(c, &f.sealings, mostSealings, (*sealing).Code)
}

func (f *former) field() label.Field {
	f.sealings = f.sealings[:min(len(f.sealings), mostSealings)]
	return label.Field{Kind: label.Former, Value: wire.Marshal(nil, f)}
}

func formerIn(fields label.Fields) (f former, found bool) {
	value, found := fields.Get(label.Former)
	return f, found && wire.Unmarshal(value, &f) == nil
}

// OldID implements inbox.Legacy.
func (r *Reader) OldID(m *rows.Message) (id proof.MessageID, resent bool) {
	f, resent := formerIn(m.Fields)
	return f.id, resent
}

// asWritten is a resent message as the old program knew it.
func (f *former) asWritten(m *rows.Message) *rows.Message {
	written := *m
	written.ID, written.Fields = f.id, without(m.Fields, label.Former)
	if f.joined {
		written.Fields = without(written.Fields, label.LargeBody)
	}
	return &written
}

func without(fields label.Fields, kind label.Kind) label.Fields {
	return slices.DeleteFunc(slices.Clone(fields), func(f label.Field) bool { return f.Kind == kind })
}

// fingerprintOf is the same for a message's old letter and for its new one. The recipient acknowledges it like
// an id when it shows either. It covers all that the message says, so a thief can only bring a message forward with it.
func fingerprintOf(sender roster.Key, m *rows.Message) wire.ID {
	fields := without(m.Fields, label.AfterBreak) // a cancellation could move that mark to another message
	text := slices.Concat([]byte("driftwood/3 fingerprint\x00"), sender[:], m.ID[:])
	sum := sha256.New()
	sum.Write(wire.Marshal(binary.BigEndian.AppendUint64(text, uint64(m.SentMs)), &fields))
	if !fields.Has(label.LargeBody) { // otherwise that field has a hash of the body, which need not have come yet
		sum.Write(m.Body)
	}
	return wire.ID(sum.Sum(nil))
}
