package staff

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/roster"
)

// latin has the letters that Unicode does not take apart into a plain letter and an accent.
var latin = strings.NewReplacer("ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ı", "i")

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
	words := strings.Fields(latin.Replace(plain))
	for i := range words {
		words[i] = strings.TrimRight(words[i], ".")
	}
	return strings.Join(words, "-")
}

// western reads a field that is not UTF-8 as Windows-1252, which is what Excel's plain "CSV" is in
// Western Europe, the Americas and much of Africa. It leaves alone one that looks like another code
// page: without a plain letter, or with a byte that is rare there and common elsewhere.
func western(field string) string {
	if utf8.ValidString(field) || !strings.ContainsAny(strings.ToLower(field), "abcdefghijklmnopqrstuvwxyz") {
		return field
	}
	var letters []rune
	for _, b := range []byte(field) {
		if b > unicode.MaxASCII && b < 'À' || strings.ContainsRune("ÐÝÞðýþ", rune(b)) {
			return field
		}
		letters = append(letters, rune(b))
	}
	return string(letters)
}
