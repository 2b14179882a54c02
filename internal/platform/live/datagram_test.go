package live

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// askUntilAnswered repeats a probe, since even loopback may drop a datagram.
func askUntilAnswered(t *testing.T, client *Host, address string, request []byte) []byte {
	answers := make(chan []byte, 100)
	for range 50 {
		client.Do(func() { client.Probe(address, request, func(answer []byte) { answers <- answer }) })
		select {
		case answer := <-answers:
			return answer
		case <-time.After(200 * time.Millisecond):
		}
	}
	t.Fatalf("%s never answered", address)
	return nil
}

func TestAProbeIsAnsweredFromTheAddressThatItWentTo(t *testing.T) {
	free, err := net.ListenPacket("udp", ":0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(free.LocalAddr().String())
	free.Close()
	server, client := New(Config{}), New(Config{})
	defer server.Close()
	defer client.Close()
	server.Do(func() { server.AnswerProbes(bytes.ToUpper) })
	if err := server.ServeProbes(":" + port); err != nil {
		t.Fatal(err)
	}
	hosts := []string{"127.0.0.1"}
	if runtime.GOOS == "linux" {
		hosts = append(hosts, "127.0.0.2")
	}
	for _, host := range hosts {
		if answer := askUntilAnswered(t, client, net.JoinHostPort(host, port), []byte("any news")); string(answer) != "ANY NEWS" {
			t.Errorf("%s answered %q", host, answer)
		}
	}
}

func TestAProbeIsNotWrittenIntoAStream(t *testing.T) {
	near, far := net.Pipe()
	client := New(Config{Dial: func(context.Context, string, string) (net.Conn, error) { return near, nil }})
	defer client.Close()
	client.Do(func() { client.Probe("relay.test:7443", []byte("any news"), func([]byte) {}) })
	if n, err := far.Read(make([]byte, 8)); err == nil {
		t.Fatalf("%d bytes were written", n)
	}
}

// A burst is a socket on which so many datagrams of one size have come at once, each from an address of its own.
type burst struct {
	size, left, answered int
	drained              func()
}

func (b *burst) ReadMsgUDPAddrPort(_, _ []byte) (n, oobn, flags int, from netip.AddrPort, err error) {
	b.left--
	if b.left == 0 {
		b.drained()
	}
	return b.size, 0, 0, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(b.left >> 8), byte(b.left)}), 1), nil
}

func (b *burst) WriteMsgUDPAddrPort(answer, _ []byte, _ netip.AddrPort) (n, oobn int, err error) {
	b.answered++
	return len(answer), 0, nil
}

func TestAFleetsQuestionsAreAllAnsweredAndAFloodOfLongOnesIsNot(t *testing.T) {
	const count = 30_000
	for size, want := range map[int]int{24: count, 1024: answerRate / 10 / 1024} {
		synctest.Test(t, func(t *testing.T) {
			ctx, drained := context.WithCancel(t.Context())
			b, began := &burst{size: size, left: count, drained: drained}, time.Now()
			answerDatagrams(ctx, b, noLag, echoAll)
			if b.answered != want || time.Since(began) > 0 {
				t.Errorf("%d datagrams of %d bytes were answered, in %v", b.answered, size, time.Since(began))
			}
		})
	}
}

func noLag() time.Duration { return 0 }

func echoAll(batch []datagram) {
	for i := range batch {
		batch[i].answer = batch[i].request
	}
}

func TestABusyLoopStillAnswersAFleetsQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 40_000
		ctx, drained := context.WithCancel(t.Context())
		b, began := &burst{size: 24, left: count, drained: drained}, time.Now()
		answerDatagrams(ctx, b, noLag, func(batch []datagram) {
			time.Sleep(5 * time.Millisecond) // for its turn
			echoAll(batch)
		})
		if b.answered != count || time.Since(began) > time.Second {
			t.Errorf("%d were answered, in %v", b.answered, time.Since(began))
		}
	})
}
