package chat_test

import (
	"strings"
	"testing"
)

func TestASoughtTextIsLaidOutOnlyWhereItIsInView(t *testing.T) {
	_, _, bilal, p := pair(t)
	say(t, bilal, "amina", strings.Repeat("One family in tent nine needs water\n", 20_000)+"Haddad")
	p.shows(".body", "One family")
	p.press("#search", "Haddad")
	p.click(".hit", "Haddad")
	p.until(`[...document.querySelectorAll(".body p")].at(-1).textContent.endsWith("Haddad")`)
	p.until(`[...document.querySelectorAll(".body p")].every((piece) => piece.textContent.length <= 50_000 && getComputedStyle(piece).contentVisibility === "auto")`)
}
