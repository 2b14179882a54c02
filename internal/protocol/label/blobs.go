package label

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Limits on a message's attachments. All of them must also fit in its one letter.
const (
	MaxAttachments = 16
	MaxFileName    = 255
	MaxFileType    = 127
	MaxPreview     = 96
)

// An Attachment is what a letter says of a file (rule 20). Its name and type are the sender's word.
type Attachment struct {
	Name, Type string
	Preview    []byte
	blob.Secret
}

type attachments []Attachment

func (list *attachments) Code(c *wire.Coder) {
	wire.List(c, (*[]Attachment)(list), MaxAttachments, func(a *Attachment, c *wire.Coder) {
		c.String(&a.Name, MaxFileName)
		c.String(&a.Type, MaxFileType)
		c.Bytes(&a.Preview)
		c.Require(len(a.Preview) <= MaxPreview)
		a.Secret.Code(c)
	})
}

// Attach returns the field for a message's attachments.
func Attach(list []Attachment) Field {
	return Field{Kind: Attachments, Value: wire.Marshal(nil, (*attachments)(&list))}
}

// BodyIn returns the field for a message whose body is a blob.
func BodyIn(body blob.Secret) Field { return Field{Kind: LargeBody, Value: wire.Marshal(nil, &body)} }

// Attachments is empty if the field is absent or does not parse.
func (f Fields) Attachments() []Attachment {
	var list attachments
	if value, found := f.Get(Attachments); !found || wire.Unmarshal(value, &list) != nil {
		return nil
	}
	return list
}

// LargeBody reports false if the field is absent or does not parse.
func (f Fields) LargeBody() (body blob.Secret, ok bool) {
	value, found := f.Get(LargeBody)
	if !found || wire.Unmarshal(value, &body) != nil || body.Blob.Size == 0 || body.Blob.Size > MaxBody {
		return blob.Secret{}, false
	}
	return body, true
}

// Blobs lists those that a message needs claims for: its body's first, and no empty one.
func (f Fields) Blobs() (blobs []wire.Blob) {
	if body, ok := f.LargeBody(); ok {
		blobs = append(blobs, body.Blob)
	}
	for _, a := range f.Attachments() {
		if a.Blob.Size > 0 && !slices.Contains(blobs, a.Blob) {
			blobs = append(blobs, a.Blob)
		}
	}
	return blobs
}

// blobsParse reports whether the fields about blobs, if there are any, can be read.
func (f Fields) blobsParse() bool {
	_, hasBody := f.LargeBody()
	return hasBody == f.Has(LargeBody) && (f.Attachments() != nil) == f.Has(Attachments)
}

// FitWith reports whether the fields fit in one letter beside so many bytes of body.
func (f Fields) FitWith(body int) bool {
	return body <= wire.MaxPart && body+len(wire.Marshal(nil, &f)) <= wire.MaxPart+MaxFieldBytes
}

// WithoutKey returns the fields with one attachment's key, preview and hash erased.
func (f Fields) WithoutKey(index int) Fields {
	a := f.Attachments()[index]
	a.Key, a.Preview = blob.Key{}, nil
	return f.WithAttachment(index, a).withoutFileSum(index)
}

// WithAttachment returns the fields with another attachment in one's place.
func (f Fields) WithAttachment(index int, a Attachment) Fields {
	list, f := f.Attachments(), slices.Clone(f)
	list[index] = a
	f[slices.IndexFunc(f, func(field Field) bool { return field.Kind == Attachments })] = Attach(list)
	return f
}
