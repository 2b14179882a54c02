package roster_test

import (
	"crypto/rand"
	"regexp"
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// fill rewraps each paragraph as a word processor does, which may break a line after a hyphen.
func fill(file string, column int) string {
	var out strings.Builder
	for paragraph := range strings.SplitSeq(file, "\n\n") {
		width := 0
		for _, piece := range regexp.MustCompile(`[^ -]*[ -]`).FindAllString(strings.ReplaceAll(paragraph, "\n", " ")+" ", -1) {
			if width+len(piece) > column {
				out.WriteString("\n")
				width = 0
			}
			out.WriteString(piece)
			width += len(piece)
		}
		out.WriteString("\n\n")
	}
	return out.String()
}

func TestARosterSurvivesBreaksAtHyphens(t *testing.T) {
	cells, _ := rostertest.Cells(rand.Reader, 2)
	root := rostertest.New(rand.Reader, "tide-line", "https://far-away.example.org/r")
	b := root.Sign(roster.Roster{
		Version: 1, Cells: cells, Mirrors: []string{"https://xn--a-b.example.org/r"},
		RetiredEnrollers: []roster.Key{roster.KeyOf(rostertest.NewKey(rand.Reader))},
	})
	hyphenated := root.Sign(roster.Roster{Version: 2, Cells: cells, Mirrors: []string{"https://example.org/r-"}})
	if _, err := roster.Parse([]byte(quote(string(hyphenated.Bytes())))); err != nil {
		t.Errorf("with a URL that ends in a hyphen: %v", err)
	}
	if _, err := roster.Parse([]byte(strings.Replace(fill(string(b.Bytes()), 400), "xn--", "xn\n--", 1))); err != nil {
		t.Errorf("with a break before two hyphens: %v", err)
	}
	for column := 10; column < 160; column++ {
		for _, file := range []string{fill(string(b.Bytes()), column), "-----\n" + quote(fill(string(b.Bytes()), column))} {
			if read, err := roster.Parse([]byte(file)); err != nil || read.Sum() != b.Sum() {
				t.Fatalf("at column %d: %v\n%s", column, err, file)
			}
		}
	}
}
