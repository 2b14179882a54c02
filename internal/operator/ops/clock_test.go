package ops_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
)

// firstLine keeps the first line that is logged since it was last read.
type firstLine chan string

func (f firstLine) Write(line []byte) (int, error) {
	select {
	case f <- string(line):
	default:
	}
	return len(line), nil
}

func TestADeskOpensOnlyAtRelaysThatAgreeOnTheTime(t *testing.T) {
	n, c := start(t, 1)
	d := openDesk(t, c)
	invitations, err := d.Invite(t.Context(), n.Bundle, []string{"amina"}, time.Hour, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, relay := range n.Relays {
		relay.Skew.Store(int64(3 * time.Hour))
	}
	logged := make(firstLine, 1)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		c.ServeDesk(t.Context(), n.Bundle, d.Clerk(func(*desk.Redemption) {}), slog.New(slog.NewTextHandler(logged, nil)))
	})
	if line := <-logged; !strings.Contains(line, ops.ErrClock.Error()) {
		t.Errorf("the desk says %s", line)
	}
	phone := opstest.Identity("amina")
	if _, err := invite.Redeem(t.Context(), invitations[0], phone); err == nil {
		t.Fatal("an invitation was granted that has expired by every relay's clock")
	}
	if err := c.CheckClock(t.Context(), n.Bundle); !errors.Is(err, ops.ErrClock) {
		t.Errorf("with no relay that agrees: %v", err)
	}

	n.Relays["c01-b"].Skew.Store(0)
	if err := c.CheckClock(t.Context(), n.Bundle); err != nil {
		t.Errorf("with one that does: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), opstest.Patience)
	defer cancel()
	if _, err := invite.Redeem(ctx, invitations[0], phone); err != nil {
		t.Fatal(err)
	}

	<-logged // that it is open
	n.Relays["c01-b"].Skew.Store(int64(3 * time.Hour))
	select {
	case <-logged:
	case <-ctx.Done():
		t.Error("the desk stays open when the clocks part")
	}
}
