package roster

import (
	"slices"
	"strings"
)

// A signer writes each roster afresh from the lines that it knows, so an older one drops any that came later. These
// functions let the tools notice that, whichever release a line is from.

// firstKeywords are those that every signer which this release can meet knows. The list never grows.
var firstKeywords = []string{
	rosterKind, "network", "record", "version", "clock-epoch", "issued", "expires", "mirror", "enroller", "retired-enroller",
	"cell", "relay", "removed", "former-enroller", "former-relay", "former-spare", "change",
}

// LaterLines lists the roster's lines that release 4.0.0 does not know, including any that this release does not.
func (b *Bundle) LaterLines() []string { return laterLines(b.note.Text) }

func laterLines(text []byte) (later []string) {
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSuffix(line, "\n"); !slices.Contains(firstKeywords, keywordOf(line)) {
			later = append(later, line)
		}
	}
	return later
}

// UnknownLines lists the roster's lines that this release does not know.
func (b *Bundle) UnknownLines() []string {
	return withoutKindsOf(b.LaterLines(), laterLines(b.Roster.text([32]byte{})))
}

// Drops lists the LaterLines of an earlier roster of whose kind this one has none.
func (b *Bundle) Drops(earlier *Bundle) []string {
	return withoutKindsOf(earlier.LaterLines(), b.LaterLines())
}

func withoutKindsOf(lines, others []string) []string {
	kinds := make(map[string]bool)
	for _, line := range others {
		kinds[keywordOf(line)] = true
	}
	return slices.DeleteFunc(lines, func(line string) bool { return kinds[keywordOf(line)] })
}

func keywordOf(line string) string {
	keyword, _, _ := strings.Cut(line, " ")
	return keyword
}
