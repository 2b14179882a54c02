package device

import (
	"context"

	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/report"
)

// ErrNotBlockable is for a team, or the user's own address.
var ErrNotBlockable = report.ErrNotBlockable

// Block keeps a person's new mail out of the inbox. It stays in her conversation, which is marked Blocked, for 30 days.
// She is not told, and the user's other devices are. Her posts to teams still come, as do calls for help and dispatchers' roll calls.
func (c Conversations) Block(ctx context.Context, name string) (Conversation, error) {
	return c.write(ctx, name, func(_ *index.Index, id string) error { return c.d.core.Screen().Choose(id, true) })
}

// Accept ends a block, and makes a person's conversation no Request. The mail that was blocked then enters the inbox.
func (c Conversations) Accept(ctx context.Context, name string) (Conversation, error) {
	return c.write(ctx, name, func(_ *index.Index, id string) error { return c.d.core.Screen().Choose(id, false) })
}

// Blocked names those people, in order.
func (c Conversations) Blocked() ([]string, error) {
	return read(c.d, func() []string { return c.d.core.Screen().Blocked() })
}
