package localapi

import (
	"io"
	"iter"
	"sync"
	"time"

	"tideline.example/driftwood/device"
)

// A post may have had some of its results by the time that two relays have the rest, so that is told by a line. The commands of
// release 4 would take it for a result, so it has a header of its own.
const (
	sayHeldHeader = "Say-Held"
	heldLine      = `{"place":"two_relays"}` + "\n"
)

// sayingPostHeld yields a post's results, and meanwhile lets the caller know once two relays have each message that is not saved soon after.
func (s *server) sayingPostHeld(c *call, post string, results iter.Seq2[device.Result, error]) iter.Seq2[device.Result, error] {
	return func(yield func(device.Result, error) bool) {
		var writing sync.Mutex
		var looking sync.WaitGroup
		over := make(chan struct{})
		defer looking.Wait()
		defer close(over)
		looking.Go(func() {
			if s.awaitPostHeld(post, over) {
				writing.Lock()
				defer writing.Unlock()
				io.WriteString(c.w, heldLine)
				c.flush()
			}
		})
		results(func(r device.Result, err error) bool {
			writing.Lock()
			defer writing.Unlock()
			return yield(r, err)
		})
	}
}

// awaitPostHeld needs two looks in a row, since most posts are saved a moment after they are held.
func (s *server) awaitPostHeld(post string, over <-chan struct{}) bool {
	for wasHeld := false; ; {
		select {
		case <-over:
			return false
		case <-time.After(soon):
		}
		held := s.isPostHeld(post)
		if held && wasHeld {
			return true
		}
		wasHeld = held
	}
}

// isPostHeld leaves out the members who have no device, since nobody waits for their messages.
func (s *server) isPostHeld(post string) (held bool) {
	for o, err := range s.device.Sent(device.Filter{Post: post, States: []device.State{device.Queued}}, 0) {
		if err != nil || o.Where.Place != device.WithTwoRelays && !o.NoDevice {
			return false
		}
		held = held || !o.NoDevice
	}
	return held
}
