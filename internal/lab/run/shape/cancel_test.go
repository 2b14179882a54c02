package shape

import (
	"context"
	"testing"
)

func TestACancelledDialIsNotRecorded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	link := Link{Meter: new(Meter), Touch: func(address string) { t.Errorf("a call to %s is recorded", address) }}
	if _, err := link.Dial(ctx, "tcp", "127.0.0.1:1"); err == nil {
		t.Error("the dial has succeeded")
	}
}
