package label

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Blanked returns what the sender of an erased message needs to see its letter through: the team that it went to, and its
// blobs' ids. Nothing is left that the message says, nor any key to that.
func (f Fields) Blanked() (left Fields) {
	if value, isPost := f.Get(Post); isPost {
		left = append(left, Field{Post, value})
	}
	if body, large := f.LargeBody(); large {
		left = append(left, BodyIn(blob.Secret{Blob: body.Blob}))
	}
	if files := f.Attachments(); files != nil {
		for i, file := range files {
			files[i] = Attachment{Secret: blob.Secret{Blob: file.Blob}}
		}
		left = append(left, Attach(files))
	}
	return left
}

// ErasedID returns the id in a field of kind Erased.
func (f Fields) ErasedID() (id wire.ID, found bool) {
	value, found := f.Get(Erased)
	copy(id[:], value)
	return id, found
}

// WithoutBlobs returns the fields but for those that name blobs.
func (f Fields) WithoutBlobs() Fields {
	return slices.DeleteFunc(slices.Clone(f), func(field Field) bool { return field.Kind == LargeBody || field.Kind == Attachments })
}
