// Package pasted writes a value as one word that people can paste, scan or read out over a radio.
//
// Reading forgives what messengers and typists do to such a word: other words around it, line breaks
// and quoting inside it, lower case, and 0, 1 and 8 for O, I and B.
package pasted

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/protocol/wire"
)

const checksumSize = 4

// Capitals and digits take the least room in a QR code.
var encoding = base32.StdEncoding.WithPadding(base32.NoPadding)

func withChecksum(v wire.Layout) []byte {
	data := wire.Marshal(nil, v)
	sum := sha256.Sum256(data)
	return append(data, sum[:checksumSize]...)
}

// Word writes a value after a prefix, which must be in capitals.
func Word(prefix string, v wire.Layout) string {
	return prefix + encoding.EncodeToString(withChecksum(v))
}

// Finder returns a function that gives the piece of a message after each use of the prefix, which is words and a colon.
// Its pattern takes milliseconds to compile, so that is done once, and not before it is needed.
func Finder(prefix string) func(message string) []string {
	pattern := sync.OnceValue(func() *regexp.Regexp {
		const noise = `[^\pL\pN]*?`
		letters := strings.Split(strings.NewReplacer("-", "", ":", "").Replace(prefix), "")
		return regexp.MustCompile(strings.Join(letters, noise) + noise + `(:|%3A)`)
	})
	return func(message string) []string {
		return pattern().Split(strings.ToUpper(norm.NFKC.String(message)), -1)[1:]
	}
}

// Read fills v from the start of a piece, and reports whether it was whole. The value's own fields say where it ends.
func Read(piece string, v wire.Layout) bool {
	letters := strings.Map(func(r rune) rune {
		for _, zero := range "٠۰" { // Arabic and Persian keyboards have digits of their own
			if zero <= r && r <= zero+9 {
				r += '0' - zero
			}
		}
		if i := strings.IndexRune("018", r); i >= 0 {
			return rune("OIB"[i])
		}
		if ('A' <= r && r <= 'Z') || ('2' <= r && r <= '7') {
			return r
		}
		return -1
	}, norm.NFKC.String(piece))
	data, _ := encoding.DecodeString(letters + "AAAAAAAA"[len(letters)%8:]) // whole groups of valid letters
	return wire.Unmarshal(data, v) == nil && bytes.HasPrefix(data, withChecksum(v))
}
