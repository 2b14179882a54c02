//go:build unix

package keyfile

import (
	"os"

	"golang.org/x/term"
)

func isTerminal() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

func readHidden() ([]byte, error) { return term.ReadPassword(int(os.Stdin.Fd())) }
