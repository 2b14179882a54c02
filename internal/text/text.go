// Package text reads text as people save it, and makes other people's text safe to show.
package text

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode drops a byte-order mark, and turns the UTF-16 that one announces into UTF-8.
func Decode(data []byte) []byte {
	// The decoders replace what they cannot read, so there is no error.
	decoded, _, _ := transform.Bytes(encoding.BOMOverride(transform.Nop), data)
	return decoded
}

// Safe escapes whatever could move a terminal's cursor, start a line or reverse the direction
// of what follows.
func Safe(s string) string {
	var safe strings.Builder
	for len(s) > 0 {
		r, size := utf8.DecodeRuneInString(s)
		if r == utf8.RuneError && size == 1 || unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp) || overridesDirection(r) {
			quoted := strconv.QuoteToASCII(s[:size])
			safe.WriteString(quoted[1 : len(quoted)-1])
		} else {
			safe.WriteString(s[:size])
		}
		s = s[size:]
	}
	return safe.String()
}

// The plain direction marks stay, because Arabic and Hebrew text needs them.
func overridesDirection(r rune) bool {
	return '\u202a' <= r && r <= '\u202e' || '\u2066' <= r && r <= '\u2069'
}
