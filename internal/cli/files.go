package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"tideline.example/driftwood/roster"
)

// DefaultDir is a program's folder in the platform's usual place, or in the working directory
// for a user without a home.
func DefaultDir(name string) string {
	config, _ := os.UserConfigDir()
	return filepath.Join(config, name)
}

// ReadFile reads a file that a person named, and refuses one of more than most bytes.
func ReadFile(path string, most int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, int64(most)+1))
	if err == nil && len(data) > most {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes: is it the right file?", path, most)
	}
	return data, err
}

// ReadAs parses a file that a person named, and names it in any error.
func ReadAs[T any](path string, most int, parse func([]byte) (T, error)) (value T, err error) {
	data, err := ReadFile(path, most)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return value, err
}

// ReadRoster reads a roster file and verifies it against its own first key record.
func ReadRoster(path string) (*roster.Bundle, error) {
	return ReadAs(path, roster.MaxSize, roster.Parse)
}
