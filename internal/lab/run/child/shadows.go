package child

import (
	"crypto/tls"
	"net"
	"sync"
	"time"

	"tideline.example/driftwood/internal/lab/run/tally"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/roster"
)

// In a scale model, a visit to one relay stands for visits to k. The others are shadows: they load the relay, and tell the
// device nothing. They leave at the pace of a sweep over 300 relays.
const (
	shadowDatagramGap = 20 * time.Millisecond
	shadowDialGap     = 36 * time.Millisecond
	shadowDialLimit   = 4950 * time.Millisecond // as long as a device gives a visit to connect
	shadowHelloLimit  = 8 * time.Second
)

// shadowSockets bounds the open files of one process, so the model errs on the mild side. It counts what it leaves out.
var shadowSockets = make(chan struct{}, 4000)

func modelScale(factor int) {
	scale.Factor, scale.Asked, scale.Dialled = factor, shadowDatagrams, shadowDials
}

var shadowPort = sync.OnceValue(func() *net.UDPConn {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		fail(err)
	}
	return conn
})

func shadowDatagrams(relay *roster.Relay, rank uint64) {
	tally.Add(tally.Datagrams, scale.Factor-1)
	go func() {
		to, err := net.ResolveUDPAddr("udp", relay.Addresses[0])
		if err != nil {
			return
		}
		request := probe.Question(relay.Key, rank)
		for range scale.Factor - 1 {
			time.Sleep(shadowDatagramGap)
			shadowPort().WriteToUDP(request, to)
		}
	}()
}

func shadowDials(relay *roster.Relay) {
	tally.Add(tally.Dials, scale.Factor-1)
	for i := 1; i < scale.Factor; i++ {
		time.AfterFunc(time.Duration(i)*shadowDialGap, func() {
			select {
			case shadowSockets <- struct{}{}:
				shadowDial(relay.Addresses[0])
				<-shadowSockets
			default:
				tally.Add(tally.ShadowsLeftOut, 1)
			}
		})
	}
}

// shadowDial hangs up at the relay's first answer, so it costs less than a real one.
func shadowDial(address string) {
	conn, err := (&net.Dialer{Timeout: shadowDialLimit, KeepAlive: -1}).Dial("tcp", address)
	if err != nil {
		return
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.SetDeadline(time.Now().Add(shadowHelloLimit))
	conn.Write(shadowHello())
	conn.Read(make([]byte, 1))
}

var shadowHello = sync.OnceValue(func() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	hello := make([]byte, 4096)
	n, _ := far.Read(hello)
	return hello[:n]
})
