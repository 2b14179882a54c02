// Package subscriber says which addresses count as one caller, for servers that ration their callers.
package subscriber

import "net/netip"

// Of returns an IPv4 address as it is. For an IPv6 address it returns the /64, since one subscriber has all of that.
func Of(address netip.Addr) netip.Addr {
	address = address.Unmap().WithZone("")
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}
