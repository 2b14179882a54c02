package shape

import (
	"net"
	"net/netip"
	"sync"
	"testing"
)

func TestDevicesThatShareAPortGetTheirOwnAnswers(t *testing.T) {
	const relays, devices = 10, 5
	var shared ports
	var asking sync.WaitGroup
	for relay := range byte(relays) {
		conn, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for device := range byte(devices) {
			asking.Go(func() {
				buffer := make([]byte, 2)
				_, from, _ := conn.ReadFrom(buffer)
				conn.WriteTo(buffer, from)
			})
			asking.Go(func() {
				request := []byte{relay, device}
				if answer := shared.exchange(netip.Addr{}, conn.LocalAddr().String(), request); string(answer) != string(request) {
					t.Errorf("%v was answered with %v", request, answer)
				}
			})
		}
	}
	asking.Wait()
	if shared.sockets[devices].conn != nil {
		t.Error("they took more ports than one relay needs")
	}
}
