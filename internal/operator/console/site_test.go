package console

import (
	"context"
	"testing"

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
