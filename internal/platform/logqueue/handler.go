package logqueue

import (
	"context"
	"fmt"
	"log/slog"
	"time"
)

// DroppedMessage is what a log says in the place of the lines that it lacks.
const DroppedMessage = "the log could not be written for a while, and lacks some lines"

// A Handler passes records on to another slog.Handler, and never waits for it.
type Handler struct {
	*queue
	to slog.Handler
}

// NewHandler returns a Handler with a queue of its own.
func NewHandler(to slog.Handler) *Handler {
	return &Handler{&queue{reportDropped: func(lines int) { slog.New(to).Warn(DroppedMessage, "lines", lines) }}, to}
}

// Enabled implements slog.Handler.
func (h *Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.to.Enabled(ctx, level)
}

// WithAttrs implements slog.Handler.
func (h *Handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return &Handler{h.queue, h.to.WithAttrs(attrs)}
}

// WithGroup implements slog.Handler.
func (h *Handler) WithGroup(name string) slog.Handler { return &Handler{h.queue, h.to.WithGroup(name)} }

// Handle implements slog.Handler.
func (h *Handler) Handle(ctx context.Context, r slog.Record) error {
	const perRecord = 256 // about what one takes in memory
	kept := slog.NewRecord(r.Time, r.Level, r.Message, r.PC)
	r.Attrs(func(a slog.Attr) bool {
		kept.AddAttrs(snapshot(a))
		return true
	})
	h.add(perRecord+len(r.Message), func() { h.to.Handle(context.WithoutCancel(ctx), kept) })
	return nil
}

// snapshot turns into text any value that its owner may have changed by the time it is written.
func snapshot(a slog.Attr) slog.Attr {
	a.Value = a.Value.Resolve()
	switch value := a.Value.Any().(type) {
	case string, bool, int64, uint64, float64, time.Duration, time.Time, error, nil:
		return a
	case []slog.Attr:
		var members []slog.Attr
		for _, member := range value {
			members = append(members, snapshot(member))
		}
		return slog.GroupAttrs(a.Key, members...)
	default:
		return slog.String(a.Key, fmt.Sprint(value))
	}
}
