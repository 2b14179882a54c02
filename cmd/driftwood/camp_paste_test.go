package main

import (
	"bufio"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/camp"
)

func TestACampsCodeIsReadFromATerminalToItsEnd(t *testing.T) {
	code := camp.Code{1}.Line()
	for _, paste := range []string{"Here it is:\n\n" + code + "\n", code[:15] + "\n" + code[15:] + "\n"} {
		if got, err := readUntilCode(bufio.NewReader(strings.NewReader(paste + "a passphrase\n"))); string(got) != paste {
			t.Errorf("of %q it reads %q, %v", paste, got, err)
		}
	}
}
