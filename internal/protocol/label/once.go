package label

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A SendTag is what all copies of a device derive from one key that is given to Send. Nobody else can derive it, and
// it is erased with its message, so it keeps a guess at the text from being tested against a Gist.
type SendTag [8]byte

const fileSumSize = 16

// SentOnce returns the field for a message that was sent under a key, with the SHA-256 of each of its files.
func SentOnce(tag SendTag, fileSums [][sha256.Size]byte) Field {
	value := tag[:]
	for _, sum := range fileSums {
		value = append(value, tagSum(tag[:], sum)...)
	}
	return Field{Kind: Once, Value: value}
}

// SendTag returns that of a message which was sent under a key.
func (f Fields) SendTag() (tag SendTag, found bool) {
	value, found := f.Get(Once)
	copy(tag[:], value)
	return tag, found
}

// IsFile reports whether a hash is what the field Once says of an attachment.
func (f Fields) IsFile(index int, sum [sha256.Size]byte) bool {
	value, _ := f.Get(Once)
	given := fileSumIn(value, index)
	return len(given) > 0 && slices.Equal(given, tagSum(value[:len(SendTag{})], sum))
}

// tagSum keeps a file's plain hash out of both stores, where it could be looked up among known files.
func tagSum(tag []byte, sum [sha256.Size]byte) []byte {
	mac := hmac.New(sha256.New, tag)
	mac.Write(sum[:])
	return mac.Sum(nil)[:fileSumSize]
}

// fileSumIn is short or empty if the field's value is.
func fileSumIn(value []byte, index int) []byte {
	rest := value[min(len(SendTag{})+index*fileSumSize, len(value)):]
	return rest[:min(fileSumSize, len(rest))]
}

func (f Fields) withoutFileSum(index int) Fields {
	f = slices.Clone(f)
	for i := range f {
		if f[i].Kind == Once {
			f[i].Value = slices.Clone(f[i].Value)
			clear(fileSumIn(f[i].Value, index))
		}
	}
	return f
}

// Gist is the same for two messages only if they were sent under one key, or are copies of one, and say the same. It is nil for
// any other. The recipient works it out, so a thief of the sender cannot have a true message taken for a repeat of his own.
func Gist(fields Fields, body []byte) []byte {
	note, isCopy := fields.Copy()
	if !fields.Has(Once) && !isCopy {
		return nil
	}
	var said Fields
	for _, field := range fields {
		switch field.Kind {
		case LargeBody, Nameplate, Forgetful, Timer, Devices:
		case Copy: // under a key, a restored sender's first copy has another id
			if !fields.Has(Once) {
				said = append(said, CopyNote{ID: note.ID, Tag: note.Tag}.Field())
			}
		case Expires: // a copy may know of another timer
			if asked := fields.AskedLife(); asked > 0 {
				said = append(said, ExpiresIn(asked))
			}
		case Post: // a copy may have an older list of the team
			ref, _ := fields.Team(Post)
			said = append(said, Field{Post, []byte(ref.ID.String())})
		case Attachments: // each copy encrypts them under keys of its own, and its system gives their types and previews
			files := fields.Attachments()
			for i := range files {
				files[i] = Attachment{Name: files[i].Name, Secret: blob.Secret{Blob: wire.Blob{Size: files[i].Blob.Size}}}
			}
			said = append(said, Attach(files))
		default:
			said = append(said, field)
		}
	}
	sum := sha256.New()
	sum.Write(wire.Marshal([]byte("driftwood/3 gist\x00"), &said))
	sum.Write(body)
	return sum.Sum(nil)
}
