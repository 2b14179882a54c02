package nearby

import (
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	service = "_driftwood._tcp.local."
	// A query that knows this instance wants no answer from the devices that announce themselves anyway.
	announcers = "announcers." + service

	// The top bit of a class says that a record replaces all others.
	cacheFlush = 1 << 15
	// Seconds for which a record may be cached (RFC 6762, section 10).
	recordLife = 120
)

func same(a, b dnsmessage.Name) bool { return strings.EqualFold(a.String(), b.String()) }

func ask(name dnsmessage.Name, kind dnsmessage.Type, known ...dnsmessage.Resource) []byte {
	return pack(dnsmessage.Message{Questions: []dnsmessage.Question{{Name: name, Type: kind, Class: dnsmessage.ClassINET}}, Answers: known})
}

// browse asks for every instance but the known.
func browse(known ...string) []byte {
	var answers []dnsmessage.Resource
	for _, instance := range known {
		answers = append(answers, record(service, 0, recordLife, &dnsmessage.PTRResource{PTR: dnsmessage.MustNewName(instance)}))
	}
	return ask(dnsmessage.MustNewName(service), dnsmessage.TypePTR, answers...)
}

func record(name string, flag dnsmessage.Class, life uint32, body dnsmessage.ResourceBody) dnsmessage.Resource {
	return dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: dnsmessage.MustNewName(name), Class: dnsmessage.ClassINET | flag, TTL: life}, Body: body}
}

// An advert is this device as DNS-SD describes a service (RFC 6763).
type advert struct {
	name    string
	address netip.AddrPort
}

func (a advert) instance() string { return a.name + "." + service }
func (a advert) host() string     { return a.name + ".local." }

// announcement tells everyone of the advert, or with a life of zero withdraws it.
func (a advert) announcement(life uint32) []byte {
	return pack(dnsmessage.Message{Header: dnsmessage.Header{Response: true, Authoritative: true}, Answers: []dnsmessage.Resource{
		record(service, 0, life, &dnsmessage.PTRResource{PTR: dnsmessage.MustNewName(a.instance())}),
		record(a.instance(), cacheFlush, life, &dnsmessage.SRVResource{Port: a.address.Port(), Target: dnsmessage.MustNewName(a.host())}),
		record(a.instance(), cacheFlush, life, &dnsmessage.TXTResource{TXT: []string{""}}),
		record(a.host(), cacheFlush, life, &dnsmessage.AResource{A: a.address.Addr().As4()}),
	}})
}

func asksFor(query *dnsmessage.Message, name dnsmessage.Name) bool {
	return slices.ContainsFunc(query.Questions, func(q dnsmessage.Question) bool { return same(q.Name, name) })
}

func (a advert) isResolvedBy(query *dnsmessage.Message) bool {
	return asksFor(query, dnsmessage.MustNewName(a.instance())) || asksFor(query, dnsmessage.MustNewName(a.host()))
}

func (a advert) isKnownTo(query *dnsmessage.Message) bool {
	return slices.ContainsFunc(query.Answers, func(r dnsmessage.Resource) bool {
		ptr, ok := r.Body.(*dnsmessage.PTRResource)
		return ok && r.Header.TTL >= recordLife/2 && (ptr.PTR.String() == announcers || same(ptr.PTR, dnsmessage.MustNewName(a.instance())))
	})
}

// instancesIn returns the ports of a response's instances, by their first labels, and the instances that it
// names without a port.
func instancesIn(response *dnsmessage.Message) (ports map[string]uint16, unresolved []dnsmessage.Name) {
	ports = make(map[string]uint16)
	labelOf := func(instance dnsmessage.Name) (string, bool) {
		return strings.CutSuffix(strings.ToLower(instance.String()), "."+service)
	}
	for _, r := range slices.Concat(response.Answers, response.Additionals) {
		if r.Header.TTL == 0 {
			continue
		}
		switch body := r.Body.(type) {
		case *dnsmessage.PTRResource:
			unresolved = append(unresolved, body.PTR)
		case *dnsmessage.SRVResource:
			if label, ours := labelOf(r.Header.Name); ours {
				ports[label] = body.Port
			}
		}
	}
	return ports, slices.DeleteFunc(unresolved, func(instance dnsmessage.Name) bool {
		label, ours := labelOf(instance)
		return !ours || ports[label] != 0
	})
}
