package ops

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	deskKeepAlive = 10 * time.Second
	deskBatch     = 256      // calls that share one write of the ledger
	deskOutbox    = 1024     // frames that may wait for one relay; devices ask again
	maxCall       = 16 << 10 // bytes

	// How often an open desk looks for a newer roster in its folder, and at the mirrors.
	folderPoll, mirrorPoll = time.Second, 20 * time.Second
)

// A Clerk answers what strangers have sent to the desk. It returns an answer for each call, nil
// for none, and the new records, for the relays that it has not given them. An error closes the desk.
type Clerk func(ctx context.Context, b *roster.Bundle, calls [][]byte) (answers [][]byte, cards []*card.Card, err error)

type call struct {
	frame  *wire.Desk
	outbox chan<- wire.Frame // of the connection that it came by
}

// An openDesk is the connections on which calls arrive.
type openDesk struct {
	calls chan call
	log   *slog.Logger

	mu       sync.Mutex
	outboxes map[chan<- wire.Frame]bool
	warned   bool // that there are none
}

// ServeDesk opens a desk at every relay of the newest roster that agrees on the time, until ctx ends or the clerk fails.
func (c Client) ServeDesk(ctx context.Context, b *roster.Bundle, clerk Clerk, log *slog.Logger) error {
	rosters := newTracker(b)
	desk := &openDesk{calls: make(chan call, deskBatch), log: log, outboxes: make(map[chan<- wire.Frame]bool)}
	var follower sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer follower.Wait()
	defer cancel()
	follower.Go(func() {
		c.follow(ctx, rosters, following{targets: seated, work: desk.attend, failed: desk.failed})
	})
	// Its relays may all be seized or gone, and then show it no newer roster.
	follower.Go(func() {
		for c.Published != nil && sleep(ctx, folderPoll) == nil {
			rosters.offerNewer(c.Published())
		}
	})
	follower.Go(func() {
		for sleep(ctx, mirrorPoll) == nil {
			for _, mirror := range c.Mirrors(ctx, rosters.newest()) {
				rosters.offerNewer(mirror.Serves)
			}
		}
	})

	for {
		batch, payloads := desk.nextBatch(ctx)
		if batch == nil {
			return nil
		}
		answers, cards, err := clerk(ctx, rosters.newest(), payloads)
		if err != nil {
			return err
		}
		desk.broadcast(cardFrames(cards))
		for i, answer := range answers {
			if answer != nil {
				post(batch[i].outbox, &wire.Desk{Ticket: batch[i].frame.Ticket, Payload: answer})
			}
		}
	}
}

func (d *openDesk) attend(_ target, s *session) error {
	if err := s.awaitRoster(s.rosters.newest()); err != nil {
		return err
	}
	said, err := s.status()
	if err != nil {
		return err
	}
	if err := checkClock(said); err != nil {
		return err
	}
	if _, err := s.status(&wire.Desk{}); err != nil {
		return err
	}
	outbox := make(chan wire.Frame, deskOutbox)
	d.setOpen(outbox, true)
	defer d.setOpen(outbox, false)
	var strayed error
	err = s.listen(deskKeepAlive, outbox, func(frame wire.Frame) {
		if said, ok := frame.(*wire.Status); ok && strayed == nil {
			if strayed = checkClock(said); strayed != nil {
				s.conn.Close()
			}
		}
		if f, ok := frame.(*wire.Desk); ok && len(f.Payload) > 0 && len(f.Payload) <= maxCall {
			// Waiting here takes turns with the other relays, so one that floods starves nobody.
			select {
			case d.calls <- call{f, outbox}:
			case <-s.ctx.Done():
			}
		}
	})
	return cmp.Or(strayed, err)
}

func (d *openDesk) setOpen(outbox chan<- wire.Frame, open bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if open {
		d.outboxes[outbox], d.warned = true, false
		if len(d.outboxes) == 1 {
			d.log.Info("the desk is open")
		}
	} else {
		delete(d.outboxes, outbox)
	}
}

func (d *openDesk) failed(t target, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.outboxes) == 0 && !d.warned {
		d.warned = true
		d.log.Warn("the desk is not open at any relay yet, and keeps trying", "relay", t.Name, "error", err)
	}
}

// nextBatch waits for a call, and takes those that wait behind it. It is nil once ctx has ended.
func (d *openDesk) nextBatch(ctx context.Context) (batch []call, payloads [][]byte) {
	for len(batch) == 0 || len(batch) < deskBatch && len(d.calls) > 0 {
		select {
		case next := <-d.calls:
			batch, payloads = append(batch, next), append(payloads, next.frame.Payload)
		case <-ctx.Done():
			return nil, nil
		}
	}
	return batch, payloads
}

func (d *openDesk) broadcast(frames []*wire.Cards) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for outbox := range d.outboxes {
		for _, frame := range frames {
			post(outbox, frame)
		}
	}
}

func post(outbox chan<- wire.Frame, frame wire.Frame) {
	select {
	case outbox <- frame:
	default:
	}
}
