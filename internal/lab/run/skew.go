package run

import (
	"context"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/internal/host"
	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/live"
	"tideline.example/driftwood/internal/ops"
	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

const (
	// skewLead is how long before t = 0 the clocks are compared: the relays are up by then, and idle.
	skewLead    = 2 * time.Second
	skewSamples = 5
	skewRelays  = 60
)

// measureSkew records how far this machine's clock is ahead of the median relay's.
func (d *driftwood) measureSkew(ctx context.Context) error {
	if err := d.sleepUntil(ctx, -skewLead); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ops.DefaultPatience)
	defer cancel()
	var (
		mu      sync.Mutex
		offsets []time.Duration
		relays  []roster.Relay
	)
	for _, cell := range d.bundle().Roster.Cells {
		relays = append(relays, cell.Relays[:]...)
	}
	each(relays[:min(skewRelays, len(relays))], func(relay roster.Relay) error {
		if offset, err := clockOffset(ctx, relay); err == nil {
			mu.Lock()
			defer mu.Unlock()
			offsets = append(offsets, offset)
		}
		return nil
	})
	if len(offsets) > 0 {
		slices.Sort(offsets)
		d.record(history.Event{Kind: history.Skew, Host: d.Share.Host, Offset: offsets[len(offsets)/2].Microseconds()})
	}
	return nil
}

// clockOffset asks a relay for the time, and believes the answer that came quickest.
func clockOffset(ctx context.Context, relay roster.Relay) (offset time.Duration, err error) {
	conn, err := live.Connect(ctx, nil, host.Route{Key: relay.Key, Addresses: relay.Addresses})
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	var quickest time.Duration
	for i := range skewSamples {
		asked := time.Now()
		if err := conn.Send(&wire.StatusRequest{}); err != nil {
			return 0, err
		}
		var status *wire.Status
		for status == nil {
			frame, err := conn.Receive()
			if err != nil {
				return 0, err
			}
			status, _ = frame.(*wire.Status)
		}
		if took := time.Since(asked); i == 0 || took < quickest {
			quickest, offset = took, asked.Add(took/2).Sub(status.Clock)
		}
	}
	return offset, nil
}
