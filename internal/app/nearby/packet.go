package nearby

import (
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	service = "_driftwood._tcp.local."

	// The top bit of a class asks for an answer by unicast, or says that a record replaces all others.
	topBit = 1 << 15

	// Seconds for which a record may be cached (RFC 6762, sections 10 and 6.7).
	recordLife  = 120
	oneShotLife = 10
)

func same(a, b dnsmessage.Name) bool { return strings.EqualFold(a.String(), b.String()) }

func ask(name dnsmessage.Name, kind dnsmessage.Type) []byte {
	return pack(dnsmessage.Message{Questions: []dnsmessage.Question{{Name: name, Type: kind, Class: dnsmessage.ClassINET}}})
}

func browse() []byte { return ask(dnsmessage.MustNewName(service), dnsmessage.TypePTR) }

// An advert is this device as DNS-SD describes a service (RFC 6763).
type advert struct {
	name string // random at each start
	port uint16
}

func (a advert) instance() dnsmessage.Name { return dnsmessage.MustNewName(a.name + "." + service) }

// records are the advert's, for the network on which the device has this address.
func (a advert) records(address netip.Addr, life uint32, unique dnsmessage.Class) []dnsmessage.Resource {
	host := dnsmessage.MustNewName(a.name + ".local.")
	record := func(name dnsmessage.Name, kind dnsmessage.Type, flag dnsmessage.Class, body dnsmessage.ResourceBody) dnsmessage.Resource {
		return dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: name, Type: kind, Class: dnsmessage.ClassINET | flag, TTL: life}, Body: body}
	}
	return []dnsmessage.Resource{
		record(dnsmessage.MustNewName(service), dnsmessage.TypePTR, 0, &dnsmessage.PTRResource{PTR: a.instance()}),
		record(a.instance(), dnsmessage.TypeSRV, unique, &dnsmessage.SRVResource{Port: a.port, Target: host}),
		record(a.instance(), dnsmessage.TypeTXT, unique, &dnsmessage.TXTResource{TXT: []string{""}}),
		record(host, dnsmessage.TypeA, unique, &dnsmessage.AResource{A: address.As4()}),
	}
}

// announcement tells everyone of the advert, or with a life of zero withdraws it.
func (a advert) announcement(address netip.Addr, life uint32) []byte {
	return pack(dnsmessage.Message{Header: dnsmessage.Header{Response: true, Authoritative: true}, Answers: a.records(address, life, topBit)})
}

// reply returns nil if the message asks nothing about the advert that it does not know. A one-shot
// query is answered as a name server would.
func (a advert) reply(query *dnsmessage.Message, address netip.Addr, oneShot bool) (packet []byte, unicast bool) {
	if query.Response {
		return nil, false
	}
	reply := dnsmessage.Message{Header: dnsmessage.Header{Response: true, Authoritative: true}}
	records := a.records(address, recordLife, topBit)
	if oneShot {
		reply.ID, reply.Questions, records = query.ID, query.Questions, a.records(address, oneShotLife, 0)
	}
	known := slices.ContainsFunc(query.Answers, func(r dnsmessage.Resource) bool {
		ptr, ok := r.Body.(*dnsmessage.PTRResource)
		return ok && same(ptr.PTR, a.instance()) && r.Header.TTL >= recordLife/2
	})
	unicast = true
	for _, r := range records {
		at := slices.IndexFunc(query.Questions, func(q dnsmessage.Question) bool {
			return same(q.Name, r.Header.Name) && (q.Type == r.Header.Type || q.Type == dnsmessage.TypeALL)
		})
		switch isPointer := r.Header.Type == dnsmessage.TypePTR; {
		case at >= 0 && !(isPointer && known):
			reply.Answers = append(reply.Answers, r)
			unicast = unicast && (oneShot || query.Questions[at].Class&topBit != 0)
		case !isPointer:
			reply.Additionals = append(reply.Additionals, r)
		}
	}
	if len(reply.Answers) == 0 {
		return nil, false
	}
	return pack(reply), unicast
}

// sightings returns the ports of the other instances in a response, and the instances that it names
// without a port.
func (a advert) sightings(response *dnsmessage.Message) (ports []uint16, unresolved []dnsmessage.Name) {
	if !response.Response {
		return nil, nil
	}
	var resolved []dnsmessage.Name
	for _, r := range slices.Concat(response.Answers, response.Additionals) {
		instance := r.Header.Name
		ptr, isPointer := r.Body.(*dnsmessage.PTRResource)
		if isPointer {
			instance = ptr.PTR
		}
		if r.Header.TTL == 0 || same(instance, a.instance()) || !strings.HasSuffix(strings.ToLower(instance.String()), "."+service) {
			continue
		}
		if srv, ok := r.Body.(*dnsmessage.SRVResource); ok {
			ports, resolved = append(ports, srv.Port), append(resolved, instance)
		} else if isPointer {
			unresolved = append(unresolved, instance)
		}
	}
	return ports, slices.DeleteFunc(unresolved, func(name dnsmessage.Name) bool {
		return slices.ContainsFunc(resolved, func(other dnsmessage.Name) bool { return same(name, other) })
	})
}
