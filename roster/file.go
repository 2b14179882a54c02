package roster

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/text"
)

// ReadNotes finds the notes in a file. Every signed line is two words and every signature line
// three, so the signed text can be rebuilt from the words alone, however an editor or a mail
// program has wrapped, indented or quoted them. Whatever surrounds the notes is ignored, and so is
// a note that comes again, as in a reply.
func ReadNotes(data []byte) ([]*Note, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("a roster file has at most %d bytes, and this is larger", MaxSize)
	}
	w := words{rest: strings.Trim(text.Plain(data), "\"' \n")}
	var notes []*Note
	for found := 0; len(w.rest) > 0; {
		if !w.atNote() {
			w.next()
			continue
		}
		if found > MaxRecords {
			return nil, fmt.Errorf("there are more than %d key records", MaxRecords)
		}
		found++
		note, err := w.note()
		if err != nil && len(notes) > 0 && !notes[len(notes)-1].IsRecord() {
			break // a reply may quote only the start
		}
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(notes, note.repeats) {
			notes = append(notes, note)
		}
	}
	if len(notes) == 0 {
		return nil, errors.New("this is not a roster file")
	}
	return notes, nil
}

func (n *Note) repeats(other *Note) bool {
	return bytes.Equal(n.Text, other.Text) && slices.Equal(n.Signatures, other.Signatures)
}

// words is a cursor, which is copied to look ahead.
type words struct {
	rest  string
	exact bool // no word was broken at a hyphen
}

const (
	blanks = " \t\n\f>" // with the mark that quotes a line
	// longestWord is above a removed relay with all its addresses.
	longestWord = 1024
	markup      = "`*_~\"'" // what a chat puts around a text
)

// next returns the next word without any quoting marks before it, or nothing at the end. It mends one that was
// broken at a hyphen. A URL may end in a hyphen too, but a keyword then follows.
func (w *words) next() string {
	word := w.piece()
	for !w.exact && len(word) > 1 && len(word) < longestWord && w.atLineEnd() {
		ahead := *w
		rest := ahead.piece()
		atHyphen := strings.HasSuffix(word, "-") || strings.HasSuffix(word, "xn") && strings.HasPrefix(rest, "--")
		if !atHyphen || rest == "" || strings.Trim(word, "-") == "" || strings.HasPrefix(rest, "driftwood-") || strings.Contains(word, "://") && slices.Contains(keywords, rest) {
			break
		}
		word, *w = word+rest, ahead
	}
	return word
}

func (w words) atLineEnd() bool { return strings.HasPrefix(strings.TrimLeft(w.rest, " \t"), "\n") }

func (w *words) piece() string {
	w.rest = strings.TrimLeft(w.rest, blanks)
	end := 0
	for end < len(w.rest) && w.rest[end] > ' ' {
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
	if kind := strings.TrimLeft(w.next(), markup); kind != recordKind && kind != rosterKind {
		return false
	}
	version := w.next()
	return len(version) > 0 && '0' <= version[0] && version[0] <= '9'
}

func (w words) atKeyword() bool {
	word := w.next()
	return len(word) > 0 && ('a' <= word[0] && word[0] <= 'z' || word[0] == '!')
}

// note reads a note as it was written or, if that cannot be, as one whose long words were broken.
func (w *words) note() (*Note, error) {
	w.rest = strings.TrimLeft(w.rest, blanks+markup)
	exact := words{rest: w.rest, exact: true}
	if n, _ := exact.wholeWords(); exact.signatures(n) == nil && strings.HasPrefix(w.rest, string(n.Text)) {
		w.rest = exact.rest
		return n, nil
	}
	broken := *w
	n, plausible := w.wholeWords()
	err := w.signatures(n)
	if err == nil && plausible {
		return n, nil
	}
	mended := broken.brokenWords()
	if broken.signatures(mended) == nil {
		*w = broken
		return mended, nil
	}
	return n, err
}

// wholeWords reads pairs of words. They are not plausible if a value stands in a keyword's place.
func (w *words) wholeWords() (n *Note, plausible bool) {
	n, plausible = new(Note), true
	for w.atKeyword() {
		keyword, value := w.next(), w.next()
		plausible = plausible && !strings.ContainsAny(keyword, "0123456789,.:/") && value != dash
		n.Text = append(append(append(append(n.Text, keyword...), ' '), value...), '\n')
	}
	return n, plausible
}

// brokenWords joins to each value the words that start no line of their own.
func (w *words) brokenWords() *Note {
	n := new(Note)
	for w.atKeyword() {
		n.Text = append(append(append(n.Text, w.next()...), ' '), w.next()...)
		for w.atPiece() {
			n.Text = append(n.Text, w.next()...)
		}
		n.Text = append(n.Text, '\n')
	}
	return n
}

// keywords are those that may follow the first line of a record or a roster.
var keywords = strings.Fields(`network generation previous root threshold successor recovery max-life record version clock-epoch
	issued expires mirror certificate-authority site push-services further-push-service inner-door letters-to-many
	enroller retired-enroller cell relay removed former-enroller former-relay former-spare change`)

// atPiece reports whether the next word is the rest of a value: it is no keyword and no dash, and
// its line has no other word.
func (w words) atPiece() bool {
	ahead := w
	if _, signed := ahead.signature(); signed {
		return false
	}
	word := w.next()
	return word != "" && !slices.Contains(keywords, word) && w.atLineEnd()
}

func (w *words) signatures(n *Note) error {
	for {
		s, ok := w.signature()
		if !ok {
			break
		}
		n.Signatures = append(n.Signatures, s)
		if len(n.Signatures) > maxSignatures {
			return fmt.Errorf("a note has more than %d signatures", maxSignatures)
		}
	}
	if len(n.Signatures) == 0 {
		return errors.New("the roster file is cut short, or its lines were joined in the middle of a word: copy it again, as a file")
	}
	return nil
}

const dash = "—"

// signature reads a signature line if one is next. Any word without a letter or a digit at its
// start will do for its dash, which is the one character that an old code page can spoil.
func (w *words) signature() (s Signature, ok bool) {
	size := base64.StdEncoding.EncodedLen(len(s.Value))
	ahead := *w
	first := ahead.next()
	if first == "" || w.atKeyword() || strings.ContainsAny(first[:1], "0123456789,.:/") {
		return s, false
	}
	s.Name = ahead.next()
	var encoded string
	for !strings.HasSuffix(encoded, "=") {
		piece := ahead.next()
		if piece == "" || len(encoded) > size+checkedLength {
			return s, false
		}
		encoded += strings.TrimRight(piece, markup)
	}
	// A name that was broken has left its end at the front.
	extra := len(encoded) - size
	if extra < 0 || extra > 0 && len(s.Name)+extra != checkedLength {
		return s, false
	}
	s.Name += encoded[:extra]
	value, err := base64.StdEncoding.DecodeString(encoded[extra:])
	if err != nil || len(value) != len(s.Value) {
		return s, false
	}
	*w = ahead
	copy(s.Value[:], value)
	return s, true
}
