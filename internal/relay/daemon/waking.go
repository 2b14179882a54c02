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
	return func(address string, key [32]byte, contact string, done func(wakes.Outcome, time.Duration)) {
		go func() {
			err := post(context.Background(), address, key, contact)
			outcome, pause := outcomeOf(err)
			if outcome == wakes.Failed || outcome == wakes.Refused {
				complain.Do(func() { d.Log.Warn("a web device could not be woken", "error", err) })
			}
			onLoop(func() { done(outcome, pause) })
		}()
	}
}

func outcomeOf(err error) (_ wakes.Outcome, pause time.Duration) {
	switch rejection, answered := errors.AsType[*webpush.Rejection](err); {
	case err == nil:
		return wakes.Taken, 0
	case errors.Is(err, webpush.ErrGone):
		return wakes.Gone, 0
	case !answered:
		return wakes.Failed, 0
	case rejection.BlamesSubscription():
		return wakes.Refused, rejection.Pause
	default:
		return wakes.Failed, rejection.Pause
	}
}
