package child

import (
	"context"
	"net"
	"testing"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/platform/egress"
)

func TestALinkSeesARelayUnderTheNameThatCuesUse(t *testing.T) {
	const relay = "localhost:7000"
	known, err := namesIn([]plan.Cue{{Kind: plan.Cut, Addresses: []string{relay}}})
	if err != nil {
		t.Fatal(err)
	}
	seen := make(chan string, 8)
	link := func(_ context.Context, _, address string) (net.Conn, error) {
		seen <- address
		return nil, net.ErrClosed
	}
	egress.New(egress.Config{Sockets: known.restoreFor(link)}).DialContext(t.Context(), "tcp", relay)
	if address := <-seen; address != relay {
		t.Errorf("it saw %s", address)
	}
}
