// Package text reads text as people save it, and makes other people's text safe to show.
package text

import (
	"strings"
	"unicode"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// Decode drops a byte-order mark, and turns the UTF-16 that one announces into UTF-8.
func Decode(data []byte) []byte {
	// The decoders replace what they cannot read, so there is no error.
	decoded, _, _ := transform.Bytes(encoding.BOMOverride(transform.Nop), data)
	return decoded
}

// Plain is Decode for a file that was written in ASCII. It undoes what editors and mail programs
// put in: other line ends, no-break spaces, curled quotes, and invisible marks of direction.
func Plain(data []byte) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\r':
			return '\n'
		case r <= unicode.MaxASCII:
		case r == '“' || r == '”' || r == '„':
			return '"'
		case r == '‘' || r == '’':
			return '\''
		case unicode.Is(unicode.Zs, r):
			return ' '
		case unicode.Is(unicode.Cf, r):
			return -1
		}
		return r
	}, strings.ReplaceAll(string(Decode(data)), "\r\n", "\n"))
}

// Name returns the name that a person meant, whatever its case and the blanks around it.
func Name(typed string) string { return strings.ToLower(strings.TrimSpace(Plain([]byte(typed)))) }

// Passphrase undoes what differs between keyboards and editors, and cannot be seen: how accents are
// stored, and the kinds of spaces, quotes and dashes. Keys are sealed under its result, so that must never change.
func Passphrase(typed string) string {
	return strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Pd, r) {
			return '-'
		}
		return r
	}, norm.NFC.String(Plain([]byte(typed))))
}
