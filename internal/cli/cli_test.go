package cli

import (
	"testing"
	"time"
)

type waitCommand struct {
	For  time.Duration `default:"1m"`
	Life *time.Duration
}

func (waitCommand) Run() error { return nil }

func TestDurationsMayBeInDays(t *testing.T) {
	for typed, want := range map[string]time.Duration{"5s": 5 * time.Second, "168h": 7 * day, "7d": 7 * day, "0": 0} {
		var c waitCommand
		if status := Run("wait", "", &c, []string{"--life", typed}); status != Done || *c.Life != want || c.For != time.Minute {
			t.Errorf("%s gave status %d and %+v", typed, status, c)
		}
	}
	for _, typed := range []string{"7", "d", "-1d", "1w", "7 days", "106752d", ""} {
		if status := Run("wait", "", new(waitCommand), []string{"--for=" + typed}); status != WrongCall {
			t.Errorf("%q gave status %d", typed, status)
		}
	}
}
