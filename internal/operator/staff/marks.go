package staff

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// isBlank reports a field that is empty, or has one of the usual marks for that.
func isBlank(field string) bool {
	return slices.Contains([]string{"", "n/a", "#n/a", "n.a", "none", "(none)", "(blank)", "null"}, strings.Trim(strings.ToLower(field), " .-–—"))
}

// checkValue refuses a field that would be taken for a team or a display name, though its writer meant something else.
func checkValue(field string) error {
	if !utf8.ValidString(field) {
		return notUTF8(field)
	}
	if !isBlank(field) && strings.Trim(field, ` -"'‘’“”„″〃`) == "" || strings.EqualFold(field, "ditto") {
		return fmt.Errorf("%s looks like a ditto mark: write the value out", field)
	}
	return nil
}
