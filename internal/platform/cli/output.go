package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// An Output is a file that a person has asked for, such as a roster. A slip of the hand
// must not put it in the place of a key or a plan, so it replaces only a file of its own kind.
type Output struct {
	Path string // empty for standard output
	Kind string
	Is   func(old []byte) bool

	Secret bool // only its owner may read it
}

// RosterOutput is the Output for a roster, a proposal or an approval.
func RosterOutput(path string) Output {
	return Output{Path: path, Kind: "roster", Is: onlyNotes}
}

// onlyNotes counts words, because a reader of notes skips all other text.
func onlyNotes(old []byte) bool {
	notes, err := roster.ReadNotes(old)
	others := len(bytes.Fields(text.Decode(old)))
	for _, note := range notes {
		others -= len(bytes.Fields(note.Bytes()))
	}
	return err == nil && others <= 0
}

// mayHoldKeys reports an archive, or a text with a sealed key in it. Either may also hold a file of
// the kind that is written, and so pass for one.
func mayHoldKeys(old []byte) bool {
	plain, isPicture := text.Decode(old), bytes.HasPrefix(old, []byte("\x89PNG"))
	return (bytes.ContainsRune(plain, 0) && !isPicture) || bytes.Contains(plain, []byte("AGE ENCRYPTED FILE"))
}

// Check finds what Write would refuse, before any work is spent on it.
func (o Output) Check() error {
	info, err := os.Stat(o.Path)
	switch {
	case o.Path == "":
		return nil
	case errors.Is(err, fs.ErrNotExist):
		if _, err = os.Stat(filepath.Dir(o.Path)); err != nil {
			return fmt.Errorf("--out %s: %w: is the drive there?", o.Path, err)
		}
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a folder: give the name of a file", o.Path)
	case !info.Mode().IsRegular() || info.Size() == 0:
		return nil
	}
	old, err := ReadFile(o.Path, roster.MaxSize)
	if err == nil && (!o.Is(old) || mayHoldKeys(old)) {
		return fmt.Errorf("%s exists and is not a %s, so it is not overwritten: choose another name", o.Path, o.Kind)
	}
	return err
}

// Write writes the file whole or not at all. A link, a pipe or a device, such as /dev/stdout, is
// written through and never replaced.
func (o Output) Write(data []byte) error {
	if o.Path == "" {
		_, err := os.Stdout.Write(data)
		return err
	}
	if err := o.Check(); err != nil {
		return err
	}
	path, mode := o.Path, fs.FileMode(0o644)
	if o.Secret {
		mode = 0o600
		if target, err := filepath.EvalSymlinks(path); err == nil {
			path = target // written through, it would keep its mode
		}
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, data, mode)
	}
	return durable.WriteFile(path, data, mode)
}
