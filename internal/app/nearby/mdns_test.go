package nearby

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

func freePort(t *testing.T) netip.AddrPort {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func loopback() []network { return []network{{prefix: netip.MustParsePrefix("127.0.0.1/8")}} }

// start runs a device that sends by unicast, so that nothing leaves loopback.
func start(t *testing.T, listen, group netip.AddrPort, port int) (reports <-chan []string, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	found, ended := make(chan []string, 1000), make(chan struct{})
	m := MDNS{Port: port, Report: func(f Found) { found <- f.Neighbours }, Log: slog.Default(), listen: listen, group: group, networks: loopback}
	go func() {
		defer close(ended)
		if err := m.Run(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-ended }
	t.Cleanup(stop)
	return found, stop
}

// A peer is another implementation, on the port that stands for the group's.
type peer struct {
	*testing.T
	conn *net.UDPConn
}

func newPeer(t *testing.T) peer {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return peer{t, conn}
}

func (p peer) address() netip.AddrPort { return p.conn.LocalAddr().(*net.UDPAddr).AddrPort() }

func (p peer) await(wanted func(dnsmessage.Message) bool) (m dnsmessage.Message, from netip.AddrPort) {
	for packet := make([]byte, maxPacket); ; {
		n, from, err := p.conn.ReadFromUDPAddrPort(packet)
		if err != nil {
			p.Fatal(err)
		}
		if m.Unpack(packet[:n]) == nil && wanted(m) {
			return m, from
		}
	}
}

func (p peer) send(m dnsmessage.Message, to netip.AddrPort) {
	packet, err := m.Pack()
	if err != nil {
		p.Fatal(err)
	}
	p.conn.WriteToUDPAddrPort(packet, to)
}

func TestFindsAStandardPeer(t *testing.T) {
	instance := dnsmessage.MustNewName("Amina's phone._Driftwood._tcp.local.")
	header := func(name dnsmessage.Name) dnsmessage.ResourceHeader {
		return dnsmessage.ResourceHeader{Name: name, Class: dnsmessage.ClassINET, TTL: 10}
	}
	pointer := []dnsmessage.Resource{{Header: header(dnsmessage.MustNewName(service)), Body: &dnsmessage.PTRResource{PTR: instance}}}
	port := []dnsmessage.Resource{{Header: header(instance), Body: &dnsmessage.SRVResource{Port: 7444, Target: dnsmessage.MustNewName("phone.local.")}}}
	asks := func(kind dnsmessage.Type) func(dnsmessage.Message) bool {
		return func(m dnsmessage.Message) bool { return !m.Response && m.Questions[0].Type == kind }
	}
	response := dnsmessage.Header{Response: true}
	for _, way := range []string{"the port is an additional record", "the port must be asked for", "it only announces"} {
		p, own := newPeer(t), freePort(t)
		found, _ := start(t, own, p.address(), 7001)
		_, asker := p.await(asks(dnsmessage.TypePTR))
		switch way {
		case "the port is an additional record":
			p.send(dnsmessage.Message{Header: response, Answers: pointer, Additionals: port}, asker)
		case "the port must be asked for":
			p.send(dnsmessage.Message{Header: response, Answers: pointer}, asker)
			p.await(asks(dnsmessage.TypeSRV))
			p.send(dnsmessage.Message{Header: response, Answers: port}, asker)
		default:
			p.send(dnsmessage.Message{Header: response, Answers: slices.Concat(pointer, port)}, own)
		}
		if got := <-found; !slices.Equal(got, []string{"127.0.0.1:7444"}) {
			t.Errorf("%s: found %q", way, got)
		}
	}
}

func TestAStandardPeerResolvesTheDevice(t *testing.T) {
	p, own := newPeer(t), freePort(t)
	_, stop := start(t, own, p.address(), 7001)
	isResponse := func(m dnsmessage.Message) bool { return m.Response }
	announced, _ := p.await(isResponse)
	if len(announced.Answers) != 4 {
		t.Fatalf("it announced %v", announced.Answers)
	}
	for _, record := range announced.Answers {
		p.send(dnsmessage.Message{Questions: []dnsmessage.Question{
			{Name: dnsmessage.MustNewName("_ipp._tcp.local."), Type: dnsmessage.TypePTR, Class: dnsmessage.ClassINET},
			{Name: record.Header.Name, Type: record.Header.Type, Class: dnsmessage.ClassINET},
		}}, own)
		reply, _ := p.await(isResponse)
		var kinds []dnsmessage.Type
		for _, r := range slices.Concat(reply.Answers, reply.Additionals) {
			kinds = append(kinds, r.Header.Type)
		}
		complete := slices.Contains(kinds, dnsmessage.TypeSRV) && slices.Contains(kinds, dnsmessage.TypeTXT) && slices.Contains(kinds, dnsmessage.TypeA)
		if !slices.Contains(kinds[:len(reply.Answers)], record.Header.Type) || !complete {
			t.Errorf("asked for %v, it gave %v", record.Header.Type, kinds)
		}
	}
	stop()
	p.await(func(m dnsmessage.Message) bool { return m.Response && m.Answers[0].Header.TTL == 0 }) // it says that it leaves
}

func TestSaysOnceThatItCannotWork(t *testing.T) {
	var log bytes.Buffer
	s := socket{MDNS: MDNS{Log: slog.New(slog.NewTextHandler(&log, nil)), networks: func() []network { return nil }}}
	for range 3 {
		s.join()
	}
	if strings.Count(log.String(), "no IPv4 network") != 1 {
		t.Errorf("it logged %q", log.String())
	}
}

func FuzzPackets(f *testing.F) {
	f.Add(browse(announcers))
	f.Add(advert{"Y", netip.MustParseAddrPort("10.0.0.2:7444")}.announcement(recordLife))
	f.Fuzz(func(t *testing.T, packet []byte) {
		w := newWifi()
		p := w.add(1, ourCamp)
		w.run(round / 4)
		p.sent = nil
		w.carry(packet, ipOf(2))
		heard, _ := unpack(packet)
		for _, sent := range p.sent {
			if reply, _ := unpack(sent); len(sent) > 0 && reply.Response == heard.Response {
				t.Error("a packet causes one of its own kind, so two devices could echo it for ever")
			}
		}
	})
}
