package roster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
)

// wrap breaks every line at a column. With atBlanks it first puts each word on a line of its own.
func wrap(file string, column int, atBlanks bool) string {
	if atBlanks {
		file = strings.ReplaceAll(file, " ", "\n")
	}
	var out strings.Builder
	for line := range strings.Lines(file) {
		for piece := range slices.Chunk([]rune(strings.TrimSuffix(line, "\n")), column) {
			fmt.Fprintln(&out, strings.TrimSpace(string(piece)))
		}
	}
	return out.String()
}

func quote(file string) string { return "> " + strings.ReplaceAll(file, "\n", "\n> ") }

func TestARosterSurvivesMailAndChat(t *testing.T) {
	n := newNetwork(1, 3)
	n.Succeed()
	n.base.FormerSpares, n.base.Lineage = []roster.KeyStart{{0xab}}, []roster.Change{{Version: 1}, {Version: roster.Window + 1}}
	b := n.sign(roster.Window + 1)
	file := string(b.Bytes())
	forms := map[string]string{
		"monospace":          "```" + strings.TrimSpace(file) + "```",
		"a fenced block":     "Here:\n```\n" + file + "```\nThanks",
		"again in a reply":   file + "\nOn Monday you wrote:\n" + quote(file) + "\n" + quote(quote(file)),
		"its start, quoted":  file + "\nOn Monday you wrote:\n" + quote(file[:100]),
		"wrapped and quoted": quote(quote(wrap(file, 72, false))),
	}
	for column := 24; column < 160; column++ {
		forms[fmt.Sprint("broken at ", column)] = wrap(file, column, false)
		forms[fmt.Sprint("wrapped and broken at ", column)] = wrap(file, column, true)
	}
	for name, form := range forms {
		got, err := roster.Parse([]byte(form))
		if err != nil || string(got.Bytes()) != file {
			t.Errorf("%s: %v", name, err)
		}
	}
	_, err := roster.Parse([]byte(file + quote(string(n.sign(roster.Window+2).Bytes()))))
	wantError(t, err, "more than one roster")
}
