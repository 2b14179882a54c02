package text

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// A Query is the words that someone looks for.
type Query []string

// NewQuery splits what was typed into words.
func NewQuery(typed string) Query { return strings.Fields(fold(typed)) }

// Matches reports whether a text has every word in it, whatever their case and accents.
func (q Query) Matches(text string) bool { return len(q) == 0 || len(q.Lacking(text)) == 0 }

// Lacking returns the words of a query that a text does not have.
func (q Query) Lacking(text string) Query {
	folded := fold(text)
	return slices.DeleteFunc(slices.Clone(q), func(word string) bool { return strings.Contains(folded, word) })
}

// optional are the marks that people leave out when they type: accents, and the vowels of Hebrew and
// Arabic. The marks of other scripts tell words apart.
var optional = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x300, Hi: 0x36f, Stride: 1},
	{Lo: 0x591, Hi: 0x5c7, Stride: 1},
	{Lo: 0x640, Hi: 0x640, Stride: 1},
	{Lo: 0x64b, Hi: 0x65f, Stride: 1},
	{Lo: 0x670, Hi: 0x670, Stride: 1},
}}

func fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return strings.Map(func(r rune) rune {
		switch {
		case r < utf8.RuneSelf:
			return unicode.ToLower(r)
		case unicode.Is(optional, r), r >= 0x200b && unicode.Is(unicode.Cf, r):
			return -1
		}
		return unicode.ToLower(unicode.ToUpper(r)) // both of Greek's sigmas, and Turkish's dotless i
	}, norm.NFKD.String(text))
}
