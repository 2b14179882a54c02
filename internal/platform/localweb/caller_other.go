//go:build !linux

package localweb

import "net/netip"

// isOurs trusts nobody where the system does not say who owns a connection.
func isOurs(_, _ netip.AddrPort) bool { return false }
