package nearby

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// dotted packs a response, and then gives the instance "Dr# Ali" its dot.
func dotted(answers ...dnsmessage.Resource) []byte {
	packet, _ := (&dnsmessage.Message{Header: dnsmessage.Header{Response: true}, Answers: answers}).Pack()
	return bytes.ReplaceAll(packet, []byte("Dr# Ali"), []byte("Dr. Ali"))
}

func TestANeighbourWithADotInItsNameIsFound(t *testing.T) {
	instance, p, own := dnsmessage.MustNewName("Dr# Ali."+service), newPeer(t), freePort(t)
	header := func(name dnsmessage.Name) dnsmessage.ResourceHeader {
		return dnsmessage.ResourceHeader{Name: name, Class: dnsmessage.ClassINET, TTL: 10}
	}
	found, _ := start(t, own, p.address(), 7001)
	_, asker := p.await(func(m dnsmessage.Message) bool { return !m.Response })
	p.conn.WriteToUDPAddrPort(dotted(dnsmessage.Resource{Header: header(dnsmessage.MustNewName(service)), Body: &dnsmessage.PTRResource{PTR: instance}}), asker)
	for packet, asked := make([]byte, maxPacket), false; !asked; {
		n, _, err := p.conn.ReadFromUDPAddrPort(packet)
		if err != nil {
			t.Fatal("it never asks for the port: ", err)
		}
		asked = bytes.Contains(packet[:n], []byte("\x07Dr. Ali"))
	}
	const port = '.'<<8 | '.' // which must stay as it is
	p.conn.WriteToUDPAddrPort(dotted(dnsmessage.Resource{Header: header(instance), Body: &dnsmessage.SRVResource{Port: port, Target: dnsmessage.MustNewName("Dr# Ali.local.")}}), asker)
	if got := <-found; !slices.Equal(got, []string{"127.0.0.1:11822"}) {
		t.Errorf("found %q", got)
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(browse())
	f.Add(advert{"name", mdnsGroup}.announcement(recordLife))
	f.Fuzz(func(t *testing.T, packet []byte) {
		var plain dnsmessage.Message
		refusal := plain.Unpack(packet)
		if _, err := unpack(bytes.Clone(packet)); refusal == nil && err != nil && !bytes.Contains(packet, []byte(".")) {
			t.Errorf("a sound packet is refused: %v", err)
		}
	})
}
