package share

import (
	"context"
	"fmt"
	"net/http"

	"tideline.example/driftwood/internal/app/localapi"
)

// IsOnline reports whether the program that holds the folder connects to relays, or tries to.
func IsOnline(ctx context.Context, client *localapi.Client) (bool, error) {
	offered, err := localapi.One[Need](ctx, client, http.MethodPost, fmt.Sprint("/claim/", int(Disk)), nil)
	return offered > Disk, err
}
