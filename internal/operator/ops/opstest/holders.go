package opstest

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Records is what the owners of a name show an enroller of it.
func Records(ctx context.Context, c ops.Client, b *roster.Bundle, name string) holder.View {
	var mu sync.Mutex
	var records []*card.Card
	owners := b.Roster.Cells[b.Roster.Home(name)].Relays
	c.Visit(ctx, b, owners[:], func(_ int, ask func([]wire.Frame, *wire.RecordsRequest) (*wire.Records, error)) error {
		answer, err := ask(nil, &wire.RecordsRequest{Names: []string{name}})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, data := range answer.Cards {
			if record, err := card.Parse(data); err == nil && record.Verify(b.Roster) == nil {
				records = append(records, record)
			}
		}
		return nil
	})
	return holder.Judge(records, b.Roster)
}

// Give hands records to some relays, whether or not those own the names.
func Give(ctx context.Context, c ops.Client, b *roster.Bundle, relays []roster.Relay, records []*card.Card) error {
	return errors.Join(c.Visit(ctx, b, relays, func(_ int, ask func([]wire.Frame, *wire.RecordsRequest) (*wire.Records, error)) error {
		for batch := range slices.Chunk(records, wire.MaxBatch) {
			frame := new(wire.Cards)
			for _, record := range batch {
				frame.Cards = append(frame.Cards, record.Bytes())
			}
			if _, err := ask([]wire.Frame{frame}, new(wire.RecordsRequest)); err != nil {
				return err
			}
		}
		return nil
	})...)
}
