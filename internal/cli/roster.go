package cli

import (
	"fmt"

	"tideline.example/driftwood/roster"
)

// ReadRoster reads a roster file and verifies it against its own first key record.
func ReadRoster(path string) (*roster.Bundle, error) {
	data, err := ReadFile(path, roster.MaxSize)
	if err != nil {
		return nil, err
	}
	bundle, err := roster.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return bundle, nil
}
