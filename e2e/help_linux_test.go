package e2e

import (
	"regexp"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

var listedCommand = regexp.MustCompile(`(?m)^  ([a-z][a-z-]*(?: [a-z][a-z-]*)*)  `)

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	t.Parallel()
	s := newSite(t, programs(t))
	for _, program := range shipped {
		commands := listedCommand.FindAllStringSubmatch(s.run("%s --help", program), -1)
		if len(commands) < 2 {
			t.Errorf("%s --help lists no commands", program)
		}
		for _, match := range commands {
			command := program + " " + match[1]
			help := s.run("%s --help", command)
			_, example, _ := strings.Cut(help, "\nExample:\n")
			if !strings.Contains(example, command) {
				t.Errorf("%s --help has no example:\n%s", command, help)
			}
			s.refuse(2, "--help", command+" --no-such-flag")
		}
		s.refuse(2, "--help", program)
		s.refuse(2, "no-such-command", program+" no-such-command")
		if said := strings.Fields(s.run("%s --version", program)); len(said) < 2 || said[1] != wire.Release {
			t.Errorf("%s --version says %q", program, said)
		}
	}
}
