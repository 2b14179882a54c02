package gate

import (
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster/rostertest"
)

// openAsBrowser sets no header of its own, and learns nothing from the handshake but whether it worked.
func (r *rig) openAsBrowser(path, target string) (net.Conn, error) {
	ws, _, err := websocket.Dial(r.t.Context(), FramedURL(&url.URL{Host: "gate", Path: path}, target), &websocket.DialOptions{
		HTTPClient: &http.Client{Transport: &http.Transport{DialContext: r.call, TLSClientConfig: PinnedTLS(r.secret.Pin())}},
		HTTPHeader: http.Header{"Origin": {"https://app.example.org"}},
	})
	if err != nil {
		return nil, errors.New("no socket")
	}
	return OpenFramed(r.t.Context(), framed{websocket.NetConn(r.t.Context(), ws, websocket.MessageBinary), ws})
}

func TestABrowserGetsTheSameLinksAndRefusalsInFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, func(c *Config) { c.MaxLinks = 1 })
		path, seats := r.secret.Path(r.secret.EntranceOf("recipes")), r.roster.Load().Roster.Cells[0].Relays
		r.dead = seats[1].Addresses[0]
		for target, want := range map[string]error{"elsewhere.example:443": host.ErrUnlisted, r.dead: errUnreachable} {
			if _, err := r.openAsBrowser(path, target); !errors.Is(err, want) {
				t.Errorf("%s gave %v", target, err)
			}
		}
		if _, err := r.openAsBrowser("/wrong", r.relay); err == nil || err.Error() != "no socket" {
			t.Errorf("a wrong path gave %v", err)
		}
		conn, err := r.openAsBrowser(path, r.relay)
		if err != nil || !echoes(conn) {
			t.Fatalf("no link: %v", err)
		}
		if _, err := r.openAsBrowser(path, r.relay); !errors.Is(err, host.ErrGateBusy) {
			t.Errorf("a full gate gave %v", err)
		}

		next := rostertest.Next(r.roster.Load(), rostertest.Epoch)
		spare, _ := rostertest.NewRelay(rand.Reader, "spare")
		rostertest.Burn(&next, 2, 0, 0, spare)
		r.roster.Store(r.authority.Sign(next))
		time.Sleep(6 * time.Second)
		if r.OpenLinks() != 0 || echoes(conn) {
			t.Error("the link to a burned relay is still open")
		}
	})
}
