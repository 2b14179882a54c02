package console

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
)

func TestACensusThatWaitedForRelaysIsTakenAgainWhenTheyReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(ops.Client{})
		c.lastRead = time.Now().Add(time.Hour)
		c.known.census = &ops.Census{Unknown: []string{"c01"}}
		show := func(up bool) {
			survey := &ops.Survey{Cells: []ops.CellState{{Name: "c01"}}, Relays: []ops.RelayState{{Up: true}, {Up: up}, {Up: up}}}
			c.update(func(f *findings) { f.survey = survey })
		}
		show(false)
		begun := make(chan time.Time, 9)
		go c.repeat(t.Context(), censusPause, censusIsOutdated, func(ctx context.Context, _ findings) {
			begun <- time.Now()
			select {
			case <-time.After(10 * time.Second):
			case <-ctx.Done():
			}
		})
		<-begun
		time.Sleep(15 * time.Second)
		returned := time.Now()
		show(true)
		if took := (<-begun).Sub(returned); took < 0 || took > time.Second {
			t.Errorf("the next began %v after the relays' return", took)
		}
	})
}
