package daemon

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"tideline.example/driftwood/internal/platform/webpush"
	"tideline.example/driftwood/internal/relay/wakes"
)

// poster takes the function that runs another on the relay's loop.
func (d *daemon) poster(onLoop func(func()) bool) wakes.Poster {
	complain := &rate.Sometimes{Interval: 10 * time.Minute}
	post := d.Push
	if post == nil {
		post = webpush.Post
	}
	return func(address string, key [32]byte, contact string, done func(wakes.Outcome)) {
		go func() {
			outcome, err := wakes.Taken, post(context.Background(), address, key, contact)
			if errors.Is(err, webpush.ErrGone) {
				outcome = wakes.Gone
			} else if err != nil {
				outcome = wakes.Failed
				complain.Do(func() { d.Log.Warn("a web device could not be woken", "error", err) })
			}
			onLoop(func() { done(outcome) })
		}()
	}
}
