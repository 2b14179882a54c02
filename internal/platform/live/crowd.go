package live

import (
	"container/list"
	"net"
	"net/netip"

	"tideline.example/driftwood/internal/platform/subscriber"
)

// A source is where connections come from: an IPv4 address, or an IPv6 network, since one
// subscriber has a whole /64. Thousands of devices may share one, so it is never limited by
// itself. It only gives way first when there is not enough for all.
type source = netip.Addr

func sourceOf(conn net.Conn) source {
	tcp, _ := conn.RemoteAddr().(*net.TCPAddr)
	return subscriber.Of(tcp.AddrPort().Addr())
}

// A crowd is a set of bounded size in which a newcomer displaces the oldest member from a
// crowded source. So neither idlers nor a flood can keep anyone out.
type crowd[T any] struct {
	places  list.List
	sources map[source]int
}

type place[T any] struct {
	member  T
	source  source
	element *list.Element // nil once it has left
}

func (c *crowd[T]) join(member T, from source, most int) (joined, displaced *place[T]) {
	if c.places.Len() >= most {
		displaced = c.displace()
	}
	if c.sources == nil {
		c.sources = make(map[source]int)
	}
	joined = &place[T]{member: member, source: from}
	joined.element = c.places.PushBack(joined)
	c.sources[from]++
	return joined, displaced
}

// displace takes out the member that must give way, unless there is none.
func (c *crowd[T]) displace() *place[T] {
	for e := c.places.Front(); e != nil; e = e.Next() {
		if p := e.Value.(*place[T]); c.sources[p.source]*len(c.sources) >= c.places.Len() {
			c.leave(p)
			return p
		}
	}
	return nil
}

func (c *crowd[T]) leave(p *place[T]) {
	if p == nil || p.element == nil {
		return
	}
	c.places.Remove(p.element)
	p.element = nil
	c.sources[p.source]--
	if c.sources[p.source] == 0 {
		delete(c.sources, p.source)
	}
}
