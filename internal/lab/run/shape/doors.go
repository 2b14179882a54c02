package shape

import (
	"net"
	"strconv"
)

// InnerDoor is that of the lab's rosters. Its relays' ports count up from 7000, so their inner doors fill the last ports below
// 16384. From there on, some machines choose the ports of outgoing connections.
const InnerDoor = 8600

// FirstInnerPort and LastInnerPort are those.
const FirstInnerPort, LastInnerPort = 7000 + InnerDoor, 16383

// OuterDoor returns the address by which a workload knows a relay, for that of either door. What blocks the one blocks the other.
func OuterDoor(address string) string {
	host, service, _ := net.SplitHostPort(address)
	if port, _ := strconv.Atoi(service); port >= FirstInnerPort && port <= LastInnerPort {
		return net.JoinHostPort(host, strconv.Itoa(port-InnerDoor))
	}
	return address
}
