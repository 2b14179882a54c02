// Package camp has the code that the devices of one camp share, and what they derive from it: the tags by
// which they find each other, and the proof that they exchange before either shows a card. A code hides
// names from outsiders, and gives no authority.
package camp

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/platform/text"
)

// A Code is a camp's secret. The zero Code stands for no camp.
type Code [16]byte

// NewCode draws a code.
func NewCode(random func([]byte)) (c Code) {
	random(c[:])
	return c
}

// IsZero reports whether c stands for no camp.
func (c Code) IsZero() bool { return c == Code{} }

const (
	// Crockford's alphabet leaves out the letters that people take for digits.
	alphabet     = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	checksumSize = 4
	lineDigits   = (len(Code{}) + checksumSize) * 8 / 5
	longestPaste = 4096
)

var digits = base32.NewEncoding(alphabet)

// Line is the code as people paste it or read it out, such as CAMP-7K3M-…-Q2ZD. It ends in a checksum.
func (c Code) Line() string {
	line := "CAMP"
	for group := range slices.Chunk(digits.AppendEncode(nil, append(c[:], c.checksum()...)), 4) {
		line += "-" + string(group)
	}
	return line
}

func (c Code) checksum() []byte { return c.mac("checksum")[:checksumSize] }

// ErrBadCode is in every error of Parse.
var ErrBadCode = errors.New("that is not a camp code")

// Parse finds the code in what a person pasted or typed. Case, blanks, dashes, line breaks and the words
// around it do not matter, and neither does O for 0, or I or L for 1.
func Parse(pasted string) (Code, error) {
	if len(pasted) > longestPaste {
		return Code{}, fmt.Errorf("%w: it is far too long, so give only the line that begins with CAMP", ErrBadCode)
	}
	typed := strings.Map(asDigit, norm.NFKC.String(string(text.Decode([]byte(pasted)))))
	var found Code
	for ; len(typed) >= lineDigits; typed = typed[1:] {
		data, _ := digits.DecodeString(typed[:lineDigits]) // asDigit has left only the alphabet
		code := Code(data)
		if code.IsZero() || !hmac.Equal(data[len(code):], code.checksum()) {
			continue
		}
		if !found.IsZero() && found != code {
			return Code{}, fmt.Errorf("%w, but those of two camps: give only one", ErrBadCode)
		}
		found = code
	}
	if found.IsZero() {
		return Code{}, fmt.Errorf("%w, or part of it is mistyped or missing: a code is CAMP and eight groups of four letters or digits", ErrBadCode)
	}
	return found, nil
}

// asDigit returns the character of the alphabet that a person meant, or -1.
func asDigit(r rune) rune {
	for _, zero := range []rune{'٠', '۰'} { // Arabic and Persian keyboards have digits of their own
		if zero <= r && r <= zero+9 {
			return '0' + r - zero
		}
	}
	r = unicode.ToUpper(r)
	switch {
	case r == 'O':
		return '0'
	case r == 'I' || r == 'L':
		return '1'
	case strings.ContainsRune(alphabet, r):
		return r
	}
	return -1
}

// mac puts each part behind its length, so that no two uses can give the same value.
func (c Code) mac(purpose string, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, c[:])
	mac.Write([]byte("driftwood/3 camp " + purpose + "\x00"))
	for _, part := range parts {
		mac.Write(binary.BigEndian.AppendUint32(nil, uint32(len(part))))
		mac.Write(part)
	}
	return mac.Sum(nil)
}
