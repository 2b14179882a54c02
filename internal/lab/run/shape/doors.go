package shape

import (
	"net"
	"strconv"
)

// InnerDoor is that of the lab's rosters. Its relays' ports count up from 7000, so their inner doors fill the last ports below
// the ephemeral range.
const InnerDoor = 25000

// FirstInnerPort and lastInnerPort are those.
const FirstInnerPort, lastInnerPort = 7000 + InnerDoor, 32767

// OuterDoor returns the address by which a workload knows a relay, for that of either door. What blocks the one blocks the other.
func OuterDoor(address string) string {
	host, service, _ := net.SplitHostPort(address)
	if port, _ := strconv.Atoi(service); port >= FirstInnerPort && port <= lastInnerPort {
		return net.JoinHostPort(host, strconv.Itoa(port-InnerDoor))
	}
	return address
}
