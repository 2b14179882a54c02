package duty

import (
	"slices"
	"strings"
)

// A call's text is all that she has said in it, line after line.

// cutMark stands for what a long text has lost from its middle. Her conversation has all of it.
const cutMark = "\n…\n"

// joined adds what she has said next.
func joined(text, next string) string {
	switch {
	case next == "" || strings.HasSuffix("\n"+text, "\n"+next):
		return text
	case text == "":
		return next
	}
	const keptStart = MaxText / 4
	if text += "\n" + next; len(text) > MaxText {
		text = strings.ToValidUTF8(text[:keptStart]+cutMark+text[len(text)-(MaxText-keptStart-len(cutMark)):], "")
	}
	return text
}

// merged takes in the whole text as another device has it. Either may lack some lines: a seat may have missed a message, and
// a restored caller has forgotten what she said last.
func merged(held, other string) string {
	if len(linesBeyond(held, other)) == 0 || strings.Contains(other, cutMark) {
		return other
	}
	return joined(held, strings.Join(linesBeyond(other, held), "\n"))
}

// linesBeyond lists those of a text that another lacks.
func linesBeyond(text, other string) []string {
	has := strings.Split(other, "\n")
	return slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return line == "" || slices.Contains(has, line) })
}
