package gate

import (
	"net"
	"net/url"
	"strings"
	"testing"
)

func FuzzPath(f *testing.F) {
	secret := Secret{1}
	known := secret.Path(secret.EntranceOf("a.example"))
	f.Add(known)
	f.Fuzz(func(t *testing.T, path string) {
		if _, opens := secret.entranceAt(path); opens != (path == known) {
			t.Errorf("%q opens: %v", path, opens)
		}
	})
}

// A cannedServer says the same whatever it is asked.
type cannedServer struct {
	net.Conn
	answer *strings.Reader
}

func (s cannedServer) Read(p []byte) (int, error) { return s.answer.Read(p) }
func (cannedServer) Write(p []byte) (int, error)  { return len(p), nil }

func FuzzAnswer(f *testing.F) {
	f.Add("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n")
	f.Fuzz(func(t *testing.T, answer string) {
		err := askForLink(cannedServer{answer: strings.NewReader(answer)}, &url.URL{Host: "a.example", Path: "/path"}, "b.example:443")
		if err == nil && !strings.Contains(answer, "101") {
			t.Errorf("%q opens a link", answer)
		}
	})
}
