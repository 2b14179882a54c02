package localweb

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
)

// isOurs reports whether this user owns the calling end of a loopback connection.
func isOurs(caller, server netip.AddrPort) bool {
	// The kernel lists its sockets a page at a time, and can skip one while others come and go.
	for range 3 {
		for table, size := range map[string]int{"/proc/net/tcp": 4, "/proc/net/tcp6": 16} {
			sockets, _ := os.ReadFile(table) // a machine without IPv6 has no such table
			if owner, found := ownerIn(string(sockets), asListed(caller, size), asListed(server, size)); found {
				return owner == strconv.Itoa(os.Geteuid())
			}
		}
	}
	return false
}

// ownerIn goes by open connections alone, since the kernel lists one that its program has closed as root's.
func ownerIn(sockets, local, remote string) (user string, found bool) {
	const established = "01"
	for line := range strings.Lines(sockets) {
		if f := strings.Fields(line); len(f) > 7 && f[1] == local && f[2] == remote && f[3] == established {
			return f[7], true
		}
	}
	return "", false
}

// asListed writes an address as the table for addresses of that size does, or gives "" if it cannot be there.
func asListed(address netip.AddrPort, size int) string {
	if size == 4 && !address.Addr().Unmap().Is4() {
		return ""
	}
	var listed string
	whole := address.Addr().As16()
	for word := range slices.Chunk(whole[16-size:], 4) {
		listed += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(word))
	}
	return fmt.Sprintf("%s:%04X", listed, address.Port())
}
