// Package camp has the code that the devices of one camp share, and what they derive from it: the tags by
// which they find each other, and the proof that they exchange before either shows a card. A code hides
// names from outsiders, and gives no authority.
package camp

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/pasted"
	"tideline.example/driftwood/internal/protocol/wire"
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

// Code implements wire.Layout.
func (c *Code) Code(coder *wire.Coder) { coder.Fixed(c[:]) }

// Line is the code as people paste it or read it out, such as CAMP-7K3M-…-Q2ZD. It ends in a checksum.
func (c Code) Line() string {
	line := "CAMP"
	for group := range slices.Chunk([]byte(pasted.Word("", &c)), 4) {
		line += "-" + string(group)
	}
	return line
}

// ErrBadCode is in every error of Parse.
var ErrBadCode = errors.New("that is not a camp code")

const longestPaste = 2048

// Parse finds the code in what a person pasted or typed, with or without its first word.
func Parse(message string) (Code, error) {
	if len(message) > longestPaste {
		return Code{}, fmt.Errorf("%w: it is far too long, so give only the line that begins with CAMP", ErrBadCode)
	}
	message = strings.ToUpper(string(text.Decode([]byte(message))))
	var found Code
	for at := range message {
		var code Code
		if !pasted.Read(message[at:], &code) || code.IsZero() {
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
