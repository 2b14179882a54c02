// Package stick replaces a file of pouches, so that a stick which is pulled out has the old file or the new.
package stick

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/pouch"
)

// Swap checks a file, and has exchange write the next one from it. A file that is missing counts as empty.
// If anything fails, the file stays as it was.
func Swap(path string, exchange func(old io.Reader, next io.Writer) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	old, err := openChecked(path)
	if err != nil {
		return err
	}
	defer old.Close()
	draft, err := newDraft(path)
	if err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
	}
	defer os.Remove(draft.Name())
	err = durable.Fill(draft, func(file io.Writer) error {
		next := bufio.NewWriter(file)
		if err := exchange(bufio.NewReader(old), next); err != nil {
			return err
		}
		return errors.Join(next.Flush(), old.Close())
	})
	if err != nil {
		return err
	}
	return durable.Rename(draft.Name(), path)
}

func openChecked(path string) (io.ReadCloser, error) {
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist), err == nil && info.Mode().IsRegular() && info.Size() == 0:
		return io.NopCloser(strings.NewReader("")), nil
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a file: name one on the stick, such as camp.pouches", path)
	case info.Size() > pouch.MaxStick:
		return nil, pouch.ErrLargeStick
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := pouch.CheckStick(bufio.NewReader(io.NewSectionReader(file, 0, pouch.MaxStick))); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// newDraft first removes those that interrupted swaps have left, which could fill a stick.
func newDraft(path string) (*os.File, error) {
	dir, prefix := filepath.Dir(path), "."+filepath.Base(path)+".part"
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), prefix) {
			os.Remove(filepath.Join(dir, file.Name()))
		}
	}
	return os.CreateTemp(dir, prefix+"*")
}
