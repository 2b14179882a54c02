package ops_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// A liar that says it holds the roster must not get it published either.
func TestOnlyPublishHandsOverARoster(t *testing.T) {
	n, c := start(t, 1)
	live := n.Bundle
	cards, names := issue(n, 1)
	unpublished := n.Sign(nil)
	hasty := liar{trust.VersionOf(unpublished), func(wire.Frame) wire.Frame { return nil }}.replace(t, c, n.Relays["c01-a"])
	hasty.Patience = 500 * time.Millisecond
	ctx := t.Context()

	hasty.Live(ctx, unpublished, nil)
	hasty.PublishCards(ctx, unpublished, cards)
	hasty.Devices(ctx, unpublished)
	hasty.Mailboxes(ctx, unpublished, names)
	openDesk(t, hasty).Register(ctx, unpublished)
	briefly, cancel := context.WithTimeout(ctx, hasty.Patience)
	defer cancel()
	hasty.ServeDesk(briefly, unpublished, nil, slog.New(slog.DiscardHandler))

	if held := c.Newest(ctx, live); held != live {
		t.Errorf("relays hold roster %d", held.Roster.Version)
	}
}

func TestLiveGoesByTheRelays(t *testing.T) {
	n, c := start(t, 1)
	first := n.Bundle
	second := n.Sign(nil)
	publish(t, c, second)
	rival := rostertest.Next(first, second.Roster.Issued.Add(-time.Second))
	third := n.Sign(nil)
	fourth := n.Sign(nil)
	for name, test := range map[string]struct{ file, published, want *roster.Bundle }{
		"an old file":                        {first, nil, second},
		"an unpublished file":                {third, first, second},
		"a restored signer's rival":          {n.Authority.Sign(rival), nil, second},
		"relays that hide what is published": {fourth, third, third},
	} {
		if got := (ops.Client{Patience: c.Patience}).Live(t.Context(), test.file, test.published); got.Sum() != test.want.Sum() {
			t.Errorf("%s: got version %d", name, got.Roster.Version)
		}
	}
}
