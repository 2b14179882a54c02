package roster

import (
	"errors"
	"fmt"
	"strings"
)

// MaxName is the longest name, in bytes.
const MaxName = 64

// CheckName accepts the name of a network, cell, relay or device: lower-case ASCII letters and
// digits, with '-', '_' and '.' between them. Such a name is safe as a file name everywhere.
func CheckName(name string) error {
	if name == "" {
		return errors.New("the name is empty")
	}
	if len(name) > MaxName {
		return fmt.Errorf("the name %.20q... is longer than %d bytes", name, MaxName)
	}
	for i, c := range []byte(name) {
		inner := i > 0 && i < len(name)-1
		switch {
		case 'a' <= c && c <= 'z', '0' <= c && c <= '9':
		case inner && (c == '-' || c == '_' || c == '.'):
		default:
			return fmt.Errorf("%q is not a valid name: use lower-case letters a to z and digits, with '-', '_' or '.' between them", name)
		}
	}
	if stem, _, _ := strings.Cut(name, "."); isWindowsDevice(stem) {
		return fmt.Errorf("%q cannot be a file name on Windows: choose another name", name)
	}
	return nil
}

func isWindowsDevice(stem string) bool {
	if len(stem) == 4 && '0' <= stem[3] && stem[3] <= '9' {
		return stem[:3] == "com" || stem[:3] == "lpt"
	}
	return stem == "con" || stem == "prn" || stem == "aux" || stem == "nul"
}
