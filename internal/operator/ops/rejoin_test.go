package ops_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// The desk opens late, and then loses the first call through each relay.
func TestADeviceAsksUntilItsDeadline(t *testing.T) {
	n, c := start(t, 1)
	d := openDesk(t, c)
	invitations, err := d.Invite(t.Context(), n.Bundle, []string{"amina"}, time.Hour, nil)
	if err != nil {
		t.Fatal(err)
	}
	invitations[0].Addresses = invitations[0].Addresses[:1]
	calls, answer := 0, d.Clerk(func(*desk.Redemption) {})
	forgetful := func(ctx context.Context, b *roster.Bundle, payloads [][]byte) ([][]byte, []*card.Card, error) {
		if calls++; calls == 1 {
			return nil, nil, nil
		}
		return answer(ctx, b, payloads)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		time.Sleep(3 * time.Second)
		c.ServeDesk(t.Context(), n.Bundle, forgetful, slog.New(slog.DiscardHandler))
	})
	ctx, cancel := context.WithTimeout(t.Context(), opstest.Patience)
	defer cancel()
	if _, err := invite.Redeem(ctx, invitations[0], opstest.Identity("amina")); err != nil {
		t.Error(err)
	}
}
