package share

import (
	"context"

	"tideline.example/driftwood/internal/app/localapi"
)

// IsOnline reports whether the program that holds the folder connects to relays, or tries to.
func IsOnline(ctx context.Context, client *localapi.Client) (bool, error) {
	offered, err := claim(ctx, client, Disk)
	return offered > Disk, err
}
