package console

import (
	"context"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
)

func TestAChangedSiteIsAnAlarmAndNotAWarning(t *testing.T) {
	r := newRoom(t)
	r.adjust = func(c *Console) {
		c.Lookout = func(context.Context, *ops.Survey) []string {
			return []string{"a mirror is behind", ops.AlarmPrefix + "the site has changed"}
		}
	}
	r.open(r.Bundle)
	r.shows("#alarms .alarm", "the site has changed")
	r.lacks("#alarms .alarm", "a mirror is behind")
}

func TestAReopenedPageDoesNotLookHealthyBeforeItHasChecked(t *testing.T) {
	r := newRoom(t)
	var console *Console
	looks := make(chan struct{}, 1)
	r.adjust = func(c *Console) {
		console, c.Lookout = c, func(ctx context.Context, _ *ops.Survey) []string {
			select {
			case <-looks:
			case <-ctx.Done():
			}
			return nil
		}
	}
	r.open(r.Bundle)
	r.shows("#alarms", "still being checked")
	looks <- struct{}{}
	r.ceasesToShow("#alarms", "still being checked")
	console.update(func(*findings) { console.lastRead = wallClock().Add(-time.Hour) })
	r.shows("#alarms", "still being checked")
}
