//go:build !linux

package egress

import (
	"context"
	"errors"
)

// Other systems keep routers' advertisements to themselves.

func watchAdverts(context.Context, func([]byte)) error { return errors.ErrUnsupported }

func solicitAdverts() {}
