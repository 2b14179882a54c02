package boltfile

import (
	"errors"

	"tideline.example/driftwood/internal/platform/kv"
)

// Is reports false, since the first release never ran in a browser.
func Is(string) (bool, error) { return false, nil }

// Copy is never needed in a browser.
func Copy(string, kv.Backend) (Losses, error) { return Losses{}, errors.ErrUnsupported }
