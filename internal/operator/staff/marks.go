package staff

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// isBlank reports a field that is empty, or has one of the usual marks for that.
func isBlank(field string) bool {
	return slices.Contains([]string{"", "n/a", "#n/a", "n.a", "none", "(none)", "(blank)", "null"}, strings.Trim(strings.ToLower(field), " .-–—"))
}

// lostValue matches a formula's error in any language, a cell that was too narrow, and a long number that was rounded.
var lostValue = regexp.MustCompile(`^(#[\p{Lu}¡¿/\d_ ]+!|#{3,}|Err:\d+|\d([.,]\d+)?[Ee]\+\d+)$`)

// checkValue refuses a field that would be taken for a team, a display name or an id, though its writer meant something else.
func checkValue(field string) error {
	if !utf8.ValidString(field) {
		return notUTF8(field)
	}
	if strings.ContainsAny(field, "?\ufffd") {
		return fmt.Errorf(`%q has a question mark, which a spreadsheet writes for a letter that its code page lacks: save the original sheet as "CSV UTF-8"`, field)
	}
	if lostValue.MatchString(strings.TrimSpace(field)) {
		return fmt.Errorf("%q is what a spreadsheet writes for a value that it has lost or rounded: mend that cell, and format the column as text", field)
	}
	if !isBlank(field) && strings.Trim(field, ` -"'‘’“”„″〃`) == "" || strings.EqualFold(field, "ditto") {
		return fmt.Errorf("%s looks like a ditto mark: write the value out", field)
	}
	return nil
}
