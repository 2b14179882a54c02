package webpush

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// ErrGone says that the subscription has ended, or was never good.
var ErrGone = errors.New("the subscription has ended")

// A Rejection is a service's answer to a post that it has not taken.
type Rejection struct {
	Host   string
	Status int
	Pause  time.Duration // that it asks for before the next post to this subscription (RFC 8030, 8.4)
}

func (r *Rejection) Error() string { return fmt.Sprintf("%s answered %d", r.Host, r.Status) }

// BlamesSubscription reports whether the service finds the request or its key wrong, which a new subscription may cure.
func (r *Rejection) BlamesSubscription() bool {
	return r.Status == http.StatusBadRequest || r.Status == http.StatusUnauthorized || r.Status == http.StatusForbidden
}
