package shape

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// From returns the control message that sends a datagram from one of the machine's addresses, or nil for the zero address.
func From(source netip.Addr) []byte {
	if !source.IsValid() {
		return nil
	}
	return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
}

// choosePortLater keeps the kernel from searching for a port that is free towards every peer.
func choosePortLater(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}
