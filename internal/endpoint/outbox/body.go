package outbox

import (
	"crypto/sha256"
	"slices"
	"weak"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
)

// A body that does not fit in its letter travels as a blob. So does a long text to many,
// since a claim costs each of them less than the text would.

const (
	// leastShared is about what a claim, its receipts and its ack cost the sender's link.
	leastShared = 600
	// mostRepeated is how many bytes of one text go in letters. A short list is spared the round trip of a fetch.
	mostRepeated = 16 << 10
)

// bodies decides how each body travels.
type bodies struct {
	env   *env.Env
	shelf *shelf.Shelf
	known map[bodyID]*sealedBody
}

// A sealedBody is a long body that was sent lately. Given the same slice again, the outbox uses the same blob,
// so a body for many names is stored and uploaded once, whatever else is sent meanwhile.
type sealedBody struct {
	secret   blob.Secret // zero until it is sealed
	repeated int         // bytes of it that have gone in letters
	digest   []byte      // nil until it is needed
	forget   host.Alarm
}

// A bodyID names a slice, and does not keep it in memory.
type bodyID struct {
	start weak.Pointer[byte]
	size  int
}

func idOf(body []byte) bodyID {
	if len(body) == 0 {
		return bodyID{}
	}
	return bodyID{weak.Make(&body[0]), len(body)}
}

func (b *bodies) remember(body []byte) *sealedBody {
	id := idOf(body)
	known := b.known[id]
	if known == nil {
		known = new(sealedBody)
		b.known[id] = known
	}
	b.env.After(&known.forget, timers.SameBody, func() { delete(b.known, id) })
	return known
}

func (b *bodies) digest(body []byte) []byte {
	known := b.remember(body)
	if known.digest == nil {
		known.digest = new(sha256.Sum256(body))[:]
	}
	return known.digest
}

// isSealed reports whether a body's blob is on the shelf already.
func (b *bodies) isSealed(body []byte) bool {
	known := b.known[idOf(body)]
	return known != nil && known.secret.Blob.Size > 0 && b.shelf.Whole(known.secret.Blob)
}

// split returns what a message's letter carries. Done must follow once the message holds its blobs.
// Shared says that the letter will most likely share its text with others.
func (b *bodies) split(body []byte, fields label.Fields, shared bool) (text []byte, all label.Fields, done func()) {
	done = func() {}
	fits := fields.FitWith(len(body))
	if fits && (shared || len(body) < leastShared) {
		return body, fields, done
	}
	known := b.remember(body)
	if fits && known.repeated < mostRepeated {
		known.repeated += len(body)
		return body, fields, done
	}
	if !b.isSealed(body) {
		sealed, draft := b.shelf.Seal(body)
		known.secret, done = sealed.Secret, draft.Close
	}
	return nil, append(slices.Clip(fields), label.BodyIn(known.secret)), done
}

// attach returns the field for some files, or none.
func attach(files []report.File) (fields label.Fields) {
	if len(files) == 0 {
		return nil
	}
	list := make([]label.Attachment, len(files))
	for i, file := range files {
		list[i] = file.Attachment
	}
	return label.Fields{label.Attach(list)}
}

// mayAttach checks files that the caller has put on the shelf, among all of a message's fields.
func (b *bodies) mayAttach(files []report.File, fields label.Fields) error {
	const bodyField = 312 // and the team and id of a post, and what a further device's copy adds
	if len(files) > label.MaxAttachments || !fields.FitWith(bodyField) {
		return report.ErrTooManyAttachments
	}
	for _, file := range files {
		if !b.shelf.Whole(file.Blob) {
			return report.ErrIncomplete
		}
	}
	return nil
}
