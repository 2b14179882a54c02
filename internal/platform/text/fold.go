package text

import (
	"slices"
	"sort"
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

// Excerpt returns a few lines' worth of a text, from shortly before the first word of the query that it has,
// or else from its start.
func (q Query) Excerpt(text string) string {
	const before, length, stride = 16, 400, 4096
	has := func(part string) bool { return len(q.Lacking(part)) < len(q) }
	at := 0
	for len(q) > 0 && at < len(text) && !has(text[at:min(at+2*stride, len(text))]) {
		at += stride
	}
	if len(q) == 0 || at >= len(text) {
		return strings.ToValidUTF8(text[:min(length, len(text))], "")
	}
	near := text[at:min(at+2*stride, len(text))]
	near = near[:sort.Search(len(near), func(end int) bool { return has(near[:end]) })]
	start := max(at+sort.Search(len(near), func(start int) bool { return !has(near[start:]) })-1-before, 0)
	// A cut between words leaves no half of a character that is made of several.
	if space := strings.IndexAny(text[start:min(start+before, len(text))], " \n"); start > 0 && space >= 0 {
		start += space + 1
	}
	excerpt := strings.ToValidUTF8(text[start:min(start+length, len(text))], "")
	if start > 0 {
		return "…" + excerpt
	}
	return excerpt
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

// latin has the small letters that Unicode does not take apart into a plain letter and an accent.
var latin = strings.NewReplacer(
	"ß", "ss", "æ", "ae", "œ", "oe", "þ", "th", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "ı", "i", "ħ", "h", "ŧ", "t",
	"ɓ", "b", "ɗ", "d", "ɖ", "d", "ƙ", "k", "ƴ", "y", "ŋ", "n", "ɲ", "n", "ɛ", "e", "ə", "e", "ǝ", "e", "ɔ", "o", "ɨ", "i", "ʉ", "u", "ƒ", "f",
)

// PlainLatin spells those letters of a text in lower case as people type them on an English keyboard.
func PlainLatin(lower string) string { return latin.Replace(lower) }

// PlainDigits writes the digits of Arabic and Persian as 0 to 9.
func PlainDigits(text string) string {
	return strings.Map(func(r rune) rune {
		for _, zero := range [...]rune{'٠', '۰'} {
			if zero <= r && r <= zero+9 {
				return '0' + r - zero
			}
		}
		return r
	}, text)
}

// arabic has the letters that people, or their keyboards, write for each other.
var arabic = strings.NewReplacer("ة", "ه", "ى", "ي", "ی", "ي", "ک", "ك")

func fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return PlainLatin(strings.Map(func(r rune) rune {
		switch {
		case r < utf8.RuneSelf:
			return unicode.ToLower(r)
		case unicode.Is(optional, r), r >= 0x200b && unicode.Is(unicode.Cf, r):
			return -1
		}
		return unicode.ToLower(unicode.ToUpper(r)) // both of Greek's sigmas, and Turkish's dotless i
	}, arabic.Replace(PlainDigits(norm.NFKD.String(text)))))
}
