package nearby

import (
	"net"
	"runtime"
	"slices"

	"golang.org/x/net/ipv4"
)

// memberships keeps the device in the multicast group on just the interfaces that it has now.
type memberships struct {
	// join returns what undoes it.
	join func(net.Interface) (leave func(), err error)
	held map[int]func() // by the interface's index
}

// follow returns the last interface that could not be joined, and why. Each call tries those again.
func (m *memberships) follow(networks []network) (deafOn string, err error) {
	for index := range m.held {
		if !slices.ContainsFunc(networks, func(n network) bool { return n.face.Index == index }) {
			m.leave(index)
		}
	}
	for _, n := range networks {
		if m.held[n.face.Index] != nil {
			continue
		}
		if leave, refusal := m.join(n.face); refusal != nil {
			deafOn, err = n.face.Name, refusal
		} else {
			m.held[n.face.Index] = leave
		}
	}
	return deafOn, err
}

func (m *memberships) leave(index int) {
	if leave := m.held[index]; leave != nil {
		leave()
		delete(m.held, index)
	}
}

// joinGroup has the socket hear the group on an interface. Linux allows a socket only 20 memberships, but lets it hear
// what any other socket of the machine has joined. So further ones are held by spare sockets.
func (s *socket) joinGroup(face net.Interface) (leave func(), err error) {
	group := net.UDPAddrFromAddrPort(s.listen)
	if !s.listen.Addr().IsMulticast() {
		return func() {}, nil
	}
	if err = s.conn.JoinGroup(&face, group); err == nil || runtime.GOOS != "linux" {
		return func() { s.conn.LeaveGroup(&face, group) }, err // that fails only if the system has dropped it already
	}
	spare, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	if err := ipv4.NewPacketConn(spare).JoinGroup(&face, group); err != nil {
		spare.Close()
		return nil, err
	}
	return func() { spare.Close() }, nil
}
