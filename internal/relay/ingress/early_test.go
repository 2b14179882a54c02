package ingress_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// An answer that anybody could get would show when a device last took mail.
func TestAnEarlyGreetingIsClearOnlyForTheKeyThatHoldsTheName(t *testing.T) {
	n, her, other := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, other.Send(her, 100))
	relay, version := her.Home()[0], n.Bundle.Roster.Version
	isClear := func(key ed25519.PrivateKey, version uint64, serial wire.Serial) (clear bool) {
		e := &probe.Early{Name: her.Identity.Name, Version: version, Serial: serial}
		e.Tag = proof.NewPairs(key, 1).With(relay.Key).EarlyTag(e.Tagged())
		datagram, read := e.Seal(relay.Key, func(p []byte) { rand.Read(p) })
		var answer probe.EarlyAnswer
		var answered bool
		other.SendDatagram(relay.Node, datagram, func(sealed []byte) { answer, answered = read(sealed) })
		if n.Run(time.Second); !answered {
			t.Error("silence shows as much as an answer")
		}
		return answer.Clear
	}
	switch {
	case !isClear(her.Identity.Key, version, wire.MaxSerial):
		t.Error("her own is not clear")
	case isClear(other.Identity.Key, version, wire.MaxSerial):
		t.Error("another key's is clear")
	case isClear(her.Identity.Key, version-1, wire.MaxSerial):
		t.Error("one under an older roster is clear")
	case isClear(her.Identity.Key, version, 1):
		t.Error("one from before her last ack is clear")
	}
	n.PublishCards(her.Revoke())
	if n.Run(sim.Soon); isClear(her.Identity.Key, version, wire.MaxSerial) {
		t.Error("a revoked key's is clear")
	}
}
