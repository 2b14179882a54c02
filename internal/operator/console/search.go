package console

import (
	"context"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// searchLife is how long a search is shown before the relays are asked again. An open page asks far more often.
const searchLife = 15 * time.Second

// A search is a query that was put to the relays, in a network too large for the console to hold every name.
type search struct {
	wanted string
	began  time.Time
	cancel func()
	done   chan struct{}
	found  *ops.Census // once done is closed
}

// fewOf is how many names to ask of each relay, for a list that shows so many.
func fewOf(shown int, b *roster.Bundle) int { return 1 + 2*shown/len(b.Roster.Cells) }

// searchable returns a census that has the first matches for the view's query. It is nil if the reader has gone.
func (c *Console) searchable(ctx context.Context, v *view) *ops.Census {
	wanted := staff.DeviceName(v.Query)
	if v.Census.Counts == nil {
		return v.Census
	}
	if roster.CheckName(wanted) != nil {
		return &ops.Census{Bundle: v.Survey.Bundle, Taken: v.Now}
	}
	s := c.searchFor(wanted, v.Survey)
	select {
	case <-s.done:
		return s.found
	case <-ctx.Done():
		return nil
	}
}

// searchFor keeps one search at a time, so that typing a name does not set off one for each letter.
func (c *Console) searchFor(wanted string, survey *ops.Survey) *search {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.search != nil && c.search.wanted == wanted && time.Since(c.search.began) < searchLife {
		return c.search
	}
	if c.search != nil {
		c.search.cancel()
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &search{wanted: wanted, began: time.Now(), cancel: cancel, done: make(chan struct{})}
	words := slices.DeleteFunc(strings.Split(wanted, "-"), func(word string) bool { return word == "" })
	go func() {
		defer close(s.done)
		defer cancel()
		choice := ops.Choice{Words: words[:min(len(words), wire.MaxWords)], Name: wanted, Few: fewOf(listedFound, survey.Bundle)}
		s.found, _ = c.client.WithoutDown(survey).SomeDevices(ctx, survey.Bundle, choice) // it names the cells that did not answer
	}()
	c.search = s
	return s
}
