package live

import "tideline.example/driftwood/internal/platform/egress"

// Egress is the host's dialer, for other connections that must take the same proxy.
func (h *Host) Egress() *egress.Dialer { return h.dialer.out }
