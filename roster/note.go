package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/text"
)

// The keyword of a note's first line says what it is, and the value is the format's version.
const (
	recordKind = "driftwood-record"
	rosterKind = "driftwood-roster"
	format     = "1"
)

// rootName is the name in the root's signature line. A successor's name is its public key,
// which nobody knew before.
const rootName = "root"

// A Note is a key record or a roster with its signatures, none of it verified. Its bytes are
// a signed note, as c2sp.org/signed-note defines one.
type Note struct {
	Text       []byte
	Signatures []Signature
}

// A Signature is one signature line.
type Signature struct {
	Name  string
	Value [4 + ed25519.SignatureSize]byte // the key's hint, then the signature
}

// SignAsRoot adds a root's signature.
func (n *Note) SignAsRoot(key ed25519.PrivateKey) { n.sign(rootName, key) }

// SignAsSuccessor adds a successor's signature, which reveals its public key.
func (n *Note) SignAsSuccessor(key ed25519.PrivateKey) { n.sign(KeyOf(key).String(), key) }

func (n *Note) sign(name string, key ed25519.PrivateKey) {
	s := Signature{Name: name}
	copy(s.Value[:], append(keyHint(name, KeyOf(key)), ed25519.Sign(key, n.Text)...))
	n.Signatures = append(n.Signatures, s)
}

func keyHint(name string, key Key) []byte {
	const ed25519Algorithm = "\x01"
	sum := sha256.Sum256(append([]byte(name+"\n"+ed25519Algorithm), key[:]...))
	return sum[:4]
}

// signatureBy finds a good signature under a name and key.
func (n *Note) signatureBy(name string, key Key) (Signature, bool) {
	hint := keyHint(name, key)
	for _, s := range n.Signatures {
		if s.Name == name && bytes.Equal(s.Value[:4], hint) && key.Verify(n.Text, s.Value[4:]) {
			return s, true
		}
	}
	return Signature{}, false
}

// Bytes returns the note as it stands in a file.
func (n *Note) Bytes() []byte {
	out := append(slices.Clone(n.Text), '\n')
	for _, s := range n.Signatures {
		out = fmt.Appendf(out, "— %s %s\n", s.Name, base64.StdEncoding.EncodeToString(s.Value[:]))
	}
	return out
}

// IsRecord tells a key record from a roster.
func (n *Note) IsRecord() bool { return bytes.HasPrefix(n.Text, []byte(recordKind+" ")) }

// ReadNotes finds the notes in a file. Every signed line is two words and every signature line
// three, so the signed text can be rebuilt from the words alone, however an editor or a mail
// program has wrapped, indented or quoted them. Whatever surrounds the notes is ignored.
func ReadNotes(data []byte) ([]*Note, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("a roster file has at most %d bytes, and this is larger", MaxSize)
	}
	w := words{rest: text.Decode(data)}
	var notes []*Note
	for len(w.rest) > 0 {
		if !w.atNote() {
			w.next()
			continue
		}
		if len(notes) > MaxRecords {
			return nil, fmt.Errorf("there are more than %d key records", MaxRecords)
		}
		note, err := w.note()
		if err != nil {
			return nil, err
		}
		notes = append(notes, note)
	}
	if len(notes) == 0 {
		return nil, errors.New("this is not a roster file")
	}
	return notes, nil
}

// words is a cursor, which is copied to look ahead.
type words struct{ rest []byte }

// next returns the next word without any quoting marks before it, or nothing at the end.
func (w *words) next() []byte {
	const blanks = " \t\r\n\f\u00a0"
	w.rest = bytes.TrimLeft(w.rest, blanks+">")
	end := 0
	for end < len(w.rest) && w.rest[end] > ' ' && !bytes.HasPrefix(w.rest[end:], []byte("\u00a0")) {
		end++
	}
	if end == 0 && len(w.rest) > 0 {
		end = 1 // a control character
	}
	word := w.rest[:end]
	w.rest = w.rest[end:]
	return word
}

func (w words) atNote() bool {
	if kind := w.next(); string(kind) != recordKind && string(kind) != rosterKind {
		return false
	}
	version := w.next()
	return len(version) > 0 && '0' <= version[0] && version[0] <= '9'
}

func (w words) atKeyword() bool {
	word := w.next()
	return len(word) > 0 && ('a' <= word[0] && word[0] <= 'z' || word[0] == '!')
}

func (w *words) note() (*Note, error) {
	n := new(Note)
	for w.atKeyword() {
		keyword, value := w.next(), w.next()
		n.Text = append(append(append(append(n.Text, keyword...), ' '), value...), '\n')
	}
	for {
		s, ok := w.signature()
		if !ok {
			break
		}
		if n.Signatures = append(n.Signatures, s); len(n.Signatures) > maxSignatures {
			return nil, fmt.Errorf("a note has more than %d signatures", maxSignatures)
		}
	}
	if len(n.Signatures) == 0 {
		return nil, errors.New("the roster file is cut short or damaged, for a signature is missing: copy it again")
	}
	return n, nil
}

// signature reads a signature line if one is next. Any word will do for its dash, which is
// the one character that an old code page can spoil.
func (w *words) signature() (s Signature, ok bool) {
	ahead := *w
	_, name, encoded := ahead.next(), ahead.next(), ahead.next()
	if w.atKeyword() || len(encoded) != base64.StdEncoding.EncodedLen(len(s.Value)) {
		return s, false
	}
	value, err := base64.StdEncoding.DecodeString(string(encoded))
	if err != nil || len(value) != len(s.Value) {
		return s, false
	}
	*w, s.Name = ahead, string(name)
	copy(s.Value[:], value)
	return s, true
}
