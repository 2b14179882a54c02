package shape

import (
	"encoding/binary"
	"net"
	"net/netip"
)

// Sources are the addresses of a model's devices, whose machine takes them all for its own. Relays and firewalls share by address.
var Sources = netip.MustParsePrefix("10.64.0.0/10")

// SourceOf returns a device's address among them.
func SourceOf(device int) netip.Addr {
	first := binary.BigEndian.Uint32(Sources.Addr().AsSlice())
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, first+uint32(device))))
}

// DialerFrom returns a dialer for one of the machine's addresses, or for any if that is zero.
func DialerFrom(source netip.Addr) *net.Dialer {
	if !source.IsValid() {
		return &net.Dialer{KeepAlive: -1}
	}
	return &net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Control: choosePortLater}
}
