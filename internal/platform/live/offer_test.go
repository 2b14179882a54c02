package live

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/roster"
)

// deafRand stands for a Go that takes no randomness from tls.Config.Rand.
type deafRand struct{}

func (deafRand) Read(p []byte) (int, error) { clear(p); return len(p), nil }

func helloOffering(t testing.TB, name []byte) []byte {
	config := baseTLS()
	config.ServerName, config.Rand = strings.Repeat("relay.", 41)+"example", deafRand{}
	if err := offer(config, name); err != nil {
		t.Fatal(err)
	}
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, config).Handshake()
	hello := make([]byte, 4096)
	n, _ := far.Read(hello)
	return hello[:n]
}

func TestANoteIsReadFromAHelloThatComesInPieces(t *testing.T) {
	note := helloNote{kind: canWait}.encode(roster.Key{1}, nil)
	hello := helloOffering(t, note)
	for _, size := range []int{1, 100, len(hello)} {
		near, far := net.Pipe()
		go func() {
			for piece := range slices.Chunk(hello, size) {
				near.Write(piece)
			}
		}()
		s := newSocket(far, new(counters), new(account))
		if got := offeredName(s.readHello()); !bytes.Equal(got, note) || !bytes.Equal(s.unread, hello) {
			t.Errorf("in pieces of %d bytes, it reads %x", size, got)
		}
		s.Close()
	}
}

func TestAHelloWithANoteIsThatOfAWebClientWhichComesBack(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	taps := make(chan *wiretap, 2)
	config := &tls.Config{NextProtos: []string{"http/1.1"}, CurvePreferences: egress.Curves, ClientSessionCache: tls.NewLRUClientSessionCache(1), InsecureSkipVerify: true}
	web := &http.Client{Transport: &http.Transport{DialContext: tapped(server.Listener.Addr().String(), taps), TLSClientConfig: config, DisableKeepAlives: true}}
	ours := parseHello(helloOffering(t, helloNote{}.encode(roster.Key{}, nil)))
	var second [][]byte
	for range 2 {
		response, err := web.Get("https://" + ours.ServerName)
		must(t, err)
		response.Body.Close()
		second, _ = next(t, taps).seen()
	}
	if theirs := parseHello(second[0]); !reflect.DeepEqual(ours, theirs) {
		t.Errorf("our hello is\n%+v\nand a web client's is\n%+v", ours, theirs)
	}
}
