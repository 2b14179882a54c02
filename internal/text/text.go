// Package text reads text as people save it, and makes other people's text safe to show.
package text

import (
	"strings"
	"unicode"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode drops a byte-order mark, and turns UTF-16 into UTF-8. Without a mark, UTF-16 is known by
// the zeros in its first two letters.
func Decode(data []byte) []byte {
	var unmarked transform.Transformer = transform.Nop
	if len(data) >= 4 && data[0] != 0 && data[1] == 0 && data[2] != 0 && data[3] == 0 {
		unmarked = encoding.UTF16(encoding.LittleEndian, encoding.IgnoreBOM).NewDecoder()
	}
	// The decoders replace what they cannot read, so there is no error.
	decoded, _, _ := transform.Bytes(encoding.BOMOverride(unmarked), data)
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
