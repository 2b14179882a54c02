package staff

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// DeviceName spells a person's name as a device's: "Zoë O'Neil" becomes "zoe-oneil". What it
// cannot spell stays as it is, for roster.CheckName to refuse.
func DeviceName(typed string) string {
	if roster.CheckName(strings.ToLower(typed)) == nil {
		return strings.ToLower(typed)
	}
	plain := strings.Map(func(r rune) rune {
		switch {
		case unicode.In(r, unicode.Mn, unicode.Cf) || strings.ContainsRune("'’`", r):
			return -1
		case r == ',' || unicode.Is(unicode.Dash, r):
			return ' '
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(typed))
	words := strings.Fields(text.PlainLatin(plain))
	for i := range words {
		words[i] = strings.TrimRight(words[i], ".")
	}
	return strings.Join(words, "-")
}
