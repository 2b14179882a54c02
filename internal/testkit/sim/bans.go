package sim

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/testkit/sim/world"
)

// banWatch reads a device's log, as an operator would before burning the relay that it names.
type banWatch struct {
	slog.Handler
	net  *Network
	node *world.Node
}

func (w banWatch) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn || w.Handler.Enabled(ctx, level)
}

// Handle fails if a device bans a relay that runs the real code, unchanged. It also fails if a relay has had to mend its
// summaries, which would otherwise hide the fault that spoilt them.
func (w banWatch) Handle(ctx context.Context, line slog.Record) error {
	err := w.Handler.Handle(ctx, line)
	if !w.net.Garbling && line.Message == "a relay sends far more than it was asked for" {
		line.Attrs(func(relay slog.Attr) bool {
			if slices.ContainsFunc(w.net.Relays, func(r *Relay) bool { return r.Name == relay.Value.String() && r.Honest() && r.Layer == nil }) {
				w.net.Failf("%s bans %s, which is honest", w.node, relay.Value)
			}
			return false
		})
	}
	if strings.HasPrefix(line.Message, "the summaries of some queues were wrong") {
		w.net.Failf("%s says that %s", w.node, line.Message)
	}
	return err
}
